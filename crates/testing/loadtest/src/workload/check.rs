//! Validates what a workload's types cannot express: ranges, references between blocks, and
//! combinations of keys.

use super::schema::{Fault, FaultKind, Inputs, Population, Target, Transport, Workload};
use crate::metrics::Metrics;
use anyhow::{Context, Result, ensure};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, SEATS_MAX, SEATS_MIN, TURN_HZ_MAX};

/// The longest time in a workload, which is a week. It keeps every time in a run well inside 32
/// bits of milliseconds.
const SECONDS_MAX: f64 = 604_800.0;

pub fn check(workload: &Workload) -> Result<()> {
    within("duration_s", workload.duration_s, 1.0, SECONDS_MAX)?;
    within("cluster.hosts", workload.cluster.hosts as f64, 3.0, 200.0)?;
    within("cluster.zones", workload.cluster.zones as usize, 0, workload.cluster.hosts)?;
    within("cluster.threads", workload.cluster.threads as f64, 1.0, 256.0)?;
    if let Some(path) = workload.cluster.players {
        ensure!(
            workload.cluster.transport == Transport::Udp,
            "cluster.players needs the transport \"udp\""
        );
        pair("cluster.players.round_trip_ms", path.round_trip_ms, 0, 2000)?;
        within("cluster.players.loss_percent", path.loss_percent, 0.0, 50.0)?;
    }
    ensure!(workload.matches.iter().any(|it| it.count > 0), "it needs some [[matches]]");
    for (index, it) in workload.matches.iter().enumerate() {
        ensure!(!it.name.is_empty(), "[[matches]] needs a name");
        let unique = workload.matches[..index].iter().all(|other| other.name != it.name);
        ensure!(unique, "two [[matches]] are named {:?}", it.name);
        population(it).with_context(|| format!("in [[matches]] {:?}", it.name))?;
    }
    let known = |name: &String| {
        let found = workload.matches.iter().any(|it| it.name == *name);
        found.then_some(()).with_context(|| format!("no [[matches]] are named {name:?}"))
    };
    for it in &workload.surge {
        known(&it.matches)?;
        interval(it.share, it.at_s, it.for_s)?;
        within("times", it.times, 0.0, 10_000.0)?;
    }
    for it in &workload.spectators {
        known(&it.matches)?;
        within("zipf", it.zipf, 0.0, 100.0)?;
        pair("join_s", it.join_s, 0.0, SECONDS_MAX)?;
        pair("stay_s", it.stay_s, 0.0, f64::MAX)?;
    }
    for it in &workload.misbehave {
        known(&it.matches)?;
        interval(it.share, it.at_s, it.for_s)?;
        within("players", it.players.into(), 1.0, SEATS_MAX.into())?;
    }
    workload.replays.iter().try_for_each(|it| within("per_s", it.per_s, 0.0, 1e6))?;
    faults(workload)?;
    for key in workload.expect.keys() {
        ensure!(Metrics::has(key), "[expect] bounds `{key}`, which is not in a report");
    }
    Ok(())
}

fn population(it: &Population) -> Result<()> {
    for (size, &weight) in &it.players {
        let size = size.parse().with_context(|| format!("{size:?} is not a number of players"))?;
        within::<u8>("a key of players", size, SEATS_MIN, SEATS_MAX)?;
        within("a weight of players", weight, 0.0, f64::MAX)?;
    }
    ensure!(it.players.values().sum::<f64>() > 0.0, "players needs a weight above 0");
    pair("arrive_s", it.arrive_s.unwrap_or_default(), 0.0, SECONDS_MAX)?;
    within("stay_s", it.stay_s.unwrap_or_default(), 0.0, SECONDS_MAX)?;
    within("turn_hz", it.turn_hz, 1, TURN_HZ_MAX)?;
    pair("length_turns", it.length_turns, 1, u32::MAX / 2)?;
    pair("age_turns", it.age_turns, 0, u32::MAX / 2)?;
    ensure!(it.age_turns[0] < it.length_turns[1], "age_turns must be less than length_turns");
    pair("snapshot_bytes", it.snapshot_bytes, 0, 64 << 20)?;
    within("spectator_delay_turns", it.spectator_delay_turns, 0, 108_000)?;
    let Inputs { per_s, bytes, even, trace, speed } = &it.inputs;
    let mixed =
        if trace.is_some() { per_s.is_some() || bytes.is_some() || *even } else { speed.is_some() };
    ensure!(!mixed, "inputs takes either per_s and bytes, or trace and speed");
    within("inputs.per_s", per_s.unwrap_or(0.0), 0.0, 10_000.0)?;
    within("inputs.speed", speed.unwrap_or(0.0), 0.0, 10_000.0)?;
    pair("inputs.bytes", bytes.unwrap_or_default(), 0, INPUT_BYTES_MAX as u32)
}

fn faults(workload: &Workload) -> Result<()> {
    let gateways = workload.cluster.gateways + workload.cluster.sidecars;
    for (index, it) in workload.fault.iter().enumerate() {
        interval(1.0, it.at_s, it.for_s.unwrap_or(0.0))?;
        let starves = it.kind == FaultKind::Starve;
        ensure!(
            starves == it.stolen.is_some(),
            "`starve` needs `stolen`, and no other fault takes it"
        );
        if let Some(share) = it.stolen {
            within("stolen", share, 0.01, 0.99)?;
            ensure!(it.target != Target::Archive, "the archive cannot be starved");
            let end_s = |it: &Fault| it.at_s + it.for_s.unwrap_or(f64::INFINITY);
            let mut pauses = workload.fault.iter().filter(|it| it.kind == FaultKind::Pause);
            let overlaps = pauses.any(|pause| pause.at_s < end_s(it) && it.at_s < end_s(pause));
            ensure!(!overlaps, "`starve` cannot overlap a `pause`, which uses the same signals");
        }
        match it.target {
            Target::Gateway => ensure!(gateways > 0, "a fault needs a gateway, but there is none"),
            Target::Zone => ensure!(workload.cluster.zones > 0, "a fault needs cluster.zones"),
            Target::Same => ensure!(index > 0, "the first fault has no fault before it"),
            _ => {}
        }
    }
    Ok(())
}

fn interval(share: f64, at_s: f64, for_s: f64) -> Result<()> {
    within("share", share, 0.0, 1.0)?;
    within("at_s", at_s, 0.0, SECONDS_MAX)?;
    within("for_s", for_s, 0.0, f64::INFINITY)
}

fn within<T: PartialOrd + std::fmt::Debug>(key: &str, value: T, min: T, max: T) -> Result<()> {
    ensure!(min <= value && value <= max, "{key} is {value:?}, not from {min:?} to {max:?}");
    Ok(())
}

fn pair<T: PartialOrd + Copy + std::fmt::Debug>(
    key: &str,
    it: [T; 2],
    min: T,
    max: T,
) -> Result<()> {
    ensure!(it[0] <= it[1], "{key} is {it:?}, not [low, high]");
    it.into_iter().try_for_each(|end| within(key, end, min, max))
}

#[cfg(test)]
mod tests {
    use crate::workload::{Transport, Workload};

    const LADDER: &str = "[[matches]]\nname = 'ladder'\n";

    #[test]
    fn every_given_workload_is_valid() {
        let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../workloads");
        let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let files = files.filter(|file| file.extension().is_some_and(|it| it == "toml"));
        let workloads: Vec<_> = files.map(|file| Workload::read(&file, &[]).unwrap()).collect();
        assert!(workloads.len() >= 8);
    }

    #[test]
    fn a_mistake_is_named() {
        for (rest, named) in [
            ("colour = 1", "colour"),
            ("players = { 251 = 1.0 }", "players"),
            ("age_turns = [36000, 36000]", "age_turns"),
            ("length_turns = [5, 4]", "[low, high]"),
            ("inputs = { per_s = 1.0, trace = 'a' }", "either"),
            ("[[surge]]\nmatches = 'other'", "other"),
            ("[[fault]]\nkind = 'flood'", "flood"),
            ("[[fault]]\nkind = 'starve'", "stolen"),
            ("[[fault]]\nkind = 'starve'\nstolen = 45", "stolen is 45"),
            ("[[fault]]\nkind = 'starve'\nstolen = 0.4\n[[fault]]\nkind = 'pause'", "overlap"),
            ("[[fault]]\ntarget = 'gateway'", "gateway"),
            ("[[fault]]\ntarget = 'zone'", "cluster.zones"),
            ("[expect]\nspeed = { max = 1 }", "speed"),
        ] {
            let error = Workload::parse(&format!("{LADDER}{rest}"), &[]).unwrap_err();
            assert!(format!("{error:#}").contains(named), "{rest}: {error:#}");
        }
    }

    #[test]
    fn settings_override_the_file() {
        let set = ["cluster.transport=udp", "matches.0.age_turns=[1, 2]"].map(String::from);
        let workload = Workload::parse(LADDER, &set).unwrap();
        assert_eq!(workload.cluster.transport, Transport::Udp);
        assert_eq!(workload.matches[0].age_turns, [1, 2]);
        for wrong in ["matches.1.count=1", "cluster.colour=1", "seed"] {
            assert!(Workload::parse(LADDER, &[wrong.into()]).is_err(), "{wrong}");
        }
    }
}
