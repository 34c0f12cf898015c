//! WebTransport, with a client that is no browser. `web/test/webtransport.test.ts` has Chromium play matches.

use crate::{Site, site};
use ironfield_protocol::client::{ClientMessage, ServerMessage, VERSION};
use ironfield_protocol::copies::Header;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{Seat, frame};
use std::net::TcpStream;
use std::time::Duration;
use tokio::time::timeout;
use tungstenite::Message;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Connection, Endpoint};

const PATIENCE: Duration = Duration::from_secs(30);

/// A standby's WebSocket, which is sent nothing but the answers to its pings.
struct Tab {
    socket: tungstenite::WebSocket<TcpStream>,
    written: u64,
}

#[derive(Clone, serde::Deserialize)]
struct Offer {
    url: String,
    sha256: String,
}

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, message);
    bytes
}

fn site_with_webtransport() -> Site {
    site(|config| config.listen.webtransport = config.listen.websocket)
}

impl Tab {
    fn open(site: &Site, query: &str, ticket: &str) -> Tab {
        let tcp = TcpStream::connect(site.edge.addresses().websocket.unwrap()).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        let socket = tungstenite::client(format!("ws://localhost/{query}"), tcp).unwrap().0;
        let mut tab = Tab { socket, written: 0 };
        tab.say(&ClientMessage::Standby { version: VERSION, ticket });
        tab
    }

    fn with_offer(site: &Site, seat: u8) -> (Tab, Offer) {
        let ticket = site.ticket(site.host.match_id(), Grant::Seat(Seat(seat)));
        let mut tab = Tab::open(site, "?webtransport=1", &ticket);
        let offer = tab.offers().pop().expect("no offer came");
        (tab, offer)
    }

    fn say(&mut self, message: &ClientMessage) {
        self.written += framed(message).len() as u64;
        self.socket.send(framed(message).into()).ok();
    }

    /// Pings, and returns the messages up to the answer or the close.
    fn ping(&mut self, token: u32) -> Vec<Message> {
        self.say(&ClientMessage::Ping { token });
        let mut messages = Vec::new();
        while let Ok(message) = self.socket.read() {
            messages.push(message.clone());
            if message.into_data().ends_with(&framed(&ServerMessage::Pong { token })) {
                break;
            }
        }
        messages
    }

    fn offers(&mut self) -> Vec<Offer> {
        let texts = [self.ping(1), self.ping(2)].concat().into_iter().filter(Message::is_text);
        texts.map(|text| serde_json::from_slice(&text.into_data()).unwrap()).collect()
    }

    /// Pings in a datagram alone, and waits for the answer in one.
    async fn ping_by_copy(&self, session: &Connection, token: u32) {
        let header = Header { number: 1, has_seen_loss: false, offset: self.written };
        session.send_datagram(header.with(&framed(&ClientMessage::Ping { token }))).unwrap();
        let answer = timeout(PATIENCE, session.receive_datagram()).await.unwrap().unwrap();
        assert!(answer.ends_with(&framed(&ServerMessage::Pong { token })));
    }
}

impl Offer {
    async fn take_up(self) -> Option<Connection> {
        let hash = Sha256Digest::new(hex::FromHex::from_hex(&self.sha256).unwrap());
        let config = ClientConfig::builder().with_bind_address(([127, 0, 0, 1], 0).into());
        let endpoint = Endpoint::client(config.with_server_certificate_hashes([hash]).build());
        timeout(PATIENCE, endpoint.unwrap().connect(self.url)).await.unwrap().ok()
    }
}

async fn assert_is_closed_by_the_edge(session: &Connection) {
    let why = timeout(PATIENCE, session.closed()).await.unwrap();
    assert!(matches!(why, wtransport::error::ConnectionError::ApplicationClosed(_)), "{why}");
}

#[test]
fn only_a_client_that_asks_and_has_a_ticket_gets_an_offer() {
    let offers = |site: &Site, query| {
        let ticket = site.ticket(site.host.match_id(), Grant::Seat(Seat(0)));
        Tab::open(site, query, &ticket).offers().len()
    };
    let (with, without) = (site_with_webtransport(), site(|_| {}));
    assert_eq!(offers(&with, "edge?region=eu&webtransport=1"), 1);
    assert_eq!([offers(&with, ""), offers(&without, "?webtransport=1")], [0, 0]);
    assert!(Tab::open(&with, "?webtransport=1", "no ticket").offers().is_empty());
}

#[tokio::test]
async fn a_message_that_comes_both_ways_counts_once_and_the_session_ends_with_its_websocket() {
    let site = site_with_webtransport();
    let (mut tab, offer) = Tab::with_offer(&site, 0);
    let session = offer.take_up().await.unwrap();
    tab.ping_by_copy(&session, 7).await;
    tab.say(&ClientMessage::Ping { token: 7 });
    let answers = Vec::from_iter(tab.ping(8).into_iter().flat_map(Message::into_data));
    assert_eq!(answers, [7, 8].map(|token| framed(&ServerMessage::Pong { token })).concat());
    drop(tab);
    assert_is_closed_by_the_edge(&session).await;
}

#[tokio::test]
async fn of_a_crowd_with_one_token_or_a_wrong_one_only_one_gets_a_session() {
    let site = site_with_webtransport();
    // An edge that has no offer open would ignore the callers, and not refuse them.
    let [(tab, offer), _open] = [0, 1].map(|seat| Tab::with_offer(&site, seat));
    let url = format!("{}/{:032}", offer.url.rsplit_once('/').unwrap().0, 0);
    assert!(Offer { url, ..offer.clone() }.take_up().await.is_none());
    let crowd = tokio::task::JoinSet::from_iter((0..50).map(|_| offer.clone().take_up()));
    let sessions = Vec::from_iter(crowd.join_all().await.into_iter().flatten());
    assert_eq!(sessions.len(), 1);
    tab.ping_by_copy(&sessions[0], 7).await;
}

#[tokio::test]
async fn a_session_that_sends_junk_or_too_much_is_closed_and_its_websocket_is_not() {
    let site = site_with_webtransport();
    let stale = Header { number: u32::MAX, has_seen_loss: true, offset: u64::MAX }.with(&[1]);
    for (seat, datagram) in [(0, vec![0xff; 9]), (1, stale)] {
        let (mut tab, offer) = Tab::with_offer(&site, seat);
        let session = offer.take_up().await.unwrap();
        let flood = async {
            while (0..20).all(|_| session.send_datagram(&datagram).is_ok()) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(PATIENCE, flood).await.unwrap();
        assert_is_closed_by_the_edge(&session).await;
        let answer = tab.ping(7).pop().unwrap().into_data();
        assert_eq!(answer, framed(&ServerMessage::Pong { token: 7 }));
    }
}
