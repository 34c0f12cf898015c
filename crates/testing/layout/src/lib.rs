//! Golden layouts: a test that fails when a type that servers store or send changes by accident.
//!
//! For each format, `formats/N/` has a file for each crate. It lists every field and variant that
//! the crate's types have in that format, and then golden bytes that between them use every
//! variant. Both are derived from the types, so there are no samples to keep complete by hand.
//! `scripts/record-formats` writes the files, and `docs/internals/formats.md` says when that is allowed.

#![forbid(unsafe_code)]

mod tracer;

use ironfield_protocol::format::Format;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

const GOLDEN_BYTES: &str = "\n# Golden bytes\n";

/// The folder with what is recorded of `format`.
pub fn folder(format: Format) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../formats/{format}"))
}

/// Whether `scripts/record-formats` is running the tests.
pub fn is_recording() -> bool {
    std::env::var_os("IRONFIELD_RECORD_FORMATS").is_some()
}

/// Whether some cluster may be using `format`, so that it must never change again.
pub fn is_frozen(format: Format) -> bool {
    folder(format).join("FROZEN").exists()
}

/// The layouts of one crate's types in one format.
pub struct Layouts {
    format: Format,
    definitions: BTreeSet<String>,
    golden_bytes: String,
    recorded: String,
    /// The recorded types that this build no longer has.
    retired: Vec<String>,
}

/// Compares the types that `list` adds with the record called `name`, in every format.
///
/// # Panics
/// If any of them differs.
pub fn check(name: &str, list: impl Fn(&mut Layouts)) {
    check_in(Format::all(), name, list);
}

/// The same for types that are never stored, and so occur only in the formats that a cell can use.
pub fn check_sent(name: &str, list: impl Fn(&mut Layouts)) {
    check_in(Format::runnable(), name, list);
}

fn check_in(formats: impl Iterator<Item = Format>, name: &str, list: impl Fn(&mut Layouts)) {
    for format in formats {
        let path = folder(format).join(format!("{name}.txt"));
        let recorded = fs::read_to_string(&path).unwrap_or_default();
        let mut layouts = Layouts { recorded, ..Layouts::new(format) };
        list(&mut layouts);
        let now = layouts.text();
        if now == layouts.recorded || is_frozen(format) && layouts.keep_the_record() {
            continue;
        }
        let (recorded, now) = match is_frozen(format) {
            true => (without_markers(&layouts.recorded), without_markers(&now)),
            false => (layouts.recorded, now),
        };
        let may_change = !is_frozen(format) || is_renaming(&recorded, &now);
        if may_change && is_recording() {
            fs::create_dir_all(folder(format)).and_then(|()| fs::write(&path, now)).unwrap();
            continue;
        }
        let advice = match may_change {
            true => "If that is meant, run scripts/record-formats.",
            false => {
                "That format is frozen: add to a later one, as docs/internals/formats.md describes."
            }
        };
        panic!("format {format} of `{name}` has changed:\n{}{advice}", difference(&recorded, &now));
    }
}

/// The text without its `Needs` markers. They take no bytes, and are deleted once every format that runs has their variant.
fn without_markers(text: &str) -> String {
    let markers = [("needs: (), ", ""), ("format: (), ", ""), ("((), ", "("), ("(())", "")];
    markers.iter().fold(text.into(), |text, (marker, rest)| text.replace(marker, rest))
}

/// Whether only names have changed. The same names in another order are a change of layout.
fn is_renaming(recorded: &str, now: &str) -> bool {
    fn bytes(text: &str) -> Option<&str> {
        text.split_once(GOLDEN_BYTES).map(|(_, bytes)| bytes)
    }
    fn words(line: &str) -> BTreeSet<&str> {
        line.split([' ', ',']).collect()
    }
    let is_reordered = |line| recorded.lines().any(|old| old != line && words(old) == words(line));
    bytes(recorded) == bytes(now) && !now.lines().any(is_reordered)
}

fn difference(recorded: &str, now: &str) -> String {
    let mut text = String::new();
    for (sign, ours, theirs) in [('-', recorded, now), ('+', now, recorded)] {
        let changed = ours.lines().filter(|line| !theirs.lines().any(|other| other == *line));
        changed.take(12).for_each(|line| writeln!(text, "{sign} {line:.400}").unwrap());
    }
    text
}

impl Layouts {
    fn new(format: Format) -> Layouts {
        let (definitions, golden_bytes, recorded, retired) = Default::default();
        Layouts { format, definitions, golden_bytes, recorded, retired }
    }

    /// Says that a message which a frozen format has is no longer sent or answered.
    pub fn retire(&mut self, what: &str) -> &mut Layouts {
        self.retired.push(format!("{what}: "));
        self
    }

    /// Whether the types are those that were recorded for a frozen format.
    fn keep_the_record(&self) -> bool {
        let (recorded, now) = (without_markers(&self.recorded), without_markers(&self.text()));
        let (Some(recorded), Some(now)) =
            (recorded.split_once(GOLDEN_BYTES), now.split_once(GOLDEN_BYTES))
        else {
            return false;
        };
        let [recorded_types, types] = [recorded.0, now.0].map(|it| BTreeSet::from_iter(it.lines()));
        if self.format < Format::FLOOR {
            // Nothing is logged in this format, so the types may have more variants. `add` has read its golden bytes.
            let names = |text| {
                BTreeSet::from_iter(str::lines(text).filter_map(|it| Some(it.rsplit_once(": ")?.0)))
            };
            return types.is_superset(&recorded_types)
                && names(now.1).is_superset(&names(recorded.1));
        }
        let is_kept = |line: &&str| !self.retired.iter().any(|what| line.starts_with(what));
        types.is_subset(&recorded_types) && recorded.1.lines().filter(is_kept).eq(now.1.lines())
    }

    /// The format being checked, so that a type can be left out of those from before it existed.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Adds `T`, and every type that it holds.
    pub fn add<T: Serialize + Deserialize<'static>>(&mut self, what: &str) -> &mut Layouts {
        let traced = self.format.scope(tracer::trace::<T>);
        assert!(!traced.values.is_empty(), "no value of `{what}` could be made");
        self.definitions.insert(format!("\"{what}\" is {}", traced.name));
        self.definitions.extend(traced.definitions);
        for value in &traced.values {
            let bytes = self.format.tagged(value);
            self.read_back::<T>(what, &bytes);
            writeln!(self.golden_bytes, "{what}: {}", hex::encode(bytes)).unwrap();
        }
        if is_frozen(self.format) {
            let recorded =
                self.recorded.lines().filter_map(|it| it.strip_prefix(what)?.strip_prefix(": "));
            recorded.for_each(|it| self.read_back::<T>(what, &hex::decode(it).unwrap()));
        }
        self
    }

    /// Checks that `bytes` are read as a `T` that is written in the same way.
    fn read_back<T: Serialize + Deserialize<'static>>(&self, what: &str, bytes: &[u8]) {
        // The tracer's own strings are static.
        let read = self.format.read_tagged::<T>(bytes.to_vec().leak());
        let written = read.map(|(_, value)| self.format.tagged(&value));
        assert_eq!(written.as_deref(), Ok(bytes), "`{what}` does not read back");
    }

    fn text(&self) -> String {
        let definitions: Vec<_> = self.definitions.iter().map(String::as_str).collect();
        format!("# Types\n{}\n{GOLDEN_BYTES}{}", definitions.join("\n"), self.golden_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::format::{Needs, REHEARSAL, Since};

    /// The recorded text of `enum Message` with these variants.
    macro_rules! layout {
        ($format:expr, $($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Message { $($variants)* }
            Layouts::new($format).add::<Message>("message").text()
        }};
    }

    #[derive(Serialize, Deserialize)]
    enum Inner {
        Near,
        Far(String),
    }

    const OLD: Format = Format::NEWEST;

    #[test]
    fn a_change_of_layout_shows_and_does_not_pass_for_a_renaming() {
        let recorded = layout!(OLD, Stop, Go { x: u32, y: u32, to: Option<Inner> });
        assert!(recorded.contains("Inner::Far(string) = 1"), "{recorded}");
        for changed in [
            layout!(OLD, Stop, Go { y: u32, x: u32, to: Option<Inner> }),
            layout!(OLD, Go { x: u32, y: u32, to: Option<Inner> }, Stop),
            layout!(OLD, Stop, Go { x: u32, y: u32, to: Inner }),
            layout!(OLD, Stop, Go { x: u32, y: u32, to: Option<Inner> }, Jump),
            layout!(OLD, Stop, Go { x: u32, y: u32, to: Option<Inner>, #[serde(default)] z: u8 }),
        ] {
            assert!(changed != recorded && !is_renaming(&recorded, &changed), "{changed}");
        }
        let renamed = layout!(OLD, Halt, Go { east: u32, y: u32, to: Option<Inner> });
        assert!(renamed != recorded && is_renaming(&recorded, &renamed));
    }

    #[test]
    fn what_a_later_format_adds_shows_only_there() {
        let grown = |format| {
            layout!(
                format,
                Go { x: u32, #[serde(with = "Since::<REHEARSAL>")] z: Option<u32>, to: Inner },
                Jump(Needs<REHEARSAL>, Inner),
            )
        };
        assert_eq!(grown(OLD), layout!(OLD, Go { x: u32, to: Inner }));
        assert!(grown(Format::REHEARSAL).contains("z: Option<u32>"));
        assert!(grown(Format::REHEARSAL).contains("Message::Jump"));
    }
}
