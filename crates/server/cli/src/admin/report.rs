//! Prints a cell's nodes and problems.

use crate::remote::Remote;
use anyhow::Result;
use ironfield_protocol::api::Cluster;
use ironfield_server_api::{Problem, ProblemName};
use ironfield_server_membership::{machines, zones};
use std::collections::BTreeMap;

type KeyDigests = BTreeMap<String, String>;

pub(super) fn own_key_digests(remote: &Remote) -> Result<KeyDigests> {
    Ok(remote.keys()?.map(|keys| keys.summary().digests).unwrap_or_default())
}

/// Nodes compare their keys only with each other's, which all agree if a copy reached none of them.
pub(super) fn other_keys(ours: &KeyDigests, cells: &KeyDigests) -> Vec<Problem> {
    let differing =
        ours.iter().filter(|&(kind, ours)| cells.get(kind).is_some_and(|it| it != ours));
    let problem = |(kind, _)| {
        ProblemName::KeysDiffer.says(format!(
            "The cell's `{kind}` keys are not those of the folder in --keys. Copy it to every node."
        ))
    };
    differing.map(problem).collect()
}

pub(super) const REMEDIES: &str =
    "Each [name] has a remedy in docs/runbook.md#alerts-and-problems.";

/// Each problem with its name, unless an older host has left that out.
pub(super) fn named(problems: &[String], names: &[String]) -> Vec<String> {
    let names =
        names.iter().map(|name| format!(" [{name}]")).chain(std::iter::repeat(String::new()));
    problems.iter().zip(names).map(|(problem, name)| format!("{problem}{name}")).collect()
}

pub(super) fn print(cluster: &Cluster) {
    let Cluster { cell, cells, nodes, groups, problems, .. } = cluster;
    let matches: u64 = groups.iter().map(|group| group.rooms).sum();
    print!("Cell {cell} (of {}): {matches} matches in {} groups", cells.len(), groups.len());
    match groups.iter().filter(|group| group.stalled).map(|group| group.rooms).sum::<u64>() {
        0 => println!("\n"),
        stalled => println!("; {stalled} matches are stalled\n"),
    }
    println!(
        " node  kind     state         leads   holds  clients  build           format  machine        zone      api"
    );
    for node in nodes {
        let (info, version) = (&node.info, node.version.as_ref());
        println!(
            "{:>5}  {:<7}  {:<11}  {:>6}  {:>6}  {:>7}  {:<14}  {:<6}  {:<13}  {:<8}  {}",
            info.id,
            if info.peer_address.is_some() { "host" } else { "gateway" },
            format!("{:?}", node.state).to_lowercase(),
            node.rooms_led,
            node.rooms_held,
            node.clients,
            version.map_or("", |it| &it.build),
            version
                .map(|it| format!("{} of {}", it.format_in_use, it.newest_format))
                .unwrap_or_default(),
            info.machine,
            info.zone,
            info.api.as_deref().unwrap_or_default(),
        );
    }
    if machines::count_detected(nodes.iter().map(|node| &node.info)) == Some(1) {
        println!(
            "\nThis cell is only a trial: all of its hosts are on one machine, and would be lost with it."
        );
    }
    let has_zones = !zones::survivable(nodes.iter().map(|node| &node.info)).is_empty();
    match problems.is_empty() {
        true if has_zones => {
            println!("\nAll is well. It is safe to take one host away, or one whole zone.")
        }
        true if nodes.iter().any(|node| !node.info.zone.is_empty()) => println!(
            "\nAll is well. It is safe to take one host away, but not a zone: that needs hosts in three."
        ),
        true => println!("\nAll is well. It is safe to take one host away."),
        false => println!(
            "\n{}\n{REMEDIES}\nDo not take another host away yet.",
            named(problems, &cluster.problem_names).join("\n")
        ),
    }
}
