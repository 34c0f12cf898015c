//! `ironfield admin health --all`.

use super::args::Args;
use super::report::{REMEDIES, named, other_keys, own_key_digests};
use anyhow::Result;
use ironfield_protocol::api::{CellSummary, Cells};
use ironfield_server_api::Client;
use reqwest::Method;
use std::process::ExitCode;

pub async fn show(client: &Client, args: &Args) -> Result<ExitCode> {
    let mut all: Cells = Client::json(client.request(Method::GET, "/v1/cells")).await?;
    let ours = own_key_digests(&args.remote)?;
    for cell in &mut all.cells {
        for problem in other_keys(&ours, &cell.key_digests) {
            problem.add_to(&mut cell.problems, &mut cell.problem_names);
        }
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&all)?);
    } else {
        print(&all.cells);
    }
    Ok(ExitCode::from(u8::from(all.cells.iter().any(|it| !it.problems.is_empty()))))
}

fn print(cells: &[CellSummary]) {
    println!(
        " cell  region          health       open  hosts  gateways  matches     free    seats     free  busy %"
    );
    for it in cells {
        let health = match (it.reachable, it.problems.is_empty()) {
            (false, _) => "unreachable",
            (true, false) => "unwell",
            (true, true) => "well",
        };
        let (region, open) =
            (it.region.as_deref().unwrap_or("-"), if it.closed { "no" } else { "yes" });
        print!("{:>5}  {region:<14}  {health:<11}  {open:<4}", it.cell.0);
        let or_dash = |figure: Option<u64>| figure.map_or("-".into(), |it| it.to_string());
        match it.load {
            Some(load) => println!(
                "  {:>5}  {:>8}  {:>7}  {:>7}  {:>7}  {:>7}  {:>6.0}",
                it.hosts,
                it.gateways,
                load.matches,
                or_dash(load.matches_free),
                load.seats,
                or_dash(load.seats_free),
                100.0 * load.busy_ratio
            ),
            None => println!(),
        }
    }
    println!();
    for it in cells {
        for problem in named(&it.problems, &it.problem_names) {
            println!("Cell {}: {problem}", it.cell);
        }
    }
    if cells.iter().any(|it| !it.problems.is_empty()) {
        println!("{REMEDIES}");
    }
    println!(
        "{} of {} cells are well.",
        cells.iter().filter(|it| it.problems.is_empty()).count(),
        cells.len()
    );
}
