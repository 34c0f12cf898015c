//! Gives a volume that goes away under a running host the time to come back.
//!
//! Marking the empty mount point would make the volume an earlier copy, and two of those need an operator.

use crate::folder::Volume;
use std::time::{Duration, Instant};

/// As long as a silent host is given.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Absence {
    /// Where this process last found its folder marked.
    home: Option<Volume>,
    since: Option<Instant>,
}

impl Absence {
    /// Returns whether the volume has come back.
    pub fn note(&mut self, volume: Volume, is_marked: bool) -> bool {
        let is_back = self.since.is_some() && self.home.as_ref() == Some(&volume);
        if is_marked {
            self.home = Some(volume.clone());
        }
        let is_away = self.home.as_ref().is_some_and(|home| *home != volume);
        self.since = is_away.then(|| self.since.unwrap_or_else(Instant::now));
        is_back
    }

    pub fn is_recent(&self) -> bool {
        self.since.is_some_and(|since| since.elapsed() < PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_volume_is_waited_for_and_not_for_ever() {
        let (mut absence, volume) = (Absence::default(), |device| (device, "/archive".into()));
        absence.note(volume(1), true);
        absence.note(volume(1), false);
        assert!(!absence.is_recent(), "the folder was emptied");
        absence.note(volume(2), false);
        assert!(absence.is_recent());
        absence.since = absence.since.and_then(|since| since.checked_sub(PATIENCE));
        assert!(!absence.is_recent());
        assert_eq!([(); 2].map(|()| absence.note(volume(1), true)), [true, false]);
    }
}
