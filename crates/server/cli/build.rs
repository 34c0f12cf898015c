//! Names the build after its commit, so that an operator can tell nodes apart during an upgrade.

use std::env;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    // A build without the repository, as in a container, can be told its commit.
    println!("cargo::rerun-if-env-changed=IRONFIELD_COMMIT");
    // This log grows with every commit and checkout.
    let log = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]);
    if let Some(log) = log.filter(|log| std::path::Path::new(log).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
    let commit =
        env::var("IRONFIELD_COMMIT").ok().or_else(|| git(&["rev-parse", "--short", "HEAD"]));
    let suffix = commit.map(|commit| format!("+{commit}")).unwrap_or_default();
    println!("cargo::rustc-env=IRONFIELD_BUILD={}{suffix}", env!("CARGO_PKG_VERSION"));
}
