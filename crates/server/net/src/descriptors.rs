//! Who may hold how many of the process's file descriptors.
//!
//! Each listener stays within its share, so that no crowd of callers, on whatever ports, can leave
//! a host unable to open the next file of its log.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug)]
pub struct Descriptors {
    /// Connections to the HTTP API.
    pub api: usize,
    /// Callers on the peer connection port that have not yet said who they are.
    pub unauthenticated_peers: usize,
    /// Sockets of players and spectators.
    pub clients: usize,
}

impl Descriptors {
    /// The first call raises the process's limit as far as it may go.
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

    /// A limit of 20,000 gives 625, 156 and 18,707.
    fn out_of(limit: usize) -> Descriptors {
        let api = (limit / 32).clamp(32, 2048);
        let unauthenticated_peers = (limit / 128).clamp(24, 512);
        // For files, peer connections, pollers, and requests to other servers.
        let own = (limit / 4).min(512);
        let clients = limit.saturating_sub(api + unauthenticated_peers + own);
        Descriptors { api, unauthenticated_peers, clients }
    }
}
