//! The archive on a bucket that is slow, in simulated time.

use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_archive::{Blob, Location, Name, Store};
use ironfield_server_net::Faults;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};

const STREAMS: u64 = 100;
const LISTING_TIME: Duration = Duration::from_millis(500);

/// Answers one request. A replay takes 100 s either way, a status never comes, and each stream has nothing new.
async fn answer(mut socket: TcpStream) -> std::io::Result<()> {
    let mut request = Vec::new();
    while !request.ends_with(b"\r\n\r\n") {
        request.push(socket.read_u8().await?);
    }
    let request = String::from_utf8(request).unwrap().replace("%2F", "/");
    if request.contains(".json") {
        std::future::pending::<()>().await;
    }
    if !request.starts_with("GET") {
        let length =
            request.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        socket.read_exact(&mut vec![0; length.unwrap_or(0)]).await?;
        let line = request.lines().next().unwrap();
        let (status, seconds, body) = match () {
            () if line.contains(".replay") => (200, 100, ""),
            () if line.contains("?uploads") => (200, 0, "<Result><UploadId>1</UploadId></Result>"),
            () if line.contains("partNumber") => (200, 0, ""),
            () => (412, 0, ""),
        };
        sleep(Duration::from_secs(seconds)).await;
        let head = format!("HTTP/1.1 {status} -\r\netag: 1\r\nconnection: close\r\n\r\n{body}");
        return socket.write_all(head.as_bytes()).await;
    }
    let (body, pause) = if request.contains(".replay") {
        let covered = [7; 68];
        ([&covered[..], blake3::hash(&covered).as_bytes()].concat(), Duration::from_secs(1))
    } else {
        sleep(LISTING_TIME).await;
        let is_of_streams =
            request.contains("prefix=feed/0/ ") || request.contains("prefix=feed/0/&");
        let stream = |n| format!("<CommonPrefixes><Prefix>feed/0/{n}/</Prefix></CommonPrefixes>");
        let streams: String = (1..=STREAMS).filter(|_| is_of_streams).map(stream).collect();
        (format!("<ListBucketResult>{streams}</ListBucketResult>").into(), Duration::ZERO)
    };
    let dated = "etag: 1\r\nlast-modified: Mon, 01 Jan 2024 00:00:00 GMT\r\nconnection: close";
    let head = format!("HTTP/1.1 200 OK\r\n{dated}\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(head.as_bytes()).await?;
    for piece in body.chunks(if pause.is_zero() { body.len() } else { 1 }) {
        socket.write_all(piece).await?;
        sleep(pause).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_download_succeeds_and_many_streams_are_listed_in_time() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (name, value) in [
        ("AWS_ENDPOINT", &*format!("http://{}", listener.local_addr().unwrap())),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_SKIP_SIGNATURE", "true"),
    ] {
        // SAFETY: this program has one test, which has started no thread yet.
        unsafe { std::env::set_var(name, value) };
    }
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer(listener.accept().await.unwrap().0));
        }
    });
    // An idle runtime leaps to its next timer. This one keeps the leaps short.
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(5)).await;
        }
    });
    // See `ironfield_transport_tls` for why it is ring.
    #[allow(deprecated)]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
    let (archive, scratch) = ("s3://bucket", std::env::temp_dir());
    let location = Location { archive, keys: None, cell: CellId(0), host: NodeId(1), scratch };
    let store = Store::open(location, Faults::none()).unwrap();

    let began = Instant::now();
    let listed = store.feeds_of(&[CellId(0)]).await.unwrap().streams.into_iter().collect();
    let listed = store.next_batches(listed, &BTreeMap::new(), 1).await.unwrap();
    let listed = listed.iter().filter(|(_, batches)| batches.is_some()).count() as u64;
    let (took, replay) = (began.elapsed(), store.get(Name::Replay(MatchId::default())).await);
    let is_downloaded = replay.is_ok_and(|replay| replay.found().is_some());
    assert_eq!((listed, took < Duration::from_secs(30), is_downloaded), (STREAMS, true, true));

    // Together these go at 0.3 Mbit/s. A small one that takes as long has stalled.
    let upload = async |len| {
        let covered = vec![8; len];
        let file = [&covered[..], blake3::hash(&covered).as_bytes()].concat();
        store.put(Name::Replay(MatchId::default()), Blob::Memory(file.into())).await
    };
    futures_util::future::try_join_all([1_000_000; 4].map(&upload)).await.unwrap();
    assert!(upload(1000).await.is_err());

    // A caller allows 30 s, of which the search for a leader may take 8. The bucket's client limits its
    // retries by the real clock, so here it makes all three attempts, and not one.
    let began = Instant::now();
    assert!(store.get(Name::Status(MatchId::default())).await.is_err());
    assert!(began.elapsed() / 3 < Duration::from_secs(22), "silence is noticed too late");
}
