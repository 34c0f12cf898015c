//! The HTTP API's calls on a host. Those about one group are passed on to its leader.

use crate::api::call::{Call, CallId, Refusal, Reply};
use crate::cell::placement;
use crate::host::state::Host;
use ironfield_protocol::GroupId;

impl Host {
    pub(super) fn on_call(&mut self, id: CallId, call: Call) {
        let cx = &mut self.cx;
        let reply = match call {
            Call::Place => placement::leader(&mut cx.cell, cx.now, &mut cx.rng).map(Reply::Host),
            Call::Allocate => return self.queue_allocation(id),
            Call::Claim { .. } | Call::ClaimAtHome { .. } | Call::FindKey(_) | Call::Clear(..) => {
                match self.key_group_for_calls() {
                    Ok(key_group) => return self.call_group(key_group, id, call),
                    Err(refusal) => Err(refusal),
                }
            }
            Call::Inspect(room)
            | Call::Peek(_, room)
            | Call::End(room)
            | Call::Officiate(room, _)
            | Call::Save(room, _)
            | Call::Recording(room)
                if cx.cell.register.disbanded_after_holds.contains_key(&room.group()) =>
            {
                Err(if self.tombstone_cannot_deny(room) {
                    Refusal::MayBeLost
                } else {
                    Refusal::NoSuchMatch
                })
            }
            Call::Create { id: room, .. }
            | Call::Preload { id: room, .. }
            | Call::Inspect(room)
            | Call::Peek(_, room)
            | Call::End(room)
            | Call::Officiate(room, _)
            | Call::Save(room, _)
            | Call::Recording(room) => match cx.cell.is_sealed(room.group()) {
                true => Err(match (self.refuse_for_sealed(room.group(), Some(room)), call) {
                    (Refusal::NoSuchMatch, Call::Preload { .. }) => Refusal::LoadingInterrupted,
                    (Refusal::NoSuchMatch, call) if !matches!(call, Call::Create { .. }) => {
                        Refusal::Sealed
                    }
                    (refusal, _) => refusal,
                }),
                false => return self.call_group(room.group(), id, call),
            },
            Call::List { .. } | Call::Search(..) => {
                self.scan_whole(&call).ok_or(Refusal::Unavailable)
            }
            Call::MaySave => Ok(Reply::Done),
            Call::Timeline(room) => self.copy_timeline(room),
            Call::Overview => Ok(Reply::Overview(self.overview())),
            Call::Processors(uses) => {
                cx.cell.shunning.processors = uses.into_iter().collect();
                Ok(Reply::Done)
            }
            Call::Drain(draining) => {
                cx.draining = draining;
                Ok(Reply::Done)
            }
            Call::GiveUp { .. }
            | Call::AcceptLoss(_)
            | Call::Destroyed(..)
            | Call::Decommission(..)
            | Call::Remove { .. }
            | Call::AcceptDamage(_)
            | Call::AcceptUntraced => {
                return self.on_order(id, call, None);
            }
            Call::AsOf(version, order) => return self.on_order(id, *order, Some(version)),
            Call::Init => self.init(None),
            Call::NoteEvidence(has_some) => {
                self.has_evidence = Some((has_some, Vec::new()));
                Ok(Reply::Done)
            }
            Call::NameEvidence(_, names) => {
                self.has_evidence = Some((true, names));
                Ok(Reply::Done)
            }
            Call::NoteRefounding(founding) => {
                if cx.cell.register.untraced.losses.insert(founding) {
                    return self.answer_when_saved(id);
                }
                Ok(Reply::Done)
            }
        };
        self.cx.out.reply(id, reply);
    }

    fn call_group(&mut self, group: GroupId, id: CallId, call: Call) {
        let cx = &mut self.cx;
        let is_loading = matches!(call, Call::Preload { .. });
        let denial = if is_loading { Refusal::LoadingInterrupted } else { Refusal::NoSuchMatch };
        if cx.cell.tombstones().contains(group) {
            return cx.out.reply(id, Err(denial));
        }
        let is_held = self.replicas.wake(group).is_some();
        if let Some(mut leading) = self.replicas.leading(group, cx) {
            return leading.on_call(id, call);
        }
        if self.replicas.get(group).is_some_and(|replica| replica.has_stopped(group, cx)) {
            return cx.out.reply(id, Err(Refusal::LogLost(group)));
        }
        let hint = cx.cell.last_leader(group);
        let is_for_keys = matches!(
            call,
            Call::Claim { .. } | Call::ClaimAtHome { .. } | Call::FindKey(_) | Call::Clear(..)
        );
        if !is_for_keys && !is_held && cx.cell.possible_holder(group, cx.me()).is_none() {
            if !cx.cell.is_connected(cx.now) {
                cov_mark::hit!(isolated_host_asked_about_an_unknown_group);
            }
            return self.look_up(group, id, denial);
        }
        let hint = hint.filter(|&host| host != cx.me() && !cx.cell.is_silent(cx.now, host));
        cx.out.reply(id, Err(Refusal::NotLeader { hint }));
    }
}
