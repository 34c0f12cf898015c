//! The body of `POST /v1/matches/{id}/fork`. Whatever it leaves out is as in the parent.

use ironfield_core_host::NewMatch;
use ironfield_core_room::Heritage;
use ironfield_protocol::api::{CreateMatch, MatchStatus};
use ironfield_protocol::api::{LABEL_BYTES_MAX, schema};
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, TurnNumber};
use ironfield_server_rpc::{Error, Result};
use schemars::JsonSchema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The body of `POST /v1/matches/{id}/fork`. The label, the players and each member of `spec` and `policy` that is left
/// out are as in the parent.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ForkRequest {
    /// How many of the parent's turns to keep. By default, all that come before it began to end.
    pub turns: Option<TurnNumber>,
    /// The `seats`, `turn_hz`, `seed`, `setup` and `build` cannot change.
    #[schemars(with = "schema::Changes<MatchSpec>")]
    spec: MatchSpec,
    /// Its limit counts bytes of UTF-8.
    #[schemars(length(max = LABEL_BYTES_MAX))]
    label: Option<String>,
    /// An entry for each seat, in order. `None` leaves that seat open.
    #[schemars(transform = schema::players)]
    players: Option<Vec<Option<String>>>,
    #[schemars(with = "schema::Changes<Policy>")]
    policy: Policy,
    /// By default, any open cell of the region that has room.
    cell: Option<CellId>,
    /// By default, the parent's region, or else that of the node which is asked. It cannot be given with `cell`.
    region: Option<String>,
    /// For how many seconds the passes can be used to connect.
    #[schemars(transform = schema::ticket_ttl)]
    pub ticket_ttl_s: Option<u32>,
    /// The body itself, since parsed settings cannot tell one that was left out from its default.
    #[serde(skip)]
    body: Value,
}

impl ForkRequest {
    pub fn with_body(self, body: Value) -> Result<ForkRequest> {
        // Serde takes a list for a struct, and the settings in one would go unseen.
        if [&body, &body["spec"], &body["policy"]].iter().any(|it| it.is_array()) {
            return Err(Error::bad_request(
                "the body, its `spec` and its `policy` must be objects",
            ));
        }
        Ok(ForkRequest { body, ..self })
    }

    /// As much of the fork as needs no parent, which is enough to find one that an earlier try has made.
    pub fn without_parent(&self) -> Result<NewMatch> {
        let players = Registration::players_of(self.players.as_deref().unwrap_or_default());
        Ok(NewMatch {
            spec: MatchSpec::default(),
            label: String::new(),
            registration: Registration {
                players: players.map_err(Error::bad_request)?,
                ..Registration::default()
            },
            recorded: true,
            key: None,
            cell: self.cell,
            region: self.region.clone(),
        })
    }

    pub fn names_nobody(&self) -> bool {
        self.players.as_ref().is_some_and(Vec::is_empty)
    }

    /// Fails if the parent may have lost an official's commands, and the request leaves the players to it.
    pub fn ensure_players_are_known(&self, parent: &MatchStatus) -> Result<()> {
        if parent.is_sealed() && self.players.is_none() {
            return Err(Error::bad_request(
                "the match was sealed, so its last turns, removals and substitutions may be lost: \
                 give the fork's `players`, with null for each seat that must stay empty, or [] \
                 if the match names none",
            ));
        }
        Ok(())
    }

    /// The settings of the fork of `parent` that has this heritage.
    pub fn settings(&self, parent: &MatchStatus, heritage: &Heritage) -> Result<CreateMatch> {
        let (old, spec) = (&parent.spec, changed(&parent.spec, self.given("spec", &self.spec)));
        let fixed = [
            ("seats", spec.seats == old.seats),
            ("turn_hz", spec.turn_hz == old.turn_hz),
            ("seed", spec.seed == old.seed),
            ("setup", spec.setup == old.setup),
            ("build", spec.build == old.build),
        ];
        if let Some((field, _)) = fixed.iter().find(|(_, is_same)| !is_same) {
            return Err(Error::bad_request(format_args!(
                "`spec.{field}` must be the parent's, since its turns were played with that"
            )));
        }
        let players = self.players.clone().map_or_else(|| heritage.players(), Ok);
        Ok(CreateMatch {
            spec,
            label: self.label.as_ref().unwrap_or(&parent.label).clone(),
            players: players.map_err(Error::bad_request)?,
            policy: changed(&parent.policy, self.given("policy", &self.policy)),
            cell: self.cell,
            region: self.region.clone(),
            ticket_ttl_s: self.ticket_ttl_s,
        })
    }

    /// Tells a retry from another request with the same idempotency key. Nothing of the parent but its id has a part
    /// in it, since that may have played on in between.
    pub fn fingerprint(&self, parent: MatchId) -> Digest {
        let (spec, policy) = (self.given("spec", &self.spec), self.given("policy", &self.policy));
        let place = self.region.as_ref().map_or(json!(self.cell), |region| json!(region));
        let all = json!([parent, self.turns, spec, self.label, self.players, policy, place]);
        Digest::of(all.to_string().as_bytes())
    }

    /// The members of `settings` that the body has under `name`.
    fn given(&self, name: &str, settings: &impl Serialize) -> Vec<(String, Value)> {
        let Value::Object(all) = json!(settings) else { unreachable!("settings are a struct") };
        all.into_iter().filter(|(field, _)| !self.body[name][field].is_null()).collect()
    }
}

fn changed<T: Serialize + DeserializeOwned>(settings: &T, changes: Vec<(String, Value)>) -> T {
    let mut settings = json!(settings);
    changes.into_iter().for_each(|(field, value)| settings[field] = value);
    serde_json::from_value(settings).expect("each member has come from such a value")
}
