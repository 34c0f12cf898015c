//! The `ironfield store` that holds a local cluster's archive.

use super::child::ChildGuard;
use super::disk;
use crate::lock;
use anyhow::{Context, Result, bail};
use ironfield_server_net::keys::STORE_BUCKET;
use std::ffi::OsString;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const LISTEN_TIMEOUT: Duration = Duration::from_secs(60);

const ACCESS_KEY: &str = "league";

/// A store that can be stopped and started. Dropping it kills its process.
pub struct Store {
    process: Mutex<Option<ChildGuard>>,
    binary: PathBuf,
    /// The folder that has `keys/`, and gets `store/`.
    dir: PathBuf,
    /// The secret of [`ACCESS_KEY`].
    secret: String,
    pub address: SocketAddr,
    pub log: PathBuf,
}

impl Store {
    /// Plans a store, which is not started yet.
    pub fn new(binary: &Path, dir: &Path, address: SocketAddr, log: PathBuf) -> Store {
        let secret = format!("{:x}", fastrand::u128(..));
        Store {
            process: Mutex::default(),
            binary: binary.into(),
            dir: dir.into(),
            secret,
            address,
            log,
        }
    }

    /// What hosts are given as `--archive`.
    pub fn url(&self) -> String {
        format!("ironfield://{}", self.address)
    }

    /// The `--archive` and the environment with which a host of any build reaches it, as an S3 bucket.
    pub fn as_bucket(&self) -> (String, [(&'static str, OsString); 4]) {
        let environment = [
            ("AWS_ENDPOINT", format!("https://{}", self.address).into()),
            ("SSL_CERT_FILE", self.dir.join("keys/authority.pem").into()),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", self.secret.clone().into()),
        ];
        (format!("s3://{STORE_BUCKET}"), environment)
    }

    /// The folder in which each object is a plain file, at its key.
    pub fn objects(&self) -> PathBuf {
        self.dir.join("store").join(STORE_BUCKET)
    }

    /// Starts the store on whatever its disk holds, killing it first if it runs. Returns once it listens.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        let log = std::fs::File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.binary);
        command.args(["store", "--listen", &self.address.to_string()]);
        command.arg("--data").arg(self.dir.join("store")).arg("--keys").arg(self.dir.join("keys"));
        command.env("IRONFIELD_STORE_ACCESS_KEY", ACCESS_KEY);
        command.env("IRONFIELD_STORE_SECRET_KEY", &self.secret);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut process = ChildGuard::spawn(command)
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        let began = Instant::now();
        while TcpStream::connect(self.address).is_err() {
            if !process.is_running() || began.elapsed() > LISTEN_TIMEOUT {
                bail!("the store did not start: {}", std::fs::read_to_string(&self.log)?);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        *lock(&self.process) = Some(process);
        Ok(())
    }

    /// Kills the store with SIGKILL, and returns once the process is gone.
    pub fn kill(&self) {
        *lock(&self.process) = None;
    }

    /// Restarts the store on an empty disk.
    pub fn empty(&self) -> Result<()> {
        self.kill();
        disk::wipe(&self.dir.join("store"))?;
        self.restart()
    }

    pub fn signal(&self, signal: libc::c_int) {
        lock(&self.process).iter_mut().for_each(|it| it.signal(signal));
    }

    pub fn pid(&self) -> Option<u32> {
        lock(&self.process).as_mut().and_then(|it| it.is_running().then(|| it.0.id()))
    }
}
