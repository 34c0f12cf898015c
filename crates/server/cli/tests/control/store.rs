//! `ironfield store`, as an S3 client sees it.

use crate::archive::{HASTY, end, follow, result_of};
use crate::lab::{BINARY, Lab, text, until};
use ironfield_loadtest::cluster::{ChildGuard, disk};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequest;
use reqwest::blocking::Client;
use reqwest::header::{HeaderMap, HeaderName};
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::thread::scope;
use std::time::Duration;

mod guards;

const IF_ABSENT: (&str, &str) = ("if-none-match", "*");

struct Answer {
    /// It is 0 if there was no answer.
    status: u16,
    headers: HeaderMap,
    body: Vec<u8>,
}

impl Answer {
    /// The text of each XML element with this name.
    fn all(&self, tag: &str) -> Vec<String> {
        let (body, opening) = (String::from_utf8_lossy(&self.body), format!("<{tag}>"));
        body.split(&opening).skip(1).map(|rest| rest.split('<').next().unwrap().into()).collect()
    }

    fn version(&self) -> &str {
        self.headers["etag"].to_str().unwrap()
    }
}

/// A store without TLS, whose disk a test can make fail.
struct Rig {
    process: Option<ChildGuard>,
    address: SocketAddr,
    key: AwsCredential,
    http: Client,
    lab: Lab,
}

impl Rig {
    fn new() -> Rig {
        let mut lab = Lab::new(false);
        lab.preload("sick_disk");
        lab.environment.push(("SICK_DISK", lab.path("rule").display().to_string()));
        ironfield_server_api::install_crypto();
        let key = lab.keys.store_keys().remove(0);
        let mut rig = Rig {
            process: None,
            address: lab.ports.claim().unwrap(),
            key: AwsCredential { key_id: key.id, secret_key: key.secret, token: None },
            http: Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap(),
            lab,
        };
        rig.restart_after(":");
        rig
    }

    /// Kills the store, and starts it from a shell that has run `script`.
    fn restart_after(&mut self, script: &str) {
        self.process = None;
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"{script} && exec "$0" "$@""#), BINARY, "store"]);
        command.args(["--plaintext", "--keys=keys", "--data=disk", "--listen"]);
        command.arg(self.address.to_string());
        self.process = Some(self.lab.spawn(command, "store"));
        until("the store listens", || TcpStream::connect(self.address).ok());
    }

    fn signed(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> HttpRequest {
        let (method, path) = line.split_once(' ').unwrap();
        let mut request = HttpRequest::new(body.to_vec().into());
        *request.method_mut() = method.parse().unwrap();
        *request.uri_mut() = format!("http://{}/archive{path}", self.address).parse().unwrap();
        for (name, value) in headers {
            request
                .headers_mut()
                .insert(name.parse::<HeaderName>().unwrap(), value.parse().unwrap());
        }
        AwsAuthorizer::new(&self.key, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
        request
    }

    fn send(&self, request: &HttpRequest, body: &[u8]) -> Answer {
        let sent = self.http.request(request.method().clone(), request.uri().to_string());
        match sent.headers(request.headers().clone()).body(body.to_vec()).send() {
            Ok(it) => Answer {
                status: it.status().as_u16(),
                headers: it.headers().clone(),
                body: it.bytes().unwrap().into(),
            },
            Err(_) => Answer { status: 0, headers: HeaderMap::new(), body: vec![] },
        }
    }

    /// Sends only the head of a signed request.
    fn begin(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> TcpStream {
        let (request, mut socket) = (self.signed(line, headers, body), self.connect());
        let (method, target) = (request.method(), request.uri().path_and_query().unwrap());
        write!(socket, "{method} {target} HTTP/1.1\r\ncontent-length: {}\r\n", body.len()).unwrap();
        write!(socket, "host: {}\r\n", self.address).unwrap();
        for (name, value) in request.headers().iter().filter(|it| it.0 != "host") {
            write!(socket, "{name}: {}\r\n", value.to_str().unwrap()).unwrap();
        }
        socket.write_all(b"\r\n").unwrap();
        socket
    }

    fn connect(&self) -> TcpStream {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket
    }

    fn ask(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
        self.send(&self.signed(line, headers, body), body)
    }

    fn call(&self, line: &str) -> Answer {
        self.ask(line, &[], b"")
    }

    fn put(&self, key: &str, body: &[u8]) -> u16 {
        self.ask(&format!("PUT /{key}"), &[], body).status
    }

    fn get(&self, key: &str) -> Vec<u8> {
        let answer = self.call(&format!("GET /{key}"));
        assert_eq!(answer.status, 200, "{key}");
        answer.body
    }

    /// Uploads the parts. Returns the upload's path, and the body of the request that completes it.
    fn upload(&self, key: &str, parts: &[&[u8]]) -> (String, String) {
        let id = self.call(&format!("POST /{key}?uploads=")).all("UploadId").remove(0);
        let (path, mut list) = (format!("/{key}?uploadId={id}"), String::new());
        for (index, part) in parts.iter().enumerate() {
            let number = index + 1;
            let answer = self.ask(&format!("PUT {path}&partNumber={number}"), &[], part);
            let tag = answer.version();
            list += &format!("<Part><PartNumber>{number}</PartNumber><ETag>{tag}</ETag></Part>");
        }
        (path, format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>"))
    }

    fn complete(&self, (path, list): &(String, String)) -> u16 {
        self.ask(&format!("POST {path}"), &[IF_ABSENT], list.as_bytes()).status
    }

    /// Every key and folder of a listing, read two at a time.
    fn list(&self, query: &str) -> Vec<String> {
        let (mut found, mut token) = (Vec::new(), String::new());
        loop {
            let page = self.call(&format!("GET ?list-type=2&max-keys=2&{query}{token}"));
            let mut keys = [page.all("Key"), page.all("Prefix")].concat();
            assert!(page.status == 200 && keys.len() <= 2, "{query}");
            keys.sort();
            found.extend(keys);
            let Some(next) = page.all("NextContinuationToken").pop() else { return found };
            token = format!("&continuation-token={next}");
        }
    }

    fn drafts(&self) -> usize {
        disk::files(&self.lab.path("disk/.drafts")).len()
    }

    /// Makes each sync of a path with these words fail with `errno`, or hang if that is 0.
    fn spoil_syncs(&self, words: &str, errno: i32) {
        fs::write(self.lab.path("rule"), format!("sync {words} {errno}")).unwrap();
    }

    fn heal(&self) {
        fs::remove_file(self.lab.path("rule")).unwrap();
    }
}

#[test]
fn one_writer_wins_each_race_whether_it_writes_whole_or_in_parts() {
    let (rig, gate) = (&Rig::new(), &Barrier::new(8));
    for name in 0..60 {
        let key = &format!("race/{name}/object");
        let race = |write: &(dyn Fn(&[u8]) -> u16 + Sync), round: u8| {
            let statuses = scope(|scope| {
                let writers =
                    [0, 1, 2, 3, 4, 5, 6, 7].map(|it| scope.spawn(move || write(&[it, round])));
                writers.map(|writer| writer.join().unwrap())
            });
            assert_eq!(statuses.iter().filter(|&&it| it == 412).count(), 7, "{statuses:?}");
            assert_eq!(
                rig.get(key),
                [statuses.iter().position(|&it| it == 200).unwrap() as u8, round]
            );
        };
        let create = |body: &[u8]| {
            let upload = (body[0] % 2 == 1).then(|| rig.upload(key, &[&body[..1], &body[1..]]));
            gate.wait();
            match upload {
                Some(upload) => rig.complete(&upload),
                None => rig.ask(&format!("PUT /{key}"), &[IF_ABSENT], body).status,
            }
        };
        race(&create, 0);
        let first = rig.call(&format!("HEAD /{key}"));
        let replace = |body: &[u8]| {
            gate.wait();
            rig.ask(&format!("PUT /{key}"), &[("if-match", first.version())], body).status
        };
        race(&replace, 1);
    }
}

#[test]
fn listings_come_in_pages_in_the_order_of_the_keys_bytes() {
    let rig = Rig::new();
    let keys = ["a-b", "a.json", "a/1", "a/10/x", "a/2/x", "a/2/y", "a0", "b/c/d/e", "b/f", "é"];
    let encoded = |key: &str| key.replace('é', "%C3%A9");
    keys.iter().rev().for_each(|key| assert_eq!(rig.put(&encoded(key), b""), 200));
    fs::create_dir_all(rig.lab.path("disk/archive/a/empty/too")).unwrap();
    for prefix in ["", "a", "a/", "a/1", "a/2/", "b/c", "a0/", "none/"] {
        let under = Vec::from_iter(keys.into_iter().filter(|key| key.starts_with(prefix)));
        assert_eq!(rig.list(&format!("prefix={prefix}")), under);
        let fold = |key: &&'static str| {
            key[prefix.len()..].find('/').map_or(*key, |at| &key[..=prefix.len() + at])
        };
        let folded = Vec::from_iter(BTreeSet::from_iter(under.iter().map(fold)));
        assert_eq!(rig.list(&format!("prefix={prefix}&delimiter=/")), folded);
    }
    for after in ["a", "a/", "a/2/x", "b/c/"] {
        let later = Vec::from_iter(keys.into_iter().filter(|key| *key > after));
        assert_eq!(rig.list(&format!("start-after={after}")), later);
    }
    for key in ["b/c/d/e", "b/f", "b/f", "a"] {
        assert_eq!(rig.call(&format!("DELETE /{key}")).status, 204);
    }
    assert!(!rig.lab.path("disk/archive/b").exists());
    assert_eq!(rig.list("prefix=a").len(), 7);
    let rules = rig.call("GET ?lifecycle=");
    assert!(rules.status == 200 && rules.all("Rule").is_empty());
}

#[test]
fn a_listing_misses_nothing_while_objects_are_replaced_and_their_neighbours_deleted() {
    let rig = &Rig::new();
    let kept = ["f/0", "f/1", "f/2", "f/3"];
    kept.iter().for_each(|key| assert_eq!(rig.put(key, b""), 200));
    scope(|scope| {
        for (index, key) in kept.into_iter().enumerate() {
            scope.spawn(move || {
                for _ in 0..150 {
                    let passing = format!("g/h/{index}");
                    assert_eq!((rig.put(key, b""), rig.put(&passing, b"")), (200, 200));
                    assert_eq!(rig.call(&format!("DELETE /{passing}")).status, 204);
                }
            });
        }
        (0..300).for_each(|_| assert_eq!(rig.list("")[..4], kept));
    });
}

#[test]
fn an_upload_in_parts_can_be_read_in_ranges_or_else_listed_and_aborted() {
    let rig = Rig::new();
    let bytes = Vec::from_iter((0..6_000_000u32).map(|it| (it % 251) as u8));
    let whole = rig.upload("large", &[&bytes[..5 << 20], &bytes[5 << 20..]]);
    let left = ["left", "left", "other"].map(|key| rig.upload(key, &[b"x"]));
    assert_eq!(rig.call("GET /large").status, 404);
    assert_eq!(rig.complete(&(whole.0.clone(), left[0].1.clone())), 400, "another upload's part");
    assert_eq!(rig.complete(&whole), 200);
    assert!(rig.get("large") == bytes);
    let range = |range| rig.ask("GET /large", &[("range", range)], b"");
    assert!(range("bytes=5000000-5500000").body == bytes[5_000_000..=5_500_000]);
    assert_eq!((range("bytes=-3").status, &range("bytes=-3").body[..]), (206, &bytes[5_999_997..]));
    assert_eq!(range("bytes=6000000-").status, 416);

    let first = rig.call("GET ?uploads=&max-uploads=1");
    let [key, id] = ["NextKeyMarker", "NextUploadIdMarker"].map(|tag| first.all(tag).remove(0));
    let rest = rig.call(&format!("GET ?uploads=&key-marker={key}&upload-id-marker={id}"));
    assert_eq!([first.all("Key"), rest.all("Key")].concat(), ["left", "left", "other"]);
    for upload in &left {
        let abort = || rig.call(&format!("DELETE {}", upload.0)).status;
        assert_eq!((abort(), abort(), rig.complete(upload)), (204, 404, 404));
    }
    assert_eq!((rig.drafts(), rig.list("")), (0, vec!["large".into()]));
}

#[test]
fn a_request_that_is_unsigned_garbled_or_out_of_bounds_changes_nothing() {
    let mut rig = Rig::new();
    assert_eq!(rig.put("a/b", b"kept"), 200);
    let long = "x".repeat(256);
    for key in ["/etc", "a//b", "a/", "a%00", &long] {
        for method in ["PUT", "GET", "DELETE"] {
            assert_eq!(rig.call(&format!("{method} /{key}")).status, 400, "{method} {key}");
        }
        assert_eq!(rig.call(&format!("POST /{key}?uploads=")).status, 400, "{key}");
    }
    assert_eq!(rig.call("GET ?list-type=2&prefix=../../keys/").status, 400);
    assert_eq!(
        (rig.put("a", b""), rig.put("a/b/c", b""), rig.put("a/b/c/d", b"")),
        (400, 400, 400)
    );
    assert_eq!((rig.call("GET /a").status, rig.call("GET /a/b/c").status), (404, 404));
    assert_eq!(rig.call("PUT -other/a").status, 404, "there is no such bucket");
    assert_eq!(rig.ask("PUT /a/b", &[("x-amz-meta-colour", "red")], b"").status, 501);

    let mut request = rig.signed("PUT /a/b", &[], b"true");
    assert_eq!(rig.send(&request, b"evil").status, 400);
    request.headers_mut().clear();
    assert_eq!(rig.send(&request, b"true").status, 403);
    let key = std::mem::replace(&mut rig.key.secret_key, "guess".into());
    assert_eq!((rig.put("a/b", b""), rig.call("GET /a/b").status), (403, 403));
    rig.key.secret_key = key;
    assert_eq!((rig.get("a/b"), rig.list("").len(), rig.drafts()), (b"kept".into(), 1, 0));
}

#[test]
fn nobody_sees_an_object_before_its_syncs_and_other_writes_do_not_wait_for_them() {
    let rig = &Rig::new();
    assert_eq!((rig.put("slow/old", b""), rig.put("fast/old", b"")), (200, 200));
    rig.spoil_syncs("archive/slow", 0);
    scope(|scope| {
        let writer = scope.spawn(|| rig.put("slow/new", b"first"));
        until("it has its name", || rig.lab.path("disk/archive/slow/new").exists().then_some(()));
        let reader = scope.spawn(|| rig.get("slow/new"));
        let lister = scope.spawn(|| rig.list("prefix=slow/"));
        let rival = scope.spawn(|| rig.ask("PUT /slow/new", &[IF_ABSENT], b"second").status);
        // A few names share each lock, so any one of these may have to wait.
        let others = [1, 2, 3].map(|it| scope.spawn(move || rig.put(&format!("fast/{it}"), b"")));
        until("another write ends", || others.iter().any(|it| it.is_finished()).then_some(()));
        std::thread::sleep(Duration::from_millis(300));
        let ended =
            [writer.is_finished(), reader.is_finished(), lister.is_finished(), rival.is_finished()];
        rig.heal();
        assert_eq!(ended, [false; 4]);
        assert_eq!((writer.join().unwrap(), rival.join().unwrap()), (200, 412));
        assert_eq!((reader.join().unwrap(), lister.join().unwrap().len()), (b"first".into(), 2));
    });
}

#[test]
fn a_failing_disk_acknowledges_nothing_and_keeps_what_it_has() {
    let mut rig = Rig::new();
    assert_eq!(rig.put("a/kept", b"old"), 200);
    rig.spoil_syncs(".drafts", libc::ENOSPC);
    assert_eq!((rig.put("a/kept", b"new"), rig.put("a/new", b"new")), (500, 500));
    rig.heal();

    // No file may grow past 512 kB, which fails a write as a full disk does.
    rig.restart_after("trap '' XFSZ && ulimit -f 1000");
    assert_ne!(rig.put("a/kept", &[1; 600_000]), 200);
    let upload = rig.upload("a/new", &[&[1; 300_000], &[2; 300_000]]);
    assert_eq!(rig.complete(&upload), 500);
    assert_eq!((rig.get("a/kept"), rig.list("").len(), rig.drafts()), (b"old".into(), 1, 2));

    // The first write makes a folder, whose own name must be synced too.
    for (folder, key) in [("archive/a", "a/b/c"), ("archive/a/b", "a/b/d")] {
        rig.restart_after(":");
        rig.spoil_syncs(folder, libc::EIO);
        assert_eq!(rig.put(key, b""), 0);
        until("it stops", || (!rig.process.as_mut().unwrap().is_running()).then_some(()));
        assert_eq!(rig.lab.path("disk/archive").join(key).exists(), key == "a/b/d");
        rig.heal();
    }
}

#[test]
fn a_second_store_a_lost_client_or_a_kill_in_the_middle_of_a_write_loses_nothing() {
    let mut rig = Rig::new();
    assert_eq!(rig.put("kept", b"old"), 200);
    let begin_a_write = |rig: &Rig| {
        let (drafts, mut socket) = (rig.drafts(), rig.begin("PUT /kept", &[], &[1; 900_000]));
        socket.write_all(&[1; 600_000]).unwrap();
        until("it has a draft", || (rig.drafts() > drafts).then_some(socket.try_clone().unwrap()))
    };
    drop(begin_a_write(&rig));
    until("the draft is deleted", || (rig.drafts() == 0).then_some(()));

    let (_socket, upload) = (begin_a_write(&rig), rig.upload("parts", &[b"x"]));
    let mut second = Command::new(BINARY);
    second.args(["store", "--keys=keys", "--data=disk", "--listen"]).current_dir(rig.lab.path(""));
    let second = second.arg(rig.lab.ports.claim().unwrap().to_string()).output().unwrap();
    assert!(text(&second).contains("another store is using it") && !second.status.success());
    assert_eq!(rig.drafts(), 2);

    rig.restart_after(":");
    assert_eq!((rig.get("kept"), rig.complete(&upload), rig.drafts()), (b"old".into(), 404, 0));
}

#[test]
fn hosts_keep_their_store_through_the_rotation_of_its_keys() {
    let lab = Lab::new(true).with_cell(HASTY);
    for kind in ["ticket", "authority"] {
        for step in ["add", "use", "retire"] {
            lab.run_ok(1, &format!("keys rotate keys {kind} {step}"));
            lab.keys.reload().unwrap();
            until("the hosts have the keys", || {
                lab.run(1, "admin health").status.success().then_some(())
            });
        }
        // The hosts' connections were made with the old keys.
        lab.store.restart().unwrap();
        let id = lab.api(1).create_running(kind);
        end(&lab.api(1), id);
        follow(&lab.api(2), &mut String::new(), result_of(id));
    }
}

#[test]
fn the_store_and_its_clients_trust_only_their_own_clusters_keys() {
    let (lab, other) = (Lab::new(false), Lab::new(false));
    lab.store.restart().unwrap();
    let import_with = |keys: &Path| {
        fs::create_dir_all(lab.path("folder/hosts/0/1")).unwrap();
        fs::write(lab.path("folder/hosts/0/1/canary"), "").unwrap();
        let mut command = Command::new(BINARY);
        command.args(["archive", "import", "folder", "--archive", &lab.store.url(), "--keys"]);
        command.arg(keys).current_dir(lab.path("")).output().unwrap()
    };
    assert!(import_with(&lab.path("keys")).status.success());
    assert!(text(&import_with(&other.path("keys"))).contains("invalid peer certificate"));
    for file in ["authority.pem", "node.pem"] {
        fs::copy(lab.path("keys").join(file), other.path("keys").join(file)).unwrap();
    }
    assert!(text(&import_with(&other.path("keys"))).contains("InvalidAccessKeyId"));
}
