//! The archive on a real S3 server.

use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_archive::{Blob, Location, Name, Store};
use ironfield_server_net::Faults;
use ironfield_server_storage::BlobWriter;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Starts a server with one bucket, and points this process at it.
fn serve(root: &Path) -> Server {
    let tool = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/tool");
    let program = Command::new(tool).arg("s3s-fs").output().unwrap().stdout;
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    std::fs::create_dir(root.join("bucket")).unwrap();
    let mut s3 = Command::new(String::from_utf8(program).unwrap().trim());
    s3.args(["--host", "127.0.0.1", "--port", &address.port().to_string()]);
    s3.args(["--access-key", "id", "--secret-key", "secret"]).arg(root).stdout(Stdio::null());
    let mut server = Server(s3.spawn().unwrap());
    while TcpStream::connect(address).is_err() {
        assert!(server.0.try_wait().unwrap().is_none(), "the server has ended");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    for (name, value) in [
        ("AWS_ENDPOINT", &*format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ] {
        // SAFETY: this program has one test, which has started no thread yet.
        unsafe { std::env::set_var(name, value) };
    }
    server
}

/// A file that passes for a replay, since it ends with its checksum.
fn replay(byte: u8, len: usize, scratch: &Path) -> Blob {
    let (body, mut file) = (vec![byte; len], BlobWriter::new(scratch));
    file.write_all(&[&body, &blake3::hash(&body).as_bytes()[..]].concat()).unwrap();
    file.finish().unwrap()
}

#[tokio::test]
async fn a_bucket_keeps_the_first_version_of_a_small_object_and_of_one_sent_in_parts() {
    let root = tempfile::tempdir().unwrap();
    let _server = serve(root.path());
    // See `ironfield_transport_tls` for why it is ring.
    #[allow(deprecated)]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
    let (archive, scratch) = ("s3://bucket/league", root.path().to_owned());
    let location = Location { archive, keys: None, cell: CellId(0), host: NodeId(1), scratch };
    let mut store = Store::open(location, Faults::none()).unwrap();
    // Archiving must work on a disk that is down to its reserve.
    store.reserve_bytes = u64::MAX;
    for (id, len) in [(1, 100), (2, 6 << 20)] {
        let name = Name::Replay(MatchId([id; 16]));
        let put = async |byte| store.put(name, replay(byte, len, root.path())).await;
        put(1).await.unwrap();
        let first = store.checksum_of(name).await.unwrap();
        put(1).await.unwrap();
        assert!(put(2).await.unwrap_err().to_string().contains("another version"));
        assert_eq!(store.checksum_of(name).await.unwrap(), first);
    }
}
