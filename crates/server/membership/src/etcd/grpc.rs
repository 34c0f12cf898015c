//! gRPC calls with one request each, over the HTTP client that has our resolver and certificates.

use anyhow::{Context, Result, bail, ensure};
use http_body_util::BodyExt;
use prost::Message;
use reqwest::header::HeaderMap;

/// A message follows a byte that says whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

/// The longest message that is read. Our values are under a kilobyte each.
const MESSAGE_BYTES_MAX: usize = 16 << 20;

/// The server's own words for why a call failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

pub fn frame(message: &impl Message) -> Vec<u8> {
    let bytes = message.encode_to_vec();
    [&[0][..], &(bytes.len() as u32).to_be_bytes(), &bytes].concat()
}

pub async fn call(to: reqwest::RequestBuilder, request: &impl Message) -> Result<Replies> {
    let to = to.header("content-type", "application/grpc").header("te", "trailers");
    let response = to.body(frame(request)).send().await?.error_for_status()?;
    check_status(response.headers())?;
    Ok(Replies { body: response.into(), unread: Vec::new() })
}

fn check_status(headers: &HeaderMap) -> Result<(), Refused> {
    let text = |name| headers.get(name).map(|it| String::from_utf8_lossy(it.as_bytes()));
    match text("grpc-status").filter(|status| status != "0") {
        Some(status) => Err(Refused(text("grpc-message").unwrap_or(status).into())),
        None => Ok(()),
    }
}

pub struct Replies {
    body: reqwest::Body,
    unread: Vec<u8>,
}

impl Replies {
    /// Waits for the next reply. Nothing is lost if the future is dropped.
    pub async fn next<T: Message + Default>(&mut self) -> Result<T> {
        loop {
            if let Some((&[_, len @ ..], rest)) = self.unread.split_first_chunk::<PREFIX_BYTES>() {
                let len = u32::from_be_bytes(len) as usize;
                ensure!(len < MESSAGE_BYTES_MAX, "etcd sent an endless answer");
                if let Some(reply) = rest.get(..len).map(T::decode) {
                    self.unread.drain(..PREFIX_BYTES + len);
                    return reply.context("etcd's answer cannot be read");
                }
            }
            let Some(frame) = self.body.frame().await.transpose()? else {
                bail!("etcd ended the call")
            };
            frame.trailers_ref().map_or(Ok(()), check_status)?;
            self.unread.extend(frame.data_ref().into_iter().flatten());
        }
    }
}
