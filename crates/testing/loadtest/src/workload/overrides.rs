//! Applies settings such as `--set matches.0.count=1250`, which vary a workload without a second
//! file.

use anyhow::Context;
use toml::{Table, Value};

pub fn set(document: &mut Value, setting: &str) -> anyhow::Result<()> {
    let (path, text) = setting.split_once('=').context("expected KEY=VALUE")?;
    let mut place = document;
    for step in path.trim().split('.') {
        place = match place {
            Value::Table(table) => table.entry(step).or_insert(Value::Table(Table::new())),
            Value::Array(list) => {
                let len = list.len();
                let item = step.parse().ok().and_then(|index: usize| list.get_mut(index));
                item.with_context(|| format!("`{step}` is not an index below {len}"))?
            }
            _ => anyhow::bail!("there is no `{step}` inside a plain value"),
        };
    }
    // A bare word is a string, which spares the shell a second layer of quotes.
    *place = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().into()));
    Ok(())
}
