//! Searches the model's scenarios, and exits with a failure if one of them splits or stands still.

use clap::Parser;
use ironfield_model::{Rule, Spec, scenarios};
use std::process::ExitCode;
use std::time::Instant;

#[derive(Parser)]
struct Options {
    /// The scenarios to search. The default is all that can be searched to the end.
    names: Vec<String>,
    /// Takes this rule out.
    #[arg(long)]
    without: Option<Rule>,
    /// Takes this many random walks on one thread, instead of visiting every state.
    #[arg(long)]
    walks: Option<u64>,
    /// The seed of the first walk.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let Options { names, without, walks, seed, threads } = Options::parse();
    let mut chosen = [scenarios::small(), scenarios::large()].concat();
    if !names.is_empty() {
        chosen.extend(scenarios::limits().into_iter().chain([scenarios::everything()]));
        let known: Vec<_> = chosen.iter().map(|it| it.name).collect();
        if let Some(name) = names.iter().find(|name| !known.contains(&name.as_str())) {
            eprintln!("there is no scenario {name}; there are {}", known.join(", "));
            return ExitCode::FAILURE;
        }
        chosen.retain(|it| names.iter().any(|name| name == it.name));
    }
    let mut code = ExitCode::SUCCESS;
    for scenario in chosen {
        let (name, began, spec) = (scenario.name, Instant::now(), Spec { scenario, without });
        let outcome = match walks {
            Some(walks) => spec.walk(seed..seed + walks),
            None => spec.search(threads),
        };
        let failure = match (outcome.split, outcome.needless_stop) {
            (Some(steps), _) => Some(format!("a split, after {steps:?}")),
            (_, Some(steps)) => Some(format!("a needless hold or cut-off, after {steps:?}")),
            _ => (!outcome.commits_after_its_faults).then(|| "nothing is committed".into()),
        };
        let verdict = failure.as_deref().unwrap_or("no split");
        println!("{name}: {} states in {:.1?}: {verdict}", outcome.states, began.elapsed());
        if failure.is_some() {
            code = ExitCode::FAILURE;
        }
    }
    code
}
