//! A match's rules as short stories, told through the public interface.

mod divergence;
mod inputs;
mod life;
mod recorded;
mod snapshots;
mod table;
