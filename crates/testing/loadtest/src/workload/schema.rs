//! The types and default values of a workload file's keys.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub duration_s: f64,
    pub cluster: Shape,
    pub matches: Vec<Population>,
    pub surge: Vec<Surge>,
    pub spectators: Vec<Audience>,
    pub replays: Vec<Replays>,
    pub misbehave: Vec<Misbehave>,
    pub fault: Vec<Fault>,
    pub expect: BTreeMap<String, Bound>,
}

/// The processes of a cluster on one machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    pub hosts: usize,
    /// How many zones the machines are dealt to, or 0 if they name none.
    pub zones: u32,
    /// What every round trip between two servers is made to take.
    pub round_trip_ms: u16,
    pub gateways: usize,
    pub sidecars: usize,
    pub threads: usize,
    /// How many cores each machine has to itself, or 0 if the machines share theirs.
    pub cores_per_machine: usize,
    pub transport: Transport,
    /// Whether players keep a standby connection, as the SDKs do by default.
    pub standby: bool,
    /// The path between the clients and every edge, if it is to be longer than this machine's.
    pub players: Option<PlayersPath>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlayersPath {
    /// Each packet takes half of a time between these two.
    pub round_trip_ms: [u16; 2],
    /// The share of packets that are lost, in each direction.
    #[serde(default)]
    pub loss_percent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    Tcp,
    Tls,
    Websocket,
    Udp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Population {
    pub name: String,
    pub count: u32,
    /// Whether `count` is more than the cell should admit, so that a refusal is no violation.
    pub fills_the_cell: bool,
    /// When in the measured time each slot gets its first match, if not beforehand.
    pub arrive_s: Option<[f64; 2]>,
    /// For how long after that a match that ends is replaced, if not for ever.
    pub stay_s: Option<f64>,
    /// The weight of each match size. TOML's keys are strings.
    pub players: BTreeMap<String, f64>,
    pub turn_hz: u8,
    pub length_turns: [u32; 2],
    pub age_turns: [u32; 2],
    pub inputs: Inputs,
    pub snapshot_bytes: [u32; 2],
    pub spectator_delay_turns: u32,
    /// Whether its honest players draw 60 frames a second, and predict.
    pub predict: bool,
}

/// How players send inputs. A workload gives either `per_s` and `bytes`, or `trace` and `speed`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inputs {
    pub per_s: Option<f64>,
    pub bytes: Option<[u32; 2]>,
    #[serde(default)]
    pub even: bool,
    pub trace: Option<PathBuf>,
    pub speed: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Surge {
    pub matches: String,
    pub share: f64,
    pub at_s: f64,
    pub for_s: f64,
    pub times: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Audience {
    pub matches: String,
    pub count: u32,
    pub zipf: f64,
    pub join_s: [f64; 2],
    pub stay_s: [f64; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Replays {
    pub per_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Misbehave {
    pub matches: String,
    pub share: f64,
    pub players: u8,
    pub at_s: f64,
    pub for_s: f64,
    pub kind: Misbehaviour,
}

/// A way in which a player can misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehaviour {
    Slow,
    Deaf,
    Flaky,
    Flood,
    Garbage,
    Silent,
    Desync,
    BadSnapshot,
    ForgedSnapshot,
    Restart,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub for_s: Option<f64>,
    pub target: Target,
    pub kind: FaultKind,
    /// The share of the machine's time that `starve` takes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stolen: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Busiest,
    Leader,
    Follower,
    Random,
    Gateway,
    All,
    Registry,
    Archive,
    Same,
    Zone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Isolate,
    IsolatePeers,
    OneWay,
    PowerLoss,
    Wipe,
    OldDisk,
    Corrupt,
    FlipBit,
    SlowDisk,
    DiskFull,
    ClockJump,
    Drain,
    Reboot,
    NewMachine,
    Starve,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    pub min: Option<f64>,
    pub max: Option<f64>,
    /// By how many milliseconds each population's figure may exceed its own period.
    pub over_period: Option<f64>,
}

const DEFAULT_POPULATION: &str = "ladder";

impl Default for Workload {
    fn default() -> Workload {
        Workload {
            seed: 1,
            duration_s: 60.0,
            cluster: Shape::default(),
            matches: Vec::new(),
            surge: Vec::new(),
            spectators: Vec::new(),
            replays: Vec::new(),
            misbehave: Vec::new(),
            fault: Vec::new(),
            expect: BTreeMap::new(),
        }
    }
}

impl Default for Shape {
    fn default() -> Shape {
        Shape {
            hosts: 5,
            zones: 0,
            round_trip_ms: 0,
            gateways: 0,
            sidecars: 0,
            threads: 4,
            cores_per_machine: 0,
            transport: Transport::Tcp,
            standby: true,
            players: None,
        }
    }
}

impl Default for Population {
    fn default() -> Population {
        Population {
            name: String::new(),
            count: 100,
            fills_the_cell: false,
            arrive_s: None,
            stay_s: None,
            players: BTreeMap::from([("2".into(), 1.0)]),
            turn_hz: 10,
            length_turns: [36_000; 2],
            age_turns: [0; 2],
            inputs: Inputs::default(),
            snapshot_bytes: [20_000, 200_000],
            spectator_delay_turns: 0,
            predict: false,
        }
    }
}

impl Default for Surge {
    fn default() -> Surge {
        Surge { matches: DEFAULT_POPULATION.into(), share: 1.0, at_s: 10.0, for_s: 5.0, times: 4.0 }
    }
}

impl Default for Audience {
    fn default() -> Audience {
        let matches = DEFAULT_POPULATION.into();
        Audience { matches, count: 0, zipf: 1.1, join_s: [0.0, 60.0], stay_s: [3600.0; 2] }
    }
}

impl Default for Replays {
    fn default() -> Replays {
        Replays { per_s: 1.0 }
    }
}

impl Default for Misbehave {
    fn default() -> Misbehave {
        let matches = DEFAULT_POPULATION.into();
        Misbehave {
            matches,
            share: 0.01,
            players: 1,
            at_s: 0.0,
            for_s: 3600.0,
            kind: Misbehaviour::Slow,
        }
    }
}

impl Default for Fault {
    fn default() -> Fault {
        Fault {
            at_s: 20.0,
            for_s: None,
            target: Target::Busiest,
            kind: FaultKind::Kill,
            stolen: None,
        }
    }
}

impl Workload {
    /// Multiplies every count and rate by `factor`. A population that had matches keeps at least
    /// one.
    pub fn scale(&mut self, factor: f64) {
        let scaled = |count: u32| ((f64::from(count) * factor).round() as u32).max(count.min(1));
        self.matches.iter_mut().for_each(|it| it.count = scaled(it.count));
        self.spectators.iter_mut().for_each(|it| it.count = scaled(it.count));
        self.replays.iter_mut().for_each(|it| it.per_s *= factor);
    }
}

impl FaultKind {
    /// Whether a host under this fault certainly helps no majority to save a turn.
    pub fn stops_saving(self) -> bool {
        !matches!(
            self,
            FaultKind::SlowDisk | FaultKind::ClockJump | FaultKind::Drain | FaultKind::Starve
        )
    }
}

/// Returns the word that a workload file uses for a kind or a target.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "")
}
