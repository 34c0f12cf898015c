//! One open session, on a QUIC thread. It turns the edge's writes into datagrams, and passes the browser's on.

use crate::http3::{DATAGRAM_PREFIX, Session};
use crate::offers::{Arrival, Offer};
use ironfield_protocol::Time;
use ironfield_protocol::copies::{Copier, DATAGRAMS_PER_S_MAX, Header};
use ironfield_server_net::{clock, datagram_wire_bytes};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A write that has waited this long for its thread is not copied. So a thread that falls behind catches up.
const WRITE_AGE_MAX: Duration = Duration::from_millis(100);

/// What one thread's sessions have used.
#[derive(Default)]
pub struct Usage {
    /// The bytes sent, with IP headers, since the edge last took them.
    pub wire_bytes: AtomicU64,
    /// The packets sent since the thread last worked out `processor_us`.
    pub packets: AtomicU64,
    pub processor_us: AtomicU64,
}

/// Returns when either end has closed the session.
pub async fn serve(mut session: Session, offer: Offer, usage: &Usage) -> Option<()> {
    let connection = session.connection.clone();
    let mut closed = std::pin::pin!(session.closed());
    let Offer { token, owner, mut writes, arrivals, .. } = offer;
    let (mut copier, mut retransmissions) = (Copier::default(), 0);
    let mut before = quinn::ConnectionStats::default();
    let (mut second_ends, mut datagrams_left) = (Time::ZERO, 0);
    let header_bytes = datagram_wire_bytes(connection.remote_address(), 0);
    let send =
        |copy: Vec<u8>| _ = connection.send_datagram([DATAGRAM_PREFIX, &copy].concat().into());
    loop {
        let duplicate_at = copier.duplicate_at();
        let duplicate_is_due = async {
            tokio::time::sleep(clock::until(duplicate_at?)).await;
            Some(())
        };
        tokio::select! {
            write = writes.recv() => {
                let (write, now) = (write?, clock::now());
                let stats = connection.stats();
                if stats.path.lost_packets > before.path.lost_packets || write.retransmissions != retransmissions {
                    copier.note_loss(now);
                }
                let packets = stats.udp_tx.datagrams - before.udp_tx.datagrams;
                let bytes = stats.udp_tx.bytes - before.udp_tx.bytes + packets * header_bytes;
                usage.packets.fetch_add(packets, Relaxed);
                usage.wire_bytes.fetch_add(bytes, Relaxed);
                (before, retransmissions) = (stats, write.retransmissions);
                if now - write.at < WRITE_AGE_MAX {
                    copier.write(now, write.offset, &write.bytes, send);
                }
            }
            () = &mut closed => return None,
            Some(()) = duplicate_is_due => copier.duplicate(clock::now(), send),
            datagram = connection.read_datagram() => {
                let (datagram, now) = (datagram.ok()?, clock::now());
                if now >= second_ends {
                    second_ends = now + Duration::from_secs(1);
                    datagrams_left = DATAGRAMS_PER_S_MAX;
                }
                datagrams_left = datagrams_left.checked_sub(1)?;
                let (header, data) = Header::parse(datagram.strip_prefix(DATAGRAM_PREFIX)?)?;
                copier.note_arrival(now, header);
                let arrival = Arrival { owner, token, offset: header.offset, data: data.to_vec() };
                arrivals.try_send(arrival).ok();
            }
        }
    }
}
