//! Renders `report.html`. It is one file with no scripts, so that it can be mailed or committed.

use super::audit;
use super::document::{Report, show};
use super::results::Machines;
use super::scope::Scope;
use crate::histogram::Histogram;

const STYLE: &str = "\
    body{font:15px/1.45 system-ui,sans-serif;color:#1c2330;max-width:1000px;margin:2em auto;padding:0 1em}\
    h2{font-size:1.1em;margin:1.8em 0 .4em}table{border-collapse:collapse}\
    td,th{padding:2px 12px;border-bottom:1px solid #e3e6ec;text-align:right;font-variant-numeric:tabular-nums}\
    td:first-child,th:first-child{text-align:left;padding-left:0}.bad{color:#c02626}.good{color:#187a3d}\
    svg{width:100%}";

pub const PLOT_FILES: [&str; 2] = ["command-latency.svg", "turn-gaps.svg"];

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 260.0;
const LEFT: f64 = 56.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = 22.0;

struct Series {
    name: &'static str,
    colour: &'static str,
    /// One value in milliseconds for each second of the run.
    values: Vec<Option<f64>>,
}

/// Draws the plots that [`PLOT_FILES`] names.
pub fn plots(scope: &Scope) -> [String; 2] {
    let (commands, gaps) = timeline(scope);
    let quantile = |share| commands.iter().map(|second| second.quantile_ms(share)).collect();
    let latency = [
        Series { name: "worst", colour: "#a9b3c4", values: quantile(1.0) },
        Series { name: "p99", colour: "#1f5fd0", values: quantile(0.99) },
    ];
    let gaps = [Series { name: "longest", colour: "#1f5fd0", values: gaps }];
    [chart(&latency, scope), chart(&gaps, scope)]
}

pub fn page(report: &Report, [latency, gaps]: &[String; 2]) -> String {
    let (class, verdict) =
        if report.ok { ("good", "every promise and bound held") } else { ("bad", "failed") };
    let witnessed = report.witnesses.iter().flat_map(|it| it.sentences());
    let violations =
        report.first_violations.iter().map(|it| format!("<li class=bad>{}", escape(it)));
    [
        format!(
            "<!doctype html><meta charset=utf-8><title>League report</title><style>{STYLE}</style>"
        ),
        format!("<h1>League report: <span class={class}>{verdict}</span></h1>"),
        format!("<p>{}</p>", escape(&audit::summary(&report.history_check))),
        witnessed.map(|it| format!("<p>{}</p>", escape(&it))).collect(),
        format!("<ul>{}</ul>", violations.collect::<String>()),
        format!("<h2>From command to turn, each second</h2>{latency}"),
        format!("<h2>Wait between turns, over all players, each second</h2>{gaps}"),
        faults(report),
        report.machines.iter().map(|_| format!("<p>{}</p>", report.roaming())).collect(),
        report.keyed_creates.iter().map(|it| format!("<p>{}</p>", it.sentence())).collect(),
        unexplained(report),
        metrics(report),
        machines(report),
    ]
    .join("\n")
}

fn timeline(scope: &Scope) -> (Vec<Histogram>, Vec<Option<f64>>) {
    let mut seconds = scope.counts.seconds.clone();
    seconds.resize_with(scope.results.workload.duration_s.ceil() as usize, Default::default);
    let last = seconds.len() - 1;
    let index = |at_ms: u32| (at_ms as usize / 1000).min(last);
    for disruption in scope.clients.iter().flat_map(|client| &client.disruptions) {
        disruption
            .commands
            .iter()
            .for_each(|&(at, wait_ms)| seconds[index(at)].commands.record(wait_ms * 10));
        for &(at, gap_ms) in &disruption.stalls {
            seconds[index(at)].gap_max_ms = seconds[index(at)].gap_max_ms.max(gap_ms);
        }
    }
    seconds
        .into_iter()
        .map(|it| (it.commands, (it.gap_max_ms > 0).then_some(f64::from(it.gap_max_ms))))
        .unzip()
}

/// Draws the series as an SVG chart. The scale is logarithmic, because a failover takes ten times
/// an ordinary wait and both must be readable.
fn chart(series: &[Series], scope: &Scope) -> String {
    let values = || series.iter().flat_map(|it| it.values.iter().flatten().copied());
    let low = values().fold(100.0, f64::min).max(1.0) * 0.8;
    let high = values().fold(200.0, f64::max) * 1.25;
    let duration_s = scope.results.workload.duration_s;
    let x = |run_s: f64| LEFT + (run_s / duration_s).min(1.0) * (WIDTH - LEFT - 20.0);
    let y = |ms: f64| TOP + (high / ms.max(low)).ln() / (high / low).ln() * (HEIGHT - TOP - BOTTOM);
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {HEIGHT}' \
         font-family='sans-serif' font-size='12' fill='#5a6475'>\
         <rect width='{WIDTH}' height='{HEIGHT}' fill='#fff'/>"
    );
    let mut faults: Vec<_> = scope.faults.iter().filter(|it| !it.witnessed).enumerate().collect();
    // Machines that fail together get one band, or their numbers could not be read.
    faults
        .dedup_by(|(_, a), (_, b)| a.until_s == b.until_s && (x(a.at_s) - x(b.at_s)).abs() < 14.0);
    for (index, fault) in faults {
        let (from, until) = (x(fault.at_s), x(fault.until_s.unwrap_or(duration_s)));
        let (width, height, title) =
            ((until - from).max(2.0), HEIGHT - TOP - BOTTOM, escape(&fault.fault));
        svg += &format!(
            "<rect x='{from:.1}' y='{TOP}' width='{width:.1}' height='{height}' fill='#e5484d' opacity='.13'>\
             <title>{title}</title></rect><text x='{from:.1}' y='{}'>{}</text>",
            TOP - 4.0,
            index + 1
        );
    }
    let round_numbers =
        || (0..7).flat_map(|power| [1.0, 2.0, 5.0].map(|it| it * 10f64.powi(power)));
    for ms in round_numbers().filter(|ms| (low..high).contains(ms)) {
        let (y, right) = (y(ms), x(duration_s));
        svg += &format!(
            "<path d='M{LEFT} {y:.1}H{right}' stroke='#e3e6ec'/><text x='{}' y='{:.1}' text-anchor='end'>{ms} ms</text>",
            LEFT - 4.0,
            y + 4.0
        );
    }
    let step_s = round_numbers().find(|step| duration_s / step <= 12.0).unwrap_or(duration_s);
    for run_s in (0..).map(|it| f64::from(it) * step_s).take_while(|&it| it <= duration_s) {
        svg += &format!(
            "<text x='{:.1}' y='{}' text-anchor='middle'>{run_s} s</text>",
            x(run_s),
            HEIGHT - 4.0
        );
    }
    for (index, Series { name, colour, values }) in series.iter().enumerate() {
        let point = |(second, ms): (usize, &Option<f64>)| {
            Some(format!("{:.1},{:.1} ", x(second as f64 + 0.5), y((*ms)?)))
        };
        let points: String = values.iter().enumerate().filter_map(point).collect();
        svg += &format!(
            "<polyline points='{points}' fill='none' stroke='{colour}' stroke-width='1.6'/>\
             <text x='{}' y='12' fill='{colour}'>&#9632; {name}</text>",
            LEFT + 70.0 * index as f64
        );
    }
    svg + "</svg>"
}

fn table(title: &str, heads: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let heads: String = heads.iter().map(|head| format!("<th>{}", escape(head))).collect();
    let rows: String = rows.map(|cells| format!("<tr><td>{}", cells.join("<td>"))).collect();
    if rows.is_empty() { rows } else { format!("<h2>{title}</h2><table><tr>{heads}{rows}</table>") }
}

fn faults(report: &Report) -> String {
    let heads = [
        "Fault",
        "At (s)",
        "Majority",
        "Players hit",
        "Gap p99",
        "Gap max",
        "Reconnects",
        "Bystander gap",
        "Bystander p99",
        "Their worst second",
    ];
    let rows = report.faults.iter().zip(1..).map(|(it, number)| {
        let name = format!("{number}. {}", escape(&it.fault));
        let majority = if it.majority { "kept" } else { "lost" }.into();
        let (hit, reconnects) = (Some(it.players_hit as f64), Some(it.reconnects as f64));
        let numbers = [
            hit,
            it.gap_p99_ms,
            it.gap_max_ms,
            reconnects,
            it.bystander_gap_max_ms,
            it.bystander_command_p99_ms,
            it.bystander_worst_second_p99_ms,
        ];
        [name, format!("{:.1}", it.at_s), majority].into_iter().chain(numbers.map(cell)).collect()
    });
    table("Faults (times in ms)", &heads, rows)
}

fn unexplained(report: &Report) -> String {
    let seconds = report.witnesses.iter().flat_map(|it| &it.late_turns.unexplained);
    let rows = seconds.map(|it| {
        let numbers = [it.machine.into(), it.at_s.into(), it.turns, it.gap_max_ms.into()];
        numbers.map(|number| number.to_string()).to_vec()
    });
    table("Unexplained late turns", &["Machine", "At (s)", "Turns", "Longest (ms)"], rows)
}

fn metrics(report: &Report) -> String {
    let populations = || report.populations.iter().filter(|_| report.populations.len() > 1);
    let heads: Vec<_> = ["Figure", "All", "Bound"]
        .into_iter()
        .chain(populations().map(|it| it.0.as_str()))
        .collect();
    let rows = report.metrics.list().into_iter().map(|(key, value)| {
        let bounds = report.bounds.iter().filter(|bound| bound.key == key).map(|bound| {
            let whose = bound.population.as_ref().map_or(String::new(), |it| escape(it) + ": ");
            let class = if bound.held { "good" } else { "bad" };
            format!("<span class={class}>{whose}{}</span>", bound.limits())
        });
        let bound = bounds.collect::<Vec<_>>().join("<br>");
        [key.into(), cell(value), bound]
            .into_iter()
            .chain(populations().map(|it| cell(it.1.get(key))))
            .collect()
    });
    table("Figures", &heads, rows)
}

fn machines(report: &Report) -> String {
    let Some(machines) = &report.machines else { return String::new() };
    let rows = machines.spread.iter().map(|(key, spread)| {
        let worst = machines.worst.and_then(|index| machines.each[&index].get(key).copied());
        [key.to_string()]
            .into_iter()
            .chain(spread.map(Some).map(cell))
            .chain([cell(worst)])
            .collect()
    });
    let Machines { count, failed, bots_left_out, .. } = &machines.summary;
    let title = format!(
        "{count} machines; {} failed, and their {bots_left_out} bots are left out until they are back",
        failed.len()
    );
    let worst = format!("Worst machine ({})", cell(machines.worst.map(f64::from)));
    table(&title, &["For each machine", "Least", "Median", "Greatest", &worst], rows)
}

fn cell(value: Option<f64>) -> String {
    value.map_or("&ndash;".into(), |_| show(value))
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
