//! The fields of etcd's messages that we use, under their numbers in its `rpc.proto` and `kv.proto`.

use prost::Message;

#[derive(Clone, Message)]
pub struct Credentials {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(string, tag = 2)]
    pub password: String,
}

#[derive(Message)]
pub struct Authenticated {
    #[prost(string, tag = 2)]
    pub token: String,
}

/// A request to read keys, or with only the first two fields to delete them.
#[derive(Clone, Message)]
pub struct Range {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
    #[prost(bool, tag = 8)]
    pub keys_only: bool,
    #[prost(uint64, tag = 10)]
    pub min_mod_revision: u64,
}

#[derive(Message)]
pub struct Found {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(message, repeated, tag = 2)]
    pub kvs: Vec<Pair>,
}

#[derive(Message)]
pub struct Header {
    #[prost(uint64, tag = 3)]
    pub revision: u64,
}

#[derive(Message)]
pub struct Pair {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    #[prost(uint64, tag = 3)]
    pub mod_revision: u64,
    /// It is 0 for a key that was deleted.
    #[prost(uint64, tag = 4)]
    pub version: u64,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Message)]
pub struct Put {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes, tag = 2)]
    pub value: Vec<u8>,
}

/// A transaction that makes all its writes if all its conditions hold.
#[derive(Message)]
pub struct Txn {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<Operation>,
}

/// The `target` that compares the revision at which a key was last written.
pub const MOD_REVISION: u32 = 2;

#[derive(Message)]
pub struct Compare {
    #[prost(uint32, tag = 2)]
    pub target: u32,
    #[prost(string, tag = 3)]
    pub key: String,
    #[prost(uint64, required, tag = 6)]
    pub mod_revision: u64,
}

/// It has one of the two.
#[derive(Message)]
pub struct Operation {
    #[prost(message, optional, tag = 2)]
    pub put: Option<Put>,
    #[prost(message, optional, tag = 4)]
    pub nested: Option<Txn>,
}

#[derive(Message)]
pub struct Transacted {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
}

#[derive(Message)]
pub struct WatchRequest {
    #[prost(message, required, tag = 1)]
    pub create: CreateWatch,
}

#[derive(Message)]
pub struct CreateWatch {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
    #[prost(uint64, tag = 3)]
    pub start_revision: u64,
    #[prost(bool, tag = 4)]
    pub progress_notify: bool,
}

#[derive(Message)]
pub struct Watched {
    #[prost(bool, tag = 4)]
    pub canceled: bool,
    #[prost(string, tag = 6)]
    pub cancel_reason: String,
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<Event>,
}

#[derive(Message)]
pub struct Event {
    #[prost(message, required, tag = 2)]
    pub kv: Pair,
}
