//! Uploads in parts that have not been completed. Their parts are drafts, so a restart forgets them, and the
//! client begins again.

use s3s::{S3Result, s3_error};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use tempfile::TempPath;

/// An upload whose client has died is dropped at this age.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadName {
    pub bucket: String,
    pub key: String,
    pub id: String,
}

struct Upload {
    began: SystemTime,
    /// The version and the file of each part, by its number.
    parts: BTreeMap<i32, (String, Arc<TempPath>)>,
}

#[derive(Default)]
pub struct Uploads(Mutex<BTreeMap<UploadName, Upload>>);

impl Uploads {
    fn all(&self) -> MutexGuard<'_, BTreeMap<UploadName, Upload>> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns the new upload's id.
    pub fn begin(&self, bucket: String, key: String) -> String {
        let (id, mut all) = (random_name(), self.all());
        all.retain(|_, upload| upload.began.elapsed().unwrap_or_default() < ABANDONED_AFTER);
        let upload = Upload { began: SystemTime::now(), parts: BTreeMap::new() };
        all.insert(UploadName { bucket, key, id: id.clone() }, upload);
        id
    }

    /// Returns the part's version.
    pub fn add_part(&self, name: &UploadName, number: i32, file: TempPath) -> S3Result<String> {
        let (version, mut all) = (random_name(), self.all());
        let upload = all.get_mut(name).ok_or_else(|| s3_error!(NoSuchUpload))?;
        upload.parts.insert(number, (version.clone(), Arc::new(file)));
        Ok(version)
    }

    /// The files of the parts with these numbers and versions.
    pub fn parts(
        &self,
        name: &UploadName,
        wanted: &[(i32, String)],
    ) -> S3Result<Vec<Arc<TempPath>>> {
        let all = self.all();
        let upload = all.get(name).ok_or_else(|| s3_error!(NoSuchUpload))?;
        if wanted.is_empty() || !wanted.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(s3_error!(InvalidPartOrder, "the parts must be listed in rising order"));
        }
        let file = |(number, version): &(i32, String)| {
            let part = upload.parts.get(number).filter(|part| part.0 == *version);
            part.map(|part| part.1.clone()).ok_or_else(|| s3_error!(InvalidPart))
        };
        wanted.iter().map(file).collect()
    }

    /// Deletes an upload's parts.
    pub fn end(&self, name: &UploadName) -> S3Result<()> {
        let upload = self.all().remove(name);
        upload.map(drop).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    /// A bucket's uploads in order, each with the time when it began.
    pub fn list(&self, bucket: &str) -> Vec<(UploadName, SystemTime)> {
        let all = self.all();
        let own = all.iter().filter(|(name, _)| name.bucket == bucket);
        own.map(|(name, upload)| (name.clone(), upload.began)).collect()
    }
}

fn random_name() -> String {
    format!("{:032x}", fastrand::u128(..))
}
