//! A real S3 server, behind a proxy that records its requests and refuses bulk deletes.

use crate::archive::plan_s3;
use crate::lab::{Lab, tool, until};
use ironfield_loadtest::cluster::ChildGuard;
use reqwest::Method;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

pub const IN_BUCKET: &str = "--archive s3://bucket --linger-s 0.2 --rooms-per-group 1";

const IDENTITIES: &str = r#"{"identities": [
    {"name": "hosts", "credentials": [{"accessKey": "id", "secretKey": "secret"}], "actions": ["Read", "Write", "List"]},
    {"name": "anonymous", "actions": ["Admin", "Read", "Write", "List"]}
]}"#;

pub struct Seaweed {
    address: SocketAddr,
    requests: Arc<Mutex<Vec<String>>>,
    http: reqwest::blocking::Client,
    _process: ChildGuard,
}

impl Seaweed {
    /// Starts one, and points the lab's servers at it.
    pub fn start(lab: &mut Lab) -> Seaweed {
        let (mut weed, address) = (tool("weed"), lab.ports.claim().unwrap());
        std::fs::create_dir(lab.path("weed")).unwrap();
        std::fs::write(lab.path("weed.json"), IDENTITIES).unwrap();
        let flags = "-logtostderr server -dir=weed -ip=127.0.0.1 -master.telemetry=false -master.peers=none \
                     -master.volumeSizeLimitMB=64 -volume.max=32 -s3 -s3.config=weed.json -s3.port.iceberg=0 \
                     -s3.localSocket=s3.sock -filer.localSocket=filer.sock";
        weed.args(flags.split_whitespace()).arg(format!("-s3.port={}", address.port()));
        let ports = ["master", "volume", "filer"]
            .map(|it| [format!("{it}.port"), format!("{it}.port.grpc")]);
        for port in ports.concat().into_iter().chain(["s3.port.grpc".into()]) {
            weed.arg(format!("-{port}={}", lab.ports.claim().unwrap().port()));
        }
        ironfield_server_api::install_crypto();
        let (http, requests) = Default::default();
        let seaweed = Seaweed { address, requests, http, _process: lab.spawn(weed, "weed") };
        until("the bucket takes an object", || {
            seaweed.send(Method::PUT, "", "");
            seaweed.send(Method::PUT, "ready", "yes")
        });
        let (proxy, requests) =
            (TcpListener::bind(plan_s3(lab)).unwrap(), seaweed.requests.clone());
        std::thread::spawn(move || {
            for (host, requests) in proxy.incoming().flatten().zip(std::iter::repeat(requests)) {
                std::thread::spawn(move || relay(host, address, &requests));
            }
        });
        seaweed
    }

    /// Makes a request of the test's own, and returns the body if it succeeds.
    pub fn send(&self, method: Method, key: &str, body: &'static str) -> Option<Vec<u8>> {
        let request = self.http.request(method, format!("http://{}/bucket/{key}", self.address));
        Some(request.body(body).send().ok()?.error_for_status().ok()?.bytes().ok()?.into())
    }

    pub fn keys(&self, prefix: &str) -> Vec<String> {
        let listing = self.send(Method::GET, &format!("?list-type=2&prefix={prefix}"), "").unwrap();
        let key = |rest: &str| Some(rest.split_once("</Key>")?.0.to_owned());
        String::from_utf8(listing).unwrap().split("<Key>").filter_map(key).collect()
    }

    pub fn read(&self, key: &str) -> Vec<u8> {
        self.send(Method::GET, key, "").unwrap()
    }

    pub fn delete(&self, prefix: &str) {
        self.keys(prefix).iter().for_each(|key| drop(self.send(Method::DELETE, key, "").unwrap()));
    }

    /// The first lines of the requests that the hosts make during `work`, but for their regular reads of the mark
    /// and writes of their ages.
    pub fn requests_during(&self, work: impl FnOnce()) -> Vec<String> {
        self.requests.lock().unwrap().clear();
        let began = std::time::Instant::now();
        work();
        let requests = std::mem::take(&mut *self.requests.lock().unwrap());
        let mut regular = 0..3 * (2 + began.elapsed().as_secs() / 5);
        let is_regular = |line: &str| line.starts_with("GET /bucket/cells/0/mark ");
        // An age takes two writes and a delete, and a host's first also a listing.
        let mut ages = 0..3 * (1 + 3 * (1 + began.elapsed().as_secs() / 2));
        let is_an_age = |line: &str| line.contains("witness/") || line.contains("witness%2F");
        let others = requests.into_iter().filter(|it| !(is_an_age(it) && ages.next().is_some()));
        others.filter(|it| !(is_regular(it) && regular.next().is_some())).collect()
    }
}

fn relay(host: TcpStream, s3: SocketAddr, requests: &Mutex<Vec<String>>) -> std::io::Result<()> {
    let mut s3 = TcpStream::connect(s3)?;
    [&host, &s3].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    let (mut answers, mut back) = (s3.try_clone()?, host.try_clone()?);
    std::thread::spawn(move || {
        (std::io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both))
    });
    let mut reader = BufReader::new(&host);
    loop {
        let mut head = String::new();
        while reader.read_line(&mut head)? > "\r\n".len() {}
        let Some(line) = head.lines().next() else { return s3.shutdown(Shutdown::Both) };
        requests.lock().unwrap().push(line.into());
        if line.contains("?delete") {
            return (&host)
                .write_all(b"HTTP/1.1 400 -\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        }
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        std::io::copy(
            &mut head.as_bytes().chain((&mut reader).take(length.unwrap_or(0))),
            &mut s3,
        )?;
    }
}
