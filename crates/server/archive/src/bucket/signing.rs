//! Signs requests with the cell's time.
//!
//! S3 refuses a signature that is over 15 minutes from its own time. `object_store` can sign only with the system's
//! clock, which may be wrong on this machine. So each of its signatures is replaced with one by the process's clock,
//! which the cell's other machines correct.

use anyhow::Result;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use http::header::AUTHORIZATION;
use ironfield_server_net::clock;
use object_store::aws::AwsCredentialProvider;
use object_store::client::HttpRequest;
use std::sync::OnceLock;
use std::time::SystemTime;

#[derive(Debug, Default)]
pub struct Signer {
    /// It is set once the client has been built, since it may make requests of its own through that.
    pub credentials: OnceLock<AwsCredentialProvider>,
}

impl Signer {
    /// Signs a request again. One that has no signature, or that of a session of S3 Express, is left as it is.
    pub async fn sign(&self, mut request: HttpRequest) -> Result<HttpRequest> {
        let old = request.headers().get(AUTHORIZATION).cloned();
        let scope = old.as_ref().and_then(|it| scope_of(it.to_str().ok()?));
        let (Some([key_id, region, service]), Some(provider)) = (scope, self.credentials.get())
        else {
            return Ok(request);
        };
        let key = provider.get_credential().await?;
        if key.key_id != key_id {
            return Ok(request);
        }
        let headers = request.headers_mut();
        headers.remove(AUTHORIZATION);
        headers.remove("x-amz-date");
        // The session's token and the body's hash are among the headers already.
        let identity = Credentials::new(key_id, &key.secret_key, None, None, "ironfield").into();
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let parameters = SigningParams::builder().identity(&identity).settings(settings);
        let parameters = parameters.region(region).name(service);
        let parameters = parameters.time(SystemTime::UNIX_EPOCH + clock::unix()).build()?;
        let (mut headers, mut body) = (Vec::new(), SignableBody::UnsignedPayload);
        for (name, value) in request.headers() {
            headers.push((name.as_str(), value.to_str()?));
            if name == "x-amz-content-sha256" {
                body = SignableBody::Precomputed(value.to_str()?.into());
            }
        }
        let (method, uri) = (request.method().as_str(), request.uri().to_string());
        let signable = SignableRequest::new(method, uri, headers.into_iter(), body)?;
        let (instructions, _) = sign(signable, &parameters.into())?.into_parts();
        instructions.apply_to_request_http1x(&mut request);
        Ok(request)
    }
}

/// The key's id, the region and the service that an `Authorization` header names.
fn scope_of(header: &str) -> Option<[&str; 3]> {
    let (scope, _) =
        header.strip_prefix("AWS4-HMAC-SHA256 Credential=")?.split_once("/aws4_request,")?;
    let [service, region, _date, key_id] = Vec::from_iter(scope.rsplitn(4, '/'))[..] else {
        return None;
    };
    Some([key_id, region, service])
}
