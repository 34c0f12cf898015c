//! The promises that only an experiment can show, on real processes, sockets and disks.
//!
//! Each test plays matches through a fault and then calls `Match::finish`, which holds
//! everything that any client was sent against the replay. None asserts a speed: a wait fails only
//! after half a minute, and a silence is watched for longer than a failover takes.

mod damage;
mod disks;
mod failover;
mod harness;
mod hold;
mod limits;
mod long_match;
mod membership;
mod placement;
mod restarts;
mod sealing;
mod seats;
mod stale;
