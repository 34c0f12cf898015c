//! A session against scripted edges, in simulated time.

mod aborts;
mod copies;
mod failover;
mod inputs;
mod long_path;
mod prediction;
mod random;
mod renewal;
mod resync;
mod rig;
mod seats;
mod sizes;
mod smoothness;
mod snapshots;
mod standby;
mod turns;
mod viewer;
