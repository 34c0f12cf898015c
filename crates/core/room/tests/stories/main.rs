//! A match's rules as short stories, told through the public interface.

mod divergence;
mod inputs;
mod lifecycle;
mod recorded;
mod snapshots;
mod table;
