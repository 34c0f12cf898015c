//! `ironfield store`: an S3 server that keeps its objects in one directory.
//!
//! It answers the calls that hosts make, so a cluster with no cloud account uses the same code as one with a
//! bucket. It has one copy of each object.

#![forbid(unsafe_code)]

mod access;
mod calls;
mod directory;
mod uploads;

pub use access::Access;
pub use directory::Directory;

use hyper::body::Incoming;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue};
use hyper::service::service_fn;
use hyper::{Method, Request};
use ironfield_server_listener::{AUTHENTICATION_TIMEOUT, Places, Standing, Visitor};
use ironfield_server_net::Descriptors;
use ironfield_server_net::keys::STORE_DIGEST_HEADERS;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpError, HttpResponse, s3_error};
use std::sync::Arc;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

/// The most connections that have yet to show a key. Each may hold a long head, and each host opens dozens at once.
const UNKEPT_MAX: usize = 1024;

/// Serves the directory until the future is dropped.
pub async fn serve(directory: Directory, listener: TcpListener, access: Access) {
    let mut config = S3Config::default();
    if access.tls {
        // A request's date limits how long an eavesdropper can repeat it. TLS prevents that, so a wrong
        // clock need not lock a host out.
        config.presigned_url_max_skew_time_secs = u32::MAX;
    }
    let mut service = S3ServiceBuilder::new(calls::Calls::new(directory, access.clone()));
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    service.set_auth(access.clone());
    service.set_access(access.clone());
    let (service, all) = (service.build(), Descriptors::shares().clients);
    let serve = |socket, visitor| connect(socket, visitor, service.clone(), access.clone());
    let places = Places { all, unkept: UNKEPT_MAX.min(all / 2) };
    ironfield_server_listener::accept(listener, places, serve).await
}

async fn connect(
    socket: TcpStream,
    visitor: Arc<Visitor>,
    s3: S3Service,
    access: Access,
) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let service =
        service_fn(|request| answer(request, visitor.clone(), s3.clone(), access.clone()));
    if !access.tls {
        return visitor.serve(socket, false, service).await;
    }
    let acceptor = TlsAcceptor::from(Arc::new(access.keys.api_tls(socket.local_addr()?.ip())));
    let stream = tokio::time::timeout(AUTHENTICATION_TIMEOUT, acceptor.accept(socket)).await??;
    visitor.serve(stream, false, service).await
}

async fn answer(
    mut request: Request<Incoming>,
    visitor: Arc<Visitor>,
    s3: S3Service,
    access: Access,
) -> Result<HttpResponse, HttpError> {
    request.extensions_mut().insert(visitor.clone());
    let mut response = if is_form(&request) {
        let refusal = s3_error!(NotImplemented, "the store takes no forms").to_http_response();
        refusal.map_err(|error| HttpError::new(error.into()))?
    } else {
        s3.call(request.map(Into::into)).await?
    };
    // A caller with no key is answered once. Hosts make such a call to learn which keys the store has.
    if !visitor.is_kept() {
        let (headers, digests) = (response.headers_mut(), access.keys.summary().digests);
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
        for (kind, header) in STORE_DIGEST_HEADERS {
            headers.insert(header, digests[kind].parse().expect("it is hexadecimal"));
        }
    }
    Ok(response)
}

/// `s3s` would gather a form in memory before it looked for a signature.
fn is_form(request: &Request<Incoming>) -> bool {
    let names_a_form = |media_type: &HeaderValue| {
        String::from_utf8_lossy(media_type.as_bytes()).to_lowercase().contains("form-data")
    };
    request.method() == Method::POST
        && request.headers().get_all(CONTENT_TYPE).iter().any(names_a_form)
}
