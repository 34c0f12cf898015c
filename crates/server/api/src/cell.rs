//! What a cell knows of itself: its health, its capacity and its metrics.

pub mod admission;
pub mod cell_records;
pub mod cluster;
pub mod gateways;
mod gossip;
pub mod health;
pub mod telemetry;
