//! A match's rules as short stories, told through the public interface.

mod continuations;
mod divergence;
mod endings;
mod forks;
mod inputs;
mod late_outcomes;
mod lifecycle;
mod lineages;
mod logins;
mod officials;
mod postmortems;
mod recorded;
mod results;
mod rulings;
mod saves;
mod seating;
mod senders;
mod sizes;
mod snapshots;
mod table;
mod timers;
mod uploads;
