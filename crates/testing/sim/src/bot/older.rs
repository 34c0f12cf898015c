//! Makes a bot a client of version 2, by rewriting what its SDK sends. The edges then send it whole turns,
//! beside the lean ones of the same match.

use ironfield_client::ConnId;
use ironfield_protocol::client::{Aside, ClientMessage, VERSION_2};
use ironfield_protocol::frame;
use ironfield_protocol::lean::ActionReader;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct OlderSdk {
    readers: BTreeMap<ConnId, ActionReader>,
}

impl OlderSdk {
    /// Returns what to send in place of `frames`.
    pub fn rewrite(&mut self, conn: ConnId, is_player: bool, mut frames: &[u8]) -> Vec<u8> {
        let (mut out, mut has_hello) = (Vec::new(), false);
        while let Ok(Some(body)) = frame::take(&mut frames, usize::MAX) {
            let message =
                self.readers.get_mut(&conn).unwrap_or(&mut ActionReader::default()).read(body);
            let mut message = message.expect("an SDK's frames are well formed");
            if let ClientMessage::Hello { version, .. }
            | ClientMessage::Standby { version, .. }
            | ClientMessage::Return { version, .. } = &mut message
            {
                *version = VERSION_2;
            }
            if let ClientMessage::Hello { .. } = message {
                has_hello = true;
                self.readers.insert(conn, ActionReader::default());
            }
            frame::put(&mut out, &message);
        }
        if has_hello {
            frame::put(&mut out, &ClientMessage::WantAdvice);
        }
        if has_hello && is_player {
            frame::put(&mut out, &ClientMessage::WantReceipts);
            frame::put(&mut out, &ClientMessage::WantDeparture);
            Aside::WantPings.put(&mut out);
        }
        // A garbling bot's bytes are no frame.
        out.extend_from_slice(frames);
        out
    }
}
