//! What the control plane needs of the network and of its node's edge. The simulation of the API has its own of each.

use axum::http::Request;
use futures_util::future::BoxFuture;
use ironfield_protocol::{CellId, EdgeAddress};
use ironfield_server_edge::{Handle, Stats};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// Carries calls to other nodes.
pub trait Network: Send + Sync {
    /// A request that fails may still arrive, at any later time.
    fn send(
        &self,
        request: Request<reqwest::Body>,
        connect_timeout: Duration,
        timeout: Duration,
    ) -> BoxFuture<'_, anyhow::Result<reqwest::Response>>;
}

macro_rules! local_edge {
    ($(fn $name:ident(&self $(, $argument:ident: $kind:ty)*) -> $answer:ty;)*) => {
        /// The edge threads of this process.
        pub trait LocalEdge: Send + Sync {
            $(
                #[doc = concat!("As [`Handle::", stringify!($name), "`].")]
                fn $name(&self $(, $argument: $kind)*) -> $answer;
            )*
        }

        impl LocalEdge for Handle {
            $(
                fn $name(&self $(, $argument: $kind)*) -> $answer {
                    Handle::$name(self $(, $argument)*)
                }
            )*
        }
    };
}

local_edge! {
    fn local_address(&self) -> SocketAddr;
    fn client_limits(&self) -> (usize, usize);
    fn has_raw_sender(&self) -> bool;
    fn threads(&self) -> usize;
    fn stats(&self) -> Stats;
    fn is_ready(&self) -> bool;
    fn foreign_cells(&self) -> BTreeSet<CellId>;
    fn drain(&self, edges: Vec<EdgeAddress>, grace: Duration) -> ();
}
