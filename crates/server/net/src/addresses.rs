//! The addresses that this process has last found for each name. They are saved, so that a node can
//! start while its name server is down. One that has gone to another process fails that node's checks.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io};

/// The file's name in a node's data directory. Each line has an address and a name.
const FILE: &str = "addresses";

static KNOWN: Mutex<BTreeMap<String, Vec<IpAddr>>> = Mutex::new(BTreeMap::new());

pub fn remember(name: &str, found: &[SocketAddr]) {
    let mut found = Vec::from_iter(found.iter().map(SocketAddr::ip));
    if !found.is_empty() {
        found.sort_unstable();
        crate::lock(&KNOWN).insert(name.into(), found);
    }
}

pub fn recall(name: &str, port: u16) -> Vec<SocketAddr> {
    crate::lock(&KNOWN).get(name).into_iter().flatten().map(|&ip| (ip, port).into()).collect()
}

/// Reads what was saved in the data directory `data`, less any line that is damaged.
pub fn restore(data: &Path) {
    let (file, mut known) = (fs::read(data.join(FILE)).unwrap_or_default(), crate::lock(&KNOWN));
    for (ip, name) in String::from_utf8_lossy(&file).lines().filter_map(|it| it.split_once(' ')) {
        known.entry(name.into()).or_default().extend(ip.parse::<IpAddr>());
    }
}

/// Saves what is known in `data`, unless that is the same as `saved`. It may block.
pub fn save(data: &Path, saved: &mut String) -> io::Result<()> {
    let mut text = String::new();
    for (name, found) in crate::lock(&KNOWN).iter() {
        text.extend(found.iter().map(|ip| format!("{ip} {name}\n")));
    }
    if text != *saved {
        let draft = data.join(FILE).with_extension("new");
        fs::write(&draft, &text)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, data.join(FILE))?;
        *saved = text;
    }
    Ok(())
}
