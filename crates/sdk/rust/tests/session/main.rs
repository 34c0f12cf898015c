//! A session against scripted edges, in simulated time.

mod failover;
mod inputs;
mod rig;
mod seats;
mod snapshots;
mod standby;
mod turns;
