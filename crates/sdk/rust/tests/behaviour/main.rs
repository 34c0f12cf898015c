//! Runs the Rust and the TypeScript SDK from the same scripts. README.md describes their language.

mod edges;
mod random;
mod rust;
mod script;
mod sdk;
mod stage;
mod typescript;
mod wire;

use rust::Rust;
use sdk::Sdk;
use stage::Stage;
use typescript::TypeScript;

/// Each script must hold for every draw of the SDK's random waits.
fn follows_every_script(sdk: &mut dyn Sdk, seeds: u64) {
    let mut failures = Vec::new();
    for script in script::read_all() {
        failures.extend((0..seeds).find_map(|seed| {
            let error = Stage::new(sdk, seed).perform(&script.steps).err()?;
            Some(format!("{} (seed {seed})\n{error}", script.name))
        }));
    }
    assert!(failures.is_empty(), "{} failed:\n\n{}", failures.len(), failures.join("\n\n"));
}

#[test]
fn the_rust_sdk_follows_every_script() {
    follows_every_script(&mut Rust::default(), 40);
}

#[test]
#[ignore = "needs `npm ci` in web/, after which scripts/test runs it"]
fn the_typescript_sdk_follows_every_script() {
    follows_every_script(&mut TypeScript::start(), 5);
}

#[test]
#[ignore = "needs `npm ci` in web/, after which scripts/test runs it"]
fn both_sdks_do_the_same_in_random_scripts() {
    let count = std::env::var("RANDOM_SCRIPTS").map_or(300, |it| it.parse().unwrap());
    let mut typescript = TypeScript::start();
    let compare = |seed| random::compare(&mut Rust::default(), &mut typescript, seed).err();
    let mut differences = Vec::from_iter((0..count).filter_map(compare));
    differences.sort_by_key(String::len);
    let shortest = differences[..differences.len().min(3)].join("\n\n");
    assert!(differences.is_empty(), "{} differ. The shortest:\n\n{shortest}", differences.len());
}
