//! `--config FILE`: a TOML file whose keys are the command's own flags.
//!
//! The file is turned into flags and put in front of the real ones. So there is one list of
//! settings, one set of checks, and a flag wins over the file.

use anyhow::{Context, Result, bail};
use std::ffi::OsString;
use std::path::Path;
use toml::Value;

pub fn expand(program: &clap::Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    let command = arguments.get(1).and_then(|name| program.find_subcommand(name));
    let Some(command) = command.filter(|command| flag(command, "config").is_some()) else {
        return Ok(arguments);
    };
    let path = arguments.iter().enumerate().find_map(|(at, argument)| match argument.to_str()? {
        "--config" => arguments.get(at + 1).cloned(),
        other => other.strip_prefix("--config=").map(OsString::from),
    });
    if let Some(path) = path.as_ref().map(Path::new) {
        let flags = ironfield_server_net::text::read(path)
            .map_err(Into::into)
            .and_then(|t| flags(command, &t, &arguments));
        arguments.splice(2..2, flags.with_context(|| path.display().to_string())?);
    }
    Ok(arguments)
}

fn flag<'a>(command: &'a clap::Command, long: &str) -> Option<&'a clap::Arg> {
    command.get_arguments().find(|flag| flag.get_long() == Some(long))
}

fn flags(command: &clap::Command, text: &str, given: &[OsString]) -> Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for (key, value) in text.parse::<toml::Table>()? {
        let long = key.replace('_', "-");
        let Some(flag) = flag(command, &long).filter(|_| long != "config") else {
            bail!("`{key}` is not a setting; see `ironfield {} --help`", command.get_name());
        };
        let is_list = matches!(flag.get_action(), clap::ArgAction::Append);
        // Otherwise the flag would add to the file's list.
        let is_it = |argument: &str| argument.split('=').next() == Some(&format!("--{long}"));
        if is_list && given.iter().filter_map(|it| it.to_str()).any(is_it) {
            continue;
        }
        let values = match value {
            Value::Array(values) if is_list => values,
            value => vec![value],
        };
        for value in values {
            flags.extend(match (value, flag.get_action().takes_values()) {
                (Value::Boolean(on), false) => on.then(|| format!("--{long}")),
                (_, false) => bail!("`{key}` must be true or false"),
                (Value::String(text), _) if text.contains(char::REPLACEMENT_CHARACTER) => {
                    bail!("`{key}` is not in UTF-8")
                }
                (Value::String(text), true) => Some(format!("--{long}={text}")),
                (Value::Integer(number), true) => Some(format!("--{long}={number}")),
                (Value::Float(number), true) => Some(format!("--{long}={number}")),
                (other, true) => bail!("`{key}` cannot be of type {}", other.type_str()),
            });
        }
    }
    Ok(flags.into_iter().map(OsString::from).collect())
}

#[test]
fn a_flag_replaces_a_list_of_the_file() {
    let list = |name| clap::Arg::new(name).long(name).action(clap::ArgAction::Append);
    let host = clap::Command::new("host").args(["config", "etcd", "etcd-user", "peer"].map(list));
    let program = clap::Command::new("ironfield").subcommand(host);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "etcd = ['a', 'b']\npeer = ['c']").unwrap();
    let config = format!("--config={}", file.path().display());
    let from_file = |given: &[&str]| {
        let arguments = [&["ironfield", "host", &config], given].concat();
        let all = expand(&program, arguments.iter().map(OsString::from).collect()).unwrap();
        all[2..all.len() - given.len() - 1].to_vec()
    };
    assert_eq!(from_file(&["--etcd", "d"]), ["--peer=c"]);
    assert_eq!(from_file(&["--peer=d", "--etcd-user=e"]), ["--etcd=a", "--etcd=b"]);
}
