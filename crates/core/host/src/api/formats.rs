//! Refuses the calls that the cell's format has no place for yet.

use crate::api::call::Refusal;
use crate::context::Context;
use ironfield_protocol::format::Format;
use serde::Serialize;
use std::fmt::Display;

impl Context {
    /// Refuses `what` a caller asks for, unless the cell uses the `needed` format.
    pub fn require_format(&self, needed: Format, what: impl Display) -> Result<(), Refusal> {
        if needed <= self.formats.in_use {
            Ok(())
        } else if needed <= self.formats.within_reach(&self.cell) {
            // A new cell, or one whose last old node has just gone, is about to use it.
            Err(Refusal::Unavailable)
        } else {
            Err(Refusal::NoEffect(format!(
                "{what} until every node of the cell is upgraded and it uses format {needed}"
            )))
        }
    }

    /// Refuses a caller's `value` if it uses anything of a later format than the cell's, as its type's markers say.
    /// Whatever a call puts into a log passes here first, since the encoding of an entry would abort.
    pub fn require_format_of(&self, value: &impl Serialize) -> Result<(), Refusal> {
        let mut formats = (self.formats.in_use.0..=Format::NEWEST.0).map(Format);
        let needed = formats.find(|it| it.try_tagged(value).is_ok());
        self.require_format(needed.unwrap_or(Format::REHEARSAL), "that cannot be done")
    }
}
