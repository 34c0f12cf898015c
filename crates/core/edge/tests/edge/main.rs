//! The edge's behaviour, told as short stories against scripted hosts.

mod admission;
mod failover;
mod fan_out;
mod garbage;
mod hold;
mod inputs;
mod lines;
mod load;
mod overload;
mod parts;
mod revocation;
mod rig;
mod seats;
mod second_path;
mod slow_readers;
mod spectators;
mod standby;
mod streams;
mod version_2;
mod version_3;
mod waits;
mod withdrawals;
