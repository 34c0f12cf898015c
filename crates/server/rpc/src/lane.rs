//! Says which of the API's two threads a task runs on.

/// Which of the API's two threads serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Main,
    Background,
}

tokio::task_local! {
    pub(crate) static LANE: Lane;
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Main, Lane::Background];

    /// The lane of the calling task.
    pub fn current() -> Lane {
        LANE.try_get().unwrap_or(Lane::Main)
    }
}
