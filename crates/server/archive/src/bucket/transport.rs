//! What happens to each HTTP request on its way to the store, below `object_store` and its retries.

use super::signing::Signer;
use crate::runtime::on_runtime;
use async_trait::async_trait;
use http::header::IF_NONE_MATCH;
use http::{HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use ironfield_core_archive::{Patience, Requests, SILENCE_MAX, Try};
use ironfield_protocol::Time;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use tower_http::timeout::TimeoutBody;

const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// Cloudflare's R2 takes one write of a key in a second, and answers any other with a 429.
const THROTTLED_FOR: Duration = Duration::from_millis(1100);

/// What all of one host's connections to the store share.
#[derive(Debug)]
pub struct Transport {
    requests: Mutex<Requests>,
    started: Instant,
    /// The runtime that owns the connections, if the store was opened on one.
    runtime: Option<Handle>,
    pub signer: Signer,
}

/// Makes clients as `inner` does, whose requests go through `transport`.
#[derive(Debug)]
pub struct Connector<C> {
    pub inner: C,
    pub transport: Arc<Transport>,
}

impl<C: HttpConnector> HttpConnector for Connector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service(self.inner.connect(options)?, self.transport.clone())))
    }
}

#[derive(Debug)]
struct Service(HttpClient, Arc<Transport>);

#[async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Service(client, transport) = self;
        // `object_store` has no way to put the condition on this request. No object that goes in parts is ever replaced.
        if completes_an_upload(&request) {
            request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        }
        let runtime = transport.runtime.clone().unwrap_or_else(Handle::current);
        let response = on_runtime(&runtime, || transport.send(client, request)).await?;
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            // `object_store` tries again, but too soon.
            sleep(THROTTLED_FOR).await;
        }
        Ok(response.map(|body| {
            let body = TimeoutBody::new(SILENCE_MAX, body);
            HttpResponseBody::new(body.map_err(|error| match error.downcast() {
                Ok(error) => *error,
                Err(silence) => HttpError::new_boxed(HttpErrorKind::Timeout, silence),
            }))
        }))
    }
}

/// Tells apart the requests that clouds price differently.
fn kind(request: &HttpRequest) -> &'static str {
    let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
    match *request.method() {
        Method::GET if is_listing => "list",
        Method::GET | Method::HEAD => "read",
        Method::DELETE => "delete",
        _ => "write",
    }
}

fn completes_an_upload(request: &HttpRequest) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    request.method() == Method::POST && parameters.any(|it| it.starts_with("uploadId="))
}

impl Transport {
    pub fn new() -> Transport {
        Transport {
            requests: Mutex::default(),
            started: Instant::now(),
            runtime: Handle::try_current().ok(),
            signer: Signer::default(),
        }
    }

    fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().expect("no holder panics")
    }

    /// Sends a request, and a write again whenever it is stuck. That is safe, since each is conditional or idempotent.
    async fn send(
        &self,
        client: &HttpClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let mut earlier_tries = (!request.method().is_safe()).then_some(0);
        loop {
            let signed = self.signer.sign(request.clone()).await;
            let signed =
                signed.map_err(|it| HttpError::new_boxed(HttpErrorKind::Unknown, it.into()))?;
            metrics::counter!("ironfield_archive_requests_total", "kind" => kind(&request))
                .increment(1);
            let bytes = request.body().content_length();
            let mut open = Open(self, self.requests().begin(self.now(), bytes, earlier_tries));
            let verdict = tokio::select! {
                biased;
                response = client.execute(signed) => {
                    let response = response?;
                    self.requests().on_answer(self.now(), &open.1, response.status().is_success());
                    return Ok(response);
                }
                verdict = open.lose_patience() => verdict,
            };
            if verdict == Patience::Fail {
                let silence = io::Error::other("the request timed out");
                return Err(HttpError::new(HttpErrorKind::Timeout, silence));
            }
            metrics::counter!("ironfield_archive_requests_resent_total").increment(1);
            earlier_tries = earlier_tries.map(|it| it + 1);
        }
    }
}

/// A request that is under way. Its caller may drop it at any time.
struct Open<'a>(&'a Transport, Try);

impl Open<'_> {
    async fn lose_patience(&mut self) -> Patience {
        loop {
            sleep(REVIEW_EVERY).await;
            match self.0.requests().review(self.0.now(), &mut self.1) {
                Patience::Wait => {}
                verdict => return verdict,
            }
        }
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.requests().end(&self.1);
    }
}
