//! The headers that say whom a call between nodes is from and for, and who answered it.
//!
//! Every RPC and transfer goes through here. A call that reaches the wrong node is rejected before
//! its body is read, and its caller takes that node for unreachable.

use crate::error::{Error, Result};
use crate::key_shares::SERVED_KEY;
use crate::peer_client::Target;
use crate::peers::Peers;
use anyhow::Context;
use axum::extract::Request;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ironfield_protocol::NodeInfo;
use ironfield_protocol::format::Format;
use ironfield_server_membership::{Entry, Rejection};
use ironfield_server_net::Traffic;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;

const FROM: &str = "ironfield-from";
const TO: &str = "ironfield-to";
const FOR_KEY: &str = "ironfield-for-key";
const REJECTION: &str = "ironfield-rejection";

/// Like a hello, these headers are always in the first format.
fn encode(value: &impl Serialize) -> HeaderValue {
    BASE64.encode(Format::FIRST.tagged(value)).try_into().expect("base64 fits in a header")
}

fn decode<T: DeserializeOwned>(headers: &HeaderMap, name: &str) -> anyhow::Result<T> {
    let value = headers.get(name).with_context(|| format!("the header `{name}` is missing"))?;
    Ok(Format::FIRST.read_tagged(&BASE64.decode(value)?)?.1)
}

/// Runs a call if the membership admits it, and signs the answer.
pub async fn receive(node: &Peers, request: Request, next: Next) -> Result<Response> {
    let caller: Entry = decode(request.headers(), FROM).map_err(Error::bad_request)?;
    let meant = decode(request.headers(), TO).map_err(Error::bad_request)?;
    if let Err(rejection) = node.membership.admit_caller(&caller, meant) {
        let headers = [(REJECTION, encode(&rejection))];
        return Ok((StatusCode::MISDIRECTED_REQUEST, headers).into_response());
    }
    let mut response = match decode(request.headers(), FOR_KEY) {
        Ok(key) => node.limits.serve(key, next.run(request)).await,
        Err(_) => next.run(request).await,
    };
    response.headers_mut().insert(FROM, encode(node.membership.view().me()));
    Ok(response)
}

impl Peers {
    /// The target for a call to one node of any cell.
    pub fn target(&self, node: &NodeInfo) -> Result<Target> {
        let url = node.api.clone().ok_or_else(|| Error::unavailable("that node has no API"))?;
        Ok(Target::new(url, self.membership.view().identity_of(node.cell, Some(node.id))))
    }

    pub fn is_me(&self, node: &NodeInfo) -> bool {
        node.id == self.info.id && node.cell == self.info.cell
    }

    /// Posts `body` to a route of `to`. It fails unless the node that was meant gave the response.
    pub async fn post(
        &self,
        to: &Target,
        path: &str,
        body: reqwest::Body,
        timeout: Duration,
    ) -> anyhow::Result<reqwest::Response> {
        if !self.faults.can_send(Traffic::Peer) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            anyhow::bail!("timed out");
        }
        let request = Request::post(format!("{}{path}", to.url));
        let request = match (self.tls, to.url.starts_with("https://")) {
            (true, true) => request,
            (true, false) => anyhow::bail!("a node without --plaintext calls only https://"),
            (false, _) => {
                let mut secret = HeaderValue::try_from(format!("Bearer {}", self.keys.peer_key()))?;
                secret.set_sensitive(true);
                request.header(AUTHORIZATION, secret)
            }
        };
        let request =
            request.header(FROM, encode(self.membership.view().me())).header(TO, encode(&to.meant));
        let request = match SERVED_KEY.try_get() {
            Ok(key) => request.header(FOR_KEY, encode(&key)),
            Err(_) => request,
        };
        let response =
            self.network.send(request.body(body)?, to.connect_timeout(), timeout).await?;
        if response.status() == StatusCode::MISDIRECTED_REQUEST {
            let rejection: Rejection = decode(response.headers(), REJECTION)?;
            self.membership.on_rejected(&rejection);
            return Err(rejection.into());
        }
        let callee = decode(response.headers(), FROM)
            .with_context(|| format!("no node of this cluster answered ({})", response.status()))?;
        self.membership.admit_callee(&callee, to.meant)?;
        Ok(response)
    }
}
