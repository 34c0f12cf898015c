//! How the process's file descriptors are shared out.
//!
//! Each listener stays within its share, so that no flood of connections can leave a host unable to
//! open the next file of its log.

use std::sync::LazyLock;

/// The most descriptors that each kind of connection may hold.
#[derive(Clone, Copy, Debug)]
pub struct Descriptors {
    /// Connections to the HTTP API.
    pub api: usize,
    /// Connections to the peer port that have not finished their handshake.
    pub unauthenticated_peers: usize,
    /// Sockets of players and spectators.
    pub clients: usize,
}

impl Descriptors {
    /// Returns this process's shares. The first call raises its limit on descriptors as far as it
    /// may go.
    pub fn shares() -> Descriptors {
        static SHARES: LazyLock<Descriptors> = LazyLock::new(|| {
            let limit = rlimit::increase_nofile_limit(u64::MAX).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot raise the limit on descriptors; assuming 1,024");
                1024
            });
            Descriptors::out_of(usize::try_from(limit).unwrap_or(usize::MAX))
        });
        *SHARES
    }

    /// Divides `limit`. A limit of 20,000 gives 625 to the API, 156 to peers and 18,707 to clients.
    fn out_of(limit: usize) -> Descriptors {
        let api = (limit / 32).clamp(32, 2048);
        let unauthenticated_peers = (limit / 128).clamp(24, 512);
        // These are kept for files, peer connections, pollers, and requests to other servers.
        let own = (limit / 4).min(512);
        let clients = limit.saturating_sub(api + unauthenticated_peers + own);
        Descriptors { api, unauthenticated_peers, clients }
    }
}
