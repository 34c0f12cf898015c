//! A session against scripted edges, in simulated time.

mod failover;
mod long_path;
mod resync;
mod rig;
mod smoothness;
mod snapshots;
mod standby;
mod turns;
mod viewer;
