//! Reads a bucket's lifecycle rules. `object_store` has no such call, but can sign its URL.

use anyhow::Result;
use http::{Method, StatusCode};
use ironfield_core_archive::SILENCE_MAX;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use std::time::Duration;
use tokio::sync::OnceCell;

const URL_LIFETIME: Duration = Duration::from_secs(900);

pub struct Rules {
    bucket: AmazonS3,
    http: OnceCell<reqwest::Client>,
}

impl Rules {
    pub fn of(bucket: AmazonS3) -> Rules {
        Rules { bucket, http: OnceCell::new() }
    }

    /// The configuration's XML, which is empty if there are no rules. It is `None` if the service refuses to give it.
    pub async fn read(&self) -> Result<Option<String>> {
        let build = async || reqwest::Client::builder().timeout(SILENCE_MAX).build();
        let http = self.http.get_or_try_init(build).await?;
        let (root, query) =
            (Path::default(), SignedUrlOptions::default().with_query([("lifecycle", "")]));
        let url = self.bucket.signed_url_opts(Method::GET, &root, URL_LIFETIME, &query).await?;
        // The URL may hold a session's token, so no error may quote it.
        let answer = async {
            let response = http.get(url).send().await?;
            Ok(match response.status() {
                StatusCode::NOT_FOUND => Some(String::new()),
                StatusCode::FORBIDDEN | StatusCode::NOT_IMPLEMENTED => None,
                _ => Some(response.error_for_status()?.text().await?),
            })
        };
        Ok(answer.await.map_err(reqwest::Error::without_url)?)
    }
}
