//! Reads a workload file, whose keys `workloads/README.md` describes.

mod check;
mod overrides;
mod schema;

pub use schema::*;

use anyhow::Context;
use std::path::Path;

impl Workload {
    /// Reads and checks `file`, after setting each `path.to.key=value` of `overrides`.
    pub fn read(file: &Path, overrides: &[String]) -> anyhow::Result<Workload> {
        let text = ironfield_server_net::text::read(file);
        let text = text.with_context(|| format!("cannot read {}", file.display()))?;
        let mut workload = Workload::parse(&text, overrides)
            .with_context(|| format!("{} is not a valid workload", file.display()))?;
        let folder = file.parent().unwrap_or(Path::new(""));
        for trace in workload.matches.iter_mut().filter_map(|p| p.inputs.trace.as_mut()) {
            *trace = std::path::absolute(folder.join(&trace))?;
        }
        Ok(workload)
    }

    pub fn parse(text: &str, overrides: &[String]) -> anyhow::Result<Workload> {
        // Parse the text directly first, so that an error points at its line.
        toml::from_str::<Workload>(text)?;
        let mut document = toml::Value::Table(text.parse()?);
        for setting in overrides {
            overrides::set(&mut document, setting).with_context(|| format!("--set {setting}"))?;
        }
        let workload: Workload = document.try_into()?;
        check::check(&workload)?;
        Ok(workload)
    }
}
