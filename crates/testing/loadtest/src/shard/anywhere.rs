//! Creates the bots' matches as a backend does that leaves the choice of cell to the cluster.

use crate::api::{self, ApiError};
use crate::context::{Finished, ShardContext};
use crate::keyed_creates::RETRY_FOR;
use crate::plan::MatchKey;
use crate::tally::KeyedCreate;
use crate::{clock, lock};
use ironfield_protocol::Time;
use ironfield_protocol::api::{CreateMatch, Created};

fn request(context: &ShardContext, key: MatchKey) -> CreateMatch {
    let (spec, label) = (context.plan.match_plan(key).spec, context.label(key));
    CreateMatch { spec, label, ..CreateMatch::default() }
}

/// Takes a new idempotency key whenever one needs a cell that is down. The time counts from when the match was `due`.
pub fn create(context: &ShardContext, key: MatchKey, due: Time) -> Result<Created, ApiError> {
    let (api, request) = (context.api_for(key.slot), request(context, key));
    let (mut keys_given_up, mut attempts) = (0, 0);
    let created = api::retry_for(RETRY_FOR, || {
        attempts += 1;
        let idempotency_key = format!("{}/{keys_given_up}", request.label);
        let answer = api.create_at_several(&idempotency_key, &request);
        keys_given_up += u32::from(answer.as_ref().is_err_and(ApiError::needs_a_dead_cell));
        lock(&context.known_matches).idempotency_keys.insert(key, idempotency_key);
        answer
    });
    let entry = KeyedCreate {
        was_retried: attempts > 1,
        has_failed: created.is_err(),
        ..timed(context, due)
    };
    lock(&context.tally).keyed_creates.push(entry);
    created
}

/// Repeats the create of a match that has ended, which must get the same match.
pub fn repeat(context: &ShardContext, Finished { key, id, .. }: Finished) {
    let Some(idempotency_key) = lock(&context.known_matches).idempotency_keys.remove(&key) else {
        return;
    };
    let began = clock::now();
    let answer =
        context.api_for(key.slot).create_at_several(&idempotency_key, &request(context, key));
    if let Ok(created) = answer {
        let entry = KeyedCreate {
            is_repeat: true,
            is_duplicate: created.status.id != id,
            ..timed(context, began)
        };
        lock(&context.tally).keyed_creates.push(entry);
    }
}

fn timed(context: &ShardContext, from: Time) -> KeyedCreate {
    let (at_ms, took_ms) = (context.window.run_ms(from), (clock::now() - from).as_millis() as u32);
    KeyedCreate { at_ms, took_ms, ..KeyedCreate::default() }
}
