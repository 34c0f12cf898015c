//! The control plane: the HTTP API for matchmakers and operators, and the RPCs between nodes.
//!
//! It all runs on one Tokio thread, at a lower priority than the threads that carry turns. Any node
//! answers any request. A request about another cell is forwarded to a host of that cell (see
//! `rpc`), and a request about a match is forwarded to the match's leader (see `leader`).

mod admin;
mod admission;
mod announcements;
mod archive;
mod audit;
mod client;
mod clocks;
mod cluster;
mod create;
mod decommission;
mod divergences;
mod drain;
mod edge_list;
mod envelope;
mod error;
mod gateways;
mod health;
mod hosts;
mod http;
mod leader;
mod limits;
mod matches;
mod members;
mod node;
mod officials;
mod origin;
mod overflow;
mod passes;
mod recorded;
mod removal;
mod replays;
mod resolver;
mod results;
mod retirement;
mod roll_call;
mod rpc;
mod saves;
mod search;
mod seed;
mod start;
pub mod telemetry;
mod timeline;
mod transfer;

pub use audit::{AUDIT_TARGET, AuditWriter};
pub use client::{Client, ClientError, install_crypto};
pub use error::Error;
pub use http::{console, forbidden};
pub use ironfield_core_control::health::{Problem, ProblemName};
pub use node::Node;
pub use resolver::Resolver;
pub use start::{Config, HostConfig, start};
