//! The S3 calls that the store answers. `s3s` parses them and checks their signatures, and refuses the others.

use crate::access::Access;
use crate::directory::{self, Condition, Directory, Error, Query, version};
use crate::uploads::{UploadName, Uploads};
use futures_util::StreamExt;
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use std::io::{Seek, SeekFrom};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tempfile::NamedTempFile;
use time::OffsetDateTime;
use time::format_description::well_known::Iso8601;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio_util::io::ReaderStream;

/// The most entries in a page of a listing, as in S3.
const PAGE_MAX: i32 = 1000;

const CHUNK_BYTES: usize = 256 << 10;

/// An upload fails once its client has been silent for this long.
const SILENCE_MAX: Duration = Duration::from_secs(120);

type Answer<T> = S3Result<S3Response<T>>;

impl From<Error> for S3Error {
    fn from(error: Error) -> S3Error {
        let code = match error {
            Error::NoBucket => S3ErrorCode::NoSuchBucket,
            Error::NoObject => S3ErrorCode::NoSuchKey,
            Error::BadKey | Error::KeyIsFolder => S3ErrorCode::InvalidArgument,
            Error::ConditionFails => S3ErrorCode::PreconditionFailed,
            Error::Disk(_) => {
                tracing::error!(%error, "a request failed");
                S3ErrorCode::InternalError
            }
        };
        S3Error::with_message(code, error.to_string())
    }
}

pub struct Calls {
    directory: Arc<Directory>,
    uploads: Uploads,
    access: Access,
}

impl Calls {
    pub fn new(directory: Directory, access: Access) -> Calls {
        Calls { directory: Arc::new(directory), uploads: Uploads::default(), access }
    }

    /// Runs `work` on a thread that may block. It runs to its end even if the client hangs up.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Directory) -> directory::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let directory = self.directory.clone();
        let done = tokio::task::spawn_blocking(move || work(&directory)).await;
        Ok(done.map_err(S3Error::internal_error)??)
    }

    /// Writes a request's body to a draft. It fails unless the body is whole, and matches its signature.
    async fn receive(&self, mut body: Option<StreamingBlob>) -> S3Result<NamedTempFile> {
        let (file, path) = self.on_disk(Directory::draft).await?.into_parts();
        let mut file = BufWriter::with_capacity(CHUNK_BYTES, tokio::fs::File::from_std(file));
        while let Some(body) = &mut body {
            let next = tokio::time::timeout(SILENCE_MAX, body.next()).await;
            let Some(chunk) = next.map_err(|_| s3_error!(RequestTimeout))? else { break };
            let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            file.write_all(&chunk).await.map_err(Error::Disk)?;
        }
        file.flush().await.map_err(Error::Disk)?;
        Ok(NamedTempFile::from_parts(file.into_inner().into_std().await, path))
    }
}

fn condition(if_match: Option<IfMatch>, if_none_match: Option<IfNoneMatch>) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Any),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Condition::Version(tag.into_value())),
        _ => Err(s3_error!(NotImplemented, "a write takes If-Match, or If-None-Match: *")),
    }
}

/// The date of an object that is written now. Objects expire by their dates, so if this machine's clock is behind the
/// writer's, the writer's counts. The fraction of a second is always this machine's, since it tells versions apart.
fn date_of(headers: &HeaderMap) -> SystemTime {
    let signed = headers.get("x-amz-date").and_then(|it| it.to_str().ok());
    let signed = signed.and_then(|it| OffsetDateTime::parse(it, &Iso8601::DEFAULT).ok());
    let now = SystemTime::now();
    let behind = signed.and_then(|it| SystemTime::from(it).duration_since(now).ok());
    now + Duration::from_secs(behind.unwrap_or_default().as_secs())
}

/// An object is a plain file, which has no place for it.
fn refuse_metadata(metadata: Option<Metadata>) -> S3Result<()> {
    match metadata.is_none_or(|it| it.is_empty()) {
        true => Ok(()),
        false => Err(s3_error!(NotImplemented, "the store keeps no x-amz-meta headers")),
    }
}

fn page_size(asked: Option<i32>) -> usize {
    asked.unwrap_or(PAGE_MAX).clamp(1, PAGE_MAX) as usize
}

#[async_trait::async_trait]
impl S3 for Calls {
    async fn create_bucket(&self, req: S3Request<CreateBucketInput>) -> Answer<CreateBucketOutput> {
        self.access.confirm(&req.credentials)?;
        self.on_disk(move |disk| disk.create_bucket(&req.input.bucket)).await?;
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn get_bucket_lifecycle_configuration(
        &self,
        req: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Answer<GetBucketLifecycleConfigurationOutput> {
        self.on_disk(move |disk| disk.bucket(&req.input.bucket)).await?;
        Ok(S3Response::new(GetBucketLifecycleConfigurationOutput::default()))
    }

    async fn put_object(&self, req: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let PutObjectInput { bucket, key, body, if_match, if_none_match, metadata, .. } = req.input;
        refuse_metadata(metadata)?;
        let (condition, draft) = (condition(if_match, if_none_match)?, self.receive(body).await?);
        self.access.confirm(&req.credentials)?;
        let version = self.on_disk(move |disk| {
            disk.publish(&bucket, &key, draft, date_of(&req.headers), &condition)
        });
        let e_tag = Some(ETag::Strong(version.await?));
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn head_object(&self, req: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, .. } = req.input;
        let (_, metadata) = self.on_disk(move |disk| disk.read(&bucket, &key)).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.len() as i64),
            e_tag: Some(ETag::Strong(version(&metadata))),
            last_modified: metadata.modified().ok().map(Into::into),
            ..Default::default()
        }))
    }

    async fn get_object(&self, req: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, if_match, .. } = req.input;
        let (mut file, metadata) = self.on_disk(move |disk| disk.read(&bucket, &key)).await?;
        let (size, version) = (metadata.len(), version(&metadata));
        if matches!(if_match, Some(ETagCondition::ETag(tag)) if tag.value() != version) {
            return Err(Error::ConditionFails.into());
        }
        let range = range.map(|range| range.check(size)).transpose()?;
        let (start, bytes) = range.as_ref().map_or((0, size), |it| (it.start, it.end - it.start));
        file.seek(SeekFrom::Start(start)).map_err(Error::Disk)?;
        let reader = tokio::fs::File::from_std(file).take(bytes);
        let chunks = ReaderStream::with_capacity(reader, CHUNK_BYTES.min(bytes as usize + 1));
        Ok(S3Response::new(GetObjectOutput {
            body: Some(StreamingBlob::wrap(chunks)),
            content_length: Some(bytes as i64),
            content_range: range.map(|it| format!("bytes {}-{}/{size}", it.start, it.end - 1)),
            e_tag: Some(ETag::Strong(version)),
            last_modified: metadata.modified().ok().map(Into::into),
            ..Default::default()
        }))
    }

    async fn delete_object(&self, req: S3Request<DeleteObjectInput>) -> Answer<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, if_match: None, .. } = req.input else {
            return Err(s3_error!(NotImplemented, "a deletion takes no condition"));
        };
        self.on_disk(move |disk| disk.delete(&bucket, &key)).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn list_objects_v2(
        &self,
        req: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let input = req.input;
        let folds = match input.delimiter.as_deref() {
            None | Some("") => false,
            Some("/") => true,
            Some(_) => return Err(s3_error!(NotImplemented, "the only delimiter is /")),
        };
        let (size, prefix) = (page_size(input.max_keys), input.prefix.unwrap_or_default());
        let after = input.continuation_token.or(input.start_after).unwrap_or_default();
        // One more entry than the page holds shows whether another page follows.
        let query = Query { prefix, after, folds, limit: size + 1 };
        let mut entries = self.on_disk(move |disk| disk.list(&input.bucket, &query)).await?;
        let next = (entries.len() > size).then(|| entries[size - 1].key.clone());
        entries.truncate(size);
        let (mut objects, mut folders) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry.metadata {
                None => folders.push(CommonPrefix { prefix: Some(entry.key) }),
                Some(metadata) => objects.push(Object {
                    key: Some(entry.key),
                    size: Some(metadata.len() as i64),
                    e_tag: Some(ETag::Strong(version(&metadata))),
                    last_modified: metadata.modified().ok().map(Into::into),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some((objects.len() + folders.len()) as i32),
            is_truncated: Some(next.is_some()),
            next_continuation_token: next,
            contents: Some(objects),
            common_prefixes: Some(folders),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        req: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, metadata, .. } = req.input;
        refuse_metadata(metadata)?;
        let checked = self.on_disk(move |disk| disk.path(&bucket, &key).map(|_| (bucket, key)));
        let (bucket, key) = checked.await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.uploads.begin(bucket.clone(), key.clone())),
            bucket: Some(bucket),
            key: Some(key),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, req: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        let UploadPartInput { bucket, key, upload_id: id, part_number, body, .. } = req.input;
        let file = self.receive(body).await?.into_temp_path();
        self.access.confirm(&req.credentials)?;
        let version = self.uploads.add_part(&UploadName { bucket, key, id }, part_number, file)?;
        let e_tag = Some(ETag::Strong(version));
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        req: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        self.access.confirm(&req.credentials)?;
        let input = req.input;
        let condition = condition(input.if_match, input.if_none_match)?;
        let name = UploadName { bucket: input.bucket, key: input.key, id: input.upload_id };
        let listed = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let wanted = listed.into_iter().map(|it| Some((it.part_number?, it.e_tag?.into_value())));
        let wanted: Vec<_> = wanted.collect::<Option<_>>().ok_or_else(|| s3_error!(InvalidPart))?;
        let (parts, target) = (self.uploads.parts(&name, &wanted)?, name.clone());
        let version = self.on_disk(move |disk| {
            let mut draft = disk.draft()?;
            for part in parts {
                std::io::copy(&mut std::fs::File::open(&*part)?, draft.as_file_mut())?;
            }
            disk.publish(&target.bucket, &target.key, draft, date_of(&req.headers), &condition)
        });
        let e_tag = Some(ETag::Strong(version.await?));
        // The object is stored even if the upload was aborted meanwhile.
        self.uploads.end(&name).ok();
        Ok(S3Response::new(CompleteMultipartUploadOutput { e_tag, ..Default::default() }))
    }

    async fn abort_multipart_upload(
        &self,
        req: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id: id, .. } = req.input;
        self.uploads.end(&UploadName { bucket, key, id })?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    async fn list_multipart_uploads(
        &self,
        req: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        let input = req.input;
        let (size, prefix) = (page_size(input.max_uploads), input.prefix.unwrap_or_default());
        let (after_key, after_id) = (input.key_marker.unwrap_or_default(), input.upload_id_marker);
        let mut uploads = self.uploads.list(&input.bucket);
        uploads.retain(|(name, _)| {
            let has_later_id = after_id.as_ref().is_some_and(|id| name.id > *id);
            name.key.starts_with(&prefix)
                && (name.key > after_key || name.key == after_key && has_later_id)
        });
        let last = (uploads.len() > size).then(|| uploads[size - 1].0.clone());
        let page = uploads.into_iter().take(size).map(|(name, began)| MultipartUpload {
            key: Some(name.key),
            upload_id: Some(name.id),
            initiated: Some(began.into()),
            ..Default::default()
        });
        Ok(S3Response::new(ListMultipartUploadsOutput {
            uploads: Some(page.collect()),
            is_truncated: Some(last.is_some()),
            next_key_marker: last.as_ref().map(|name| name.key.clone()),
            next_upload_id_marker: last.map(|name| name.id),
            ..Default::default()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_server_net::Keys;
    use s3s::auth::Credentials;

    #[tokio::test]
    async fn an_object_is_dated_by_the_later_of_the_stores_clock_and_its_writers() {
        let root = tempfile::tempdir().unwrap();
        let keys = Keys::generate(&root.path().join("keys"), &[]).unwrap();
        let key = keys.store_keys().remove(0);
        let directory = Directory::open(&root.path().join("store"), "bucket").unwrap();
        let calls = Calls::new(directory, Access { keys, extra_key: None, tls: true });
        let in_2100 = SystemTime::UNIX_EPOCH + Duration::from_secs(4_102_444_799);
        for (signed, least) in
            [("21000101T000000Z", in_2100), ("19990101T000000Z", SystemTime::now())]
        {
            let request = S3Request {
                input: PutObjectInput {
                    bucket: "bucket".into(),
                    key: "a".into(),
                    ..Default::default()
                },
                method: hyper::Method::PUT,
                uri: Default::default(),
                headers: HeaderMap::from_iter([(
                    "x-amz-date".parse().unwrap(),
                    signed.parse().unwrap(),
                )]),
                extensions: Default::default(),
                credentials: Some(Credentials {
                    access_key: key.id.clone(),
                    secret_key: key.secret.clone().into(),
                }),
                region: None,
                service: None,
                trailing_headers: None,
            };
            calls.put_object(request).await.unwrap();
            let date = calls.directory.read("bucket", "a").unwrap().1.modified().unwrap();
            assert!(
                (least..least + Duration::from_secs(3600)).contains(&date),
                "{signed}: {date:?}"
            );
        }
    }
}
