//! The little of HTTP/3 that a session needs: our settings, one request, and datagrams. Nothing else that a
//! caller sends is read, not even its settings.

use quinn::{Connection, RecvStream, SendStream};
use web_transport_proto::{ConnectRequest, ConnectResponse, Settings};

/// An HTTP datagram begins by naming its request's stream, which is always a connection's first.
pub const DATAGRAM_PREFIX: &[u8] = &[0];

/// A browser ends the session if any of these streams is dropped.
pub struct Session {
    pub connection: Connection,
    request: RecvStream,
    _response: SendStream,
    _control: SendStream,
}

impl Session {
    /// Waits for the caller's request, and accepts it if `find` finds something at its path.
    pub async fn accept<T>(
        connection: Connection,
        find: impl FnOnce(&str) -> Option<T>,
    ) -> Option<(Session, T)> {
        let (mut control, mut settings) = (connection.open_uni().await.ok()?, Settings::default());
        settings.enable_webtransport(1);
        settings.write(&mut control).await.ok()?;
        let (mut response, mut request) = connection.accept_bi().await.ok()?;
        let found = find(ConnectRequest::read(&mut request).await.ok()?.url.path())?;
        ConnectResponse::default().write(&mut response).await.ok()?;
        Some((Session { connection, request, _response: response, _control: control }, found))
    }

    /// Waits for the browser to close the session, which is all that it says after its request.
    pub async fn closed(&mut self) {
        self.request.read_to_end(4096).await.ok();
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.close(0u8.into(), &[]);
    }
}

/// Anybody can send a request, and a panic would stop the node.
#[test]
fn a_damaged_request_is_decoded_or_refused() {
    let (mut rng, mut whole) = (fastrand::Rng::with_seed(1), Vec::new());
    let url: url::Url = "https://[::1]:7003/00ff".parse().unwrap();
    ConnectRequest::new(url).with_protocol("game").encode(&mut whole).unwrap();
    let is_decoded = |_: &u32| {
        let mut damaged = whole.clone();
        (0..rng.u8(1..5)).for_each(|_| damaged[rng.usize(..whole.len())] = rng.u8(..));
        ConnectRequest::decode(&mut &damaged[..]).is_ok()
    };
    assert!((1..50_000).contains(&(0..100_000).filter(is_decoded).count()));
}
