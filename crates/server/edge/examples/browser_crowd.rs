//! Loads the WebTransport of `--plaintext` hosts on this machine, more heavily than real browsers could.
//!
//!     browser_crowd SECONDS < passes     plays each pass, of which there is one to a line, and checks every copy
//!     browser_crowd SECONDS PORT         makes handshakes from 200 loopback addresses, as fast as they are answered

use ironfield_protocol::client::{Action, ClientMessage, Start, VERSION};
use ironfield_protocol::{Pass, frame};
use ironfield_transport_udp::copies::Header;
use std::error::Error;
use std::net::TcpStream;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout_at};
use wtransport::endpoint::endpoint_side::Client;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Endpoint};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const INPUT_EVERY: Duration = Duration::from_millis(400);

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let until = Instant::now() + Duration::from_secs(args.next().ok_or("give seconds")?.parse()?);
    if let Some(port) = args.next().map(|port| port.parse()).transpose()? {
        let callers = JoinSet::from_iter((1..=200).map(|last| call(last, port, until)));
        let answered = callers.join_all().await.into_iter().sum::<Result<u32>>()?;
        println!("handshakes={answered}");
        return Ok(());
    }
    let mut players = JoinSet::new();
    for line in std::io::stdin().lines() {
        players.spawn(play(serde_json::from_str(&line?)?, until));
        sleep(Duration::from_millis(1)).await;
    }
    let outcomes = players.join_all().await;
    let failures = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()));
    let mut gaps = Vec::from_iter(outcomes.iter().flatten().flatten());
    gaps.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|it| gaps.get(gaps.len() * it / 1000));
    println!("failed={} {:?}", failures.len(), failures.first());
    println!("copies={} gap_p50={p50:?} p99={p99:?} p99.9={p999:?}", gaps.len());
    Ok(())
}

fn endpoint(last_octet: u8, hash: [u8; 32]) -> Result<Endpoint<Client>> {
    let config = ClientConfig::builder().with_bind_address(([127, 0, 1, last_octet], 0).into());
    Ok(Endpoint::client(config.with_server_certificate_hashes([Sha256Digest::new(hash)]).build())?)
}

async fn call(last_octet: u8, port: u16, until: Instant) -> Result<u32> {
    let (endpoint, url) = (endpoint(last_octet, [0; 32])?, format!("https://127.0.0.1:{port}"));
    let mut answered = 0;
    while Instant::now() < until && timeout_at(until.into(), endpoint.connect(&url)).await.is_ok() {
        answered += 1;
    }
    Ok(answered)
}

/// Returns the gaps between the copies that it got.
async fn play(pass: Pass, until: Instant) -> Result<Vec<Duration>> {
    let url = pass.edges[0].websocket.as_ref().ok_or("the edge has no WebSocket")?;
    let (mut written, mut stream) = (Vec::new(), Vec::new());
    let (ticket, start) = (&pass.ticket, Start::Turn(0));
    frame::put(&mut written, &ClientMessage::Hello { version: VERSION, ticket, start });
    let (mut socket, offer) = tokio::task::block_in_place(|| -> Result<_> {
        let tcp = TcpStream::connect(url.trim_start_matches("ws://"))?;
        let mut socket = tungstenite::client(format!("{url}/?webtransport=1"), tcp)?.0;
        socket.send(written.clone().into())?;
        loop {
            match socket.read()? {
                tungstenite::Message::Text(offer) => return Ok((socket, offer)),
                other => stream.extend(other.into_data()),
            }
        }
    })?;
    socket.get_ref().set_nonblocking(true)?;
    let offer: serde_json::Value = serde_json::from_str(&offer)?;
    let [url, hash] = ["url", "sha256"].map(|key| offer[key].as_str().unwrap_or_default());
    let endpoint = endpoint(fastrand::u8(1..), hex::FromHex::from_hex(hash)?)?;
    let session = endpoint.connect(url).await?;
    let (mut copies, mut inputs, mut seq) = (Vec::new(), interval(INPUT_EVERY), 0);
    while Instant::now() < until {
        tokio::select! {
            copy = session.receive_datagram() => copies.push((Instant::now(), copy?.to_vec())),
            _ = inputs.tick() => {
                let input = Action::Input { seq, payload: &[0; 8] };
                let (offset, action) = (written.len(), if seq == 0 { Action::Ready } else { input });
                frame::put(&mut written, &ClientMessage::Act(action));
                seq += 1;
                let header = Header { number: seq, duplicates: false, offset: offset as u64 };
                session.send_datagram(header.with(&written[offset..]))?;
                socket.send(written[offset..].to_vec().into())?;
                while let Ok(message) = socket.read() {
                    stream.extend(message.into_data());
                }
            }
        }
    }
    for (_, copy) in &copies {
        let (header, data) = Header::parse(copy).ok_or("a copy is malformed")?;
        let original = stream.iter().skip(header.offset as usize);
        if original.zip(data).any(|(one, other)| one != other) {
            return Err("a copy differs from the WebSocket's bytes".into());
        }
    }
    Ok(copies.windows(2).map(|pair| pair[1].0 - pair[0].0).collect())
}
