//! The edge's WebSocket filter, before and after the upgrade.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/server/edge/src/websocket.rs"]
mod websocket;

use ironfield_fuzz::Edit;

const REQUEST: &str = "GET / HTTP/1.1\r\nHost: edge\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, Vec<Vec<u8>>)| {
    let (edits, reads) = input;
    let mut request = REQUEST.as_bytes().to_vec();
    edits.iter().for_each(|edit| edit.apply(&mut request));
    let (mut socket, mut answers, mut received) = (websocket::WebSocket::new(), Vec::new(), 0);
    for mut bytes in [request].into_iter().chain(reads).filter(|bytes| !bytes.is_empty()) {
        received += bytes.len();
        let (carried, outcome) = socket.unwrap(&mut bytes, &mut answers);
        assert!(carried <= bytes.len());
        if outcome.is_err() {
            break;
        }
    }
    assert!(answers.len() <= received + 256);
});
