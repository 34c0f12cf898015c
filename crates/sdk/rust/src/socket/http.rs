//! Makes a viewer's HTTP requests, one after another on a connection that it keeps open.

use super::dialer::{DialContext, Dialer, RESOLVER_POLL, Target};
use super::stream::Stream;
use crate::caches::Fetch;
use crate::output::ConnId;
use crate::session::Session;
use ironfield_protocol::Time;
use mio::Token;
use std::io::{self, ErrorKind};
use ureq_proto::BodyMode;
use ureq_proto::client::state::{RecvBody, RecvResponse};
use ureq_proto::client::{Call, RecvResponseResult, SendRequestResult};
use ureq_proto::http::{Request, Uri};

const HEADERS_BYTES_MAX: usize = 64 << 10;

enum Stage {
    Headers(Call<RecvResponse>),
    Body(Call<RecvBody>),
    Whole,
}

/// One request and its response.
struct Exchange {
    id: ConnId,
    unsent: Vec<u8>,
    unparsed: Vec<u8>,
    stage: Stage,
    status: u16,
    body: Vec<u8>,
}

impl Exchange {
    fn new(id: ConnId, uri: &Uri) -> io::Result<Exchange> {
        // Some CDNs refuse a client that has no name.
        let request = Request::get(uri).header("user-agent", "ironfield").body(());
        let call = Call::new(request.map_err(io::Error::other)?).map_err(io::Error::other)?;
        let (mut call, mut unsent) = (call.proceed(), vec![0; uri.to_string().len() + 128]);
        let len = call.write(&mut unsent).map_err(io::Error::other)?;
        unsent.truncate(len);
        let Ok(Some(SendRequestResult::RecvResponse(call))) = call.proceed() else {
            return Err(ErrorKind::InvalidInput.into());
        };
        let (unparsed, status, body) = Default::default();
        Ok(Exchange { id, unsent, unparsed, stage: Stage::Headers(call), status, body })
    }

    fn parse(&mut self, bytes: &[u8]) -> Result<(), ureq_proto::Error> {
        self.unparsed.extend_from_slice(bytes);
        loop {
            let used;
            (used, self.stage) = match std::mem::replace(&mut self.stage, Stage::Whole) {
                Stage::Headers(mut call) => match call.try_response(&self.unparsed, false)? {
                    (used, Some(response)) if call.can_proceed() => {
                        self.status = response.status().as_u16();
                        match call.proceed() {
                            Some(RecvResponseResult::RecvBody(call)) => (used, Stage::Body(call)),
                            _ => (used, Stage::Whole),
                        }
                    }
                    (used, _) => (used, Stage::Headers(call)),
                },
                Stage::Body(mut call) => {
                    let len = self.body.len();
                    self.body.resize(len + self.unparsed.len(), 0);
                    let (used, made) = call.read(&self.unparsed, &mut self.body[len..])?;
                    self.body.truncate(len + made);
                    let is_whole =
                        call.can_proceed() && call.body_mode() != BodyMode::CloseDelimited;
                    (used, if is_whole { Stage::Whole } else { Stage::Body(call) })
                }
                Stage::Whole => return Ok(()),
            };
            if self.unparsed.drain(..used).len() == 0 {
                return Ok(());
            }
        }
    }

    /// Writes and reads until the response is whole, or gives `WouldBlock`.
    fn advance(
        &mut self,
        stream: &mut dyn Stream,
        buffer: &mut [u8],
        mut heard: impl FnMut(),
    ) -> io::Result<()> {
        while !matches!(self.stage, Stage::Whole) {
            self.write(stream)?;
            let read = stream.read(buffer);
            // That may have finished a handshake for which the request was waiting.
            self.write(stream)?;
            match (read?, &self.stage) {
                (0, Stage::Body(call)) if call.can_proceed() => break,
                (0, _) => {
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, "the cache hung up"));
                }
                (len, _) => self.parse(&buffer[..len]).map_err(io::Error::other)?,
            }
            if self.body.len() > Fetch::BODY_BYTES_MAX || self.unparsed.len() > HEADERS_BYTES_MAX {
                return Err(io::Error::other("the response is too long"));
            }
            heard();
        }
        Ok(())
    }

    fn write(&mut self, stream: &mut dyn Stream) -> io::Result<()> {
        let written = if self.unsent.is_empty() { Ok(0) } else { stream.write(&self.unsent) };
        match written.map(|len| drop(self.unsent.drain(..len))).and_then(|()| stream.flush()) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }
}

struct Connection {
    /// The URL that it was made for.
    uri: Uri,
    target: Target,
    /// This is `None` until the cache's name has been resolved.
    stream: Option<Box<dyn Stream>>,
    is_connected: bool,
}

pub(super) struct Fetcher {
    token: Token,
    context: DialContext,
    connection: Option<Connection>,
    exchange: Option<Exchange>,
    /// Whether the socket may have something to do.
    is_awake: bool,
    pub due: Time,
}

impl Fetcher {
    pub fn new(token: Token, dialer: &Dialer) -> Fetcher {
        let (context, due) = (DialContext::for_caches(dialer), Time::NEVER);
        Fetcher { token, context, connection: None, exchange: None, is_awake: false, due }
    }

    pub fn wake(&mut self, ending: bool) {
        self.is_awake = true;
        self.connection.iter_mut().flat_map(|it| &mut it.stream).for_each(|it| it.wake(ending));
    }

    /// Does all that can be done without waiting, and returns the last thing that went wrong.
    pub fn drive(
        &mut self,
        now: Time,
        session: &mut Session,
        dialer: &mut Dialer,
    ) -> Option<io::Error> {
        let mut last_error = None;
        loop {
            if let Some(id) = self.exchange.as_ref().map(|it| it.id)
                && let Err(error) = self.advance(now, session, dialer)
                && error.kind() != ErrorKind::WouldBlock
            {
                last_error = Some(self.explain(error));
                self.hang_up(dialer);
                session.fetch_failed(now, id);
            }
            session.tick(now);
            if let Some((_, why)) = session.take_setback() {
                last_error = Some(self.explain(io::Error::other(why)));
            }
            let Some(fetch) = session.next_fetch() else { break };
            if let Err(error) = self.begin(&fetch, dialer) {
                last_error = Some(error);
                session.fetch_failed(now, fetch.id);
            }
        }
        if session.deadline() == Time::NEVER {
            self.hang_up(dialer);
        }
        let is_resolving = self.connection.as_ref().is_some_and(|it| it.stream.is_none());
        self.due = if is_resolving { now + RESOLVER_POLL } else { Time::NEVER };
        last_error
    }

    fn begin(&mut self, fetch: &Fetch, dialer: &mut Dialer) -> io::Result<()> {
        let invalid = || io::Error::new(ErrorKind::InvalidInput, "a cache's URL is not valid");
        let uri: Uri = fetch.url.parse().map_err(|_| invalid())?;
        let is_reusable = |it: &mut Connection| {
            let is_open = |stream: &mut Box<dyn Stream>| {
                stream.read(&mut dialer.buffer).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
            };
            (it.uri.scheme(), it.uri.authority()) == (uri.scheme(), uri.authority())
                && it.stream.as_mut().is_some_and(is_open)
        };
        if self.exchange.is_some() || !self.connection.as_mut().is_some_and(is_reusable) {
            self.hang_up(dialer);
            let (target, uri) = (Target::of_url(&uri, "http").ok_or_else(invalid)?, uri.clone());
            self.connection = Some(Connection { uri, target, stream: None, is_connected: false });
        }
        (self.exchange, self.is_awake) = (Some(Exchange::new(fetch.id, &uri)?), true);
        Ok(())
    }

    fn advance(&mut self, now: Time, session: &mut Session, dialer: &mut Dialer) -> io::Result<()> {
        let (Some(connection), Some(exchange)) = (&mut self.connection, &mut self.exchange) else {
            return Ok(());
        };
        let Some(stream) = &mut connection.stream else {
            let target = &mut connection.target;
            connection.stream = dialer.open(now, target, self.token, &mut self.context)?;
            return Ok(());
        };
        if !std::mem::take(&mut self.is_awake) {
            return Ok(());
        }
        connection.is_connected = connection.is_connected || stream.is_connected()?;
        if connection.is_connected {
            let id = exchange.id;
            let heard = || session.fetch_progressed(now, id);
            exchange.advance(&mut **stream, &mut dialer.buffer, heard)?;
            session.fetched(now, id, exchange.status, &exchange.body);
            self.exchange = None;
        }
        Ok(())
    }

    fn hang_up(&mut self, dialer: &mut Dialer) {
        self.exchange = None;
        if let Some(connection) = self.connection.take().filter(|it| !it.is_connected) {
            dialer.unanswered(&connection.target);
        }
    }

    fn explain(&self, error: io::Error) -> io::Error {
        let Some(Connection { target, .. }) = &self.connection else { return error };
        io::Error::new(error.kind(), format!("{target}: {error}"))
    }
}
