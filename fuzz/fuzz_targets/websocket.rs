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
    let (mut socket, mut carried, mut answers) =
        (websocket::WebSocket::new(), Vec::new(), Vec::new());
    let mut received = 0;
    for bytes in [&request].into_iter().chain(&reads) {
        received += bytes.len();
        if socket.unwrap(bytes, &mut carried, &mut answers).is_err() {
            break;
        }
    }
    assert!(carried.len() <= received && answers.len() <= received + 256);
});
