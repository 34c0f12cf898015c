//! An operator's commands to go on with the archive as it is now, whatever it lacks.

use super::state::{CellView, Identity};
use super::verdict::{Record, Verdict, Whereabouts, judge};
use crate::keeper::COPIES_NEEDED;
use crate::lookup::Lookup;
use crate::standing::FOLDERS;
use ironfield_protocol::{NodeId, frame};

/// The hosts that were asked for their whereabouts, each with its answer unless it was silent.
pub type Answers = Vec<(NodeId, Option<Whereabouts>)>;

/// What hosts find that can all look in the same place.
pub struct Sightings(Vec<(NodeId, Whereabouts)>);

impl Sightings {
    fn all(&self) -> impl Iterator<Item = &Whereabouts> {
        self.0.iter().map(|(_, it)| it)
    }

    fn moves(&self) -> Option<u64> {
        self.all().filter_map(|host| Some(host.record.as_ref()?.moves)).max()
    }

    fn digest(&self) -> u64 {
        let found = self.all().map(|host| (host.episode, &host.mark, host.restore));
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &(self.moves(), Vec::from_iter(found)));
        u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"))
    }

    /// Fails unless things stand as [`Identity::pending_move`] found them. Returns whether the store must be
    /// marked before the move can be accepted.
    pub fn prepare_move(&self, as_of: u64) -> Result<bool, String> {
        match self.digest() == as_of {
            true => Ok(self.all().all(|host| host.mark == Lookup::Absent)),
            false => Err("the archive has changed since the command was given".into()),
        }
    }
}

/// Whether its folder has no mark, and its data directory remembers none.
fn is_wiped(host: &Whereabouts) -> bool {
    host.place == FOLDERS && host.mark == Lookup::Absent && host.right_at.is_none()
}

/// Whether it is on a backup, or has lost its data directory and kept its folder.
fn is_old(host: &Whereabouts) -> bool {
    host.comparers.is_old() || host.restore.is_some()
}

fn those(
    answers: &Answers,
    is_wanted: impl Fn(&Whereabouts) -> bool,
) -> Vec<(NodeId, &Whereabouts)> {
    let heard = answers.iter().filter_map(|(host, answer)| Some((*host, answer.as_ref()?)));
    heard.filter(|(_, it)| is_wanted(it)).collect()
}

impl Identity {
    /// Takes an operator's word that the disk of `lost` is gone for good. `loss` names the command, so that it counts
    /// once however often it is given. One that `is_new` also covers what that disk shared with the one host among
    /// the `others` that is known to be wiped, unless a move may have left objects with that one alone. So it does
    /// with each host that is on a backup, unless that needs a command in any case.
    pub fn accept_loss(&mut self, lost: NodeId, loss: u64, is_new: bool, others: &Answers) {
        // A repeated command comes too late to tell how things stood.
        if !is_new {
            return self.write_off(&[lost], &[], loss);
        }
        let mut old = those(others, |it| is_old(it) && !it.awaits_command);
        old.retain(|&(host, _)| !self.roster.may_have_last_copies(host));
        self.excuse(&old);
        let mut hosts = Vec::from_iter(those(others, is_wiped).into_iter().map(|it| it.0));
        if hosts.len() >= COPIES_NEEDED {
            hosts.clear();
        }
        hosts.retain(|&wiped| self.roster.is_copied_since_move(wiped));
        hosts.push(lost);
        // These may have been restored since the lost host last compared folders with them.
        let doubted = others
            .iter()
            .filter(|(_, it)| it.as_ref().is_none_or(|it| !it.comparers.include(lost)));
        self.write_off(&hosts, &Vec::from_iter(doubted.map(|it| it.0)), loss);
    }

    /// An operator has had these hosts go on without what their disks have lost. If two of them have lost
    /// their folders with those disks, or are on backups, or one of each, that need not be accepted a second time.
    /// Returns whether that is so.
    pub fn accept_damage(&mut self, hosts: &Answers) -> bool {
        let wiped = Vec::from_iter(those(hosts, is_wiped).into_iter().map(|it| it.0));
        let old = those(hosts, |it| is_old(it) && !is_wiped(it));
        if wiped.len() + old.len() < COPIES_NEEDED {
            return false;
        }
        let (restored, loss) = (self.excuse(&old), self.rng.u64(..));
        let is_news = !wiped.is_empty() || !restored.is_empty();
        if is_news {
            self.write_off(&wiped, &restored, loss);
        }
        is_news
    }

    /// Records that the folders which these hosts have lost are gone for good. The `doubted` hosts may lack
    /// what they had shared with those.
    pub fn write_off(&mut self, hosts: &[NodeId], doubted: &[NodeId], loss: u64) {
        self.roster.write_off(hosts, loss);
        self.roster.widen_loss(loss, doubted);
        self.prompts.identify = true;
    }

    /// Notes that a host is being removed, so that one which takes its id later is new.
    pub fn forget(&mut self, host: NodeId) {
        self.roster.begin_life(host);
        self.prompts.identify = true;
    }

    /// Goes on without what these disks have lost, and returns the hosts for which that is news: those whose
    /// restore is known, whose folder is in place, and which no command has covered.
    fn excuse(&mut self, disks: &[(NodeId, &Whereabouts)]) -> Vec<NodeId> {
        let excuse = |&(host, disk): &(NodeId, &Whereabouts)| {
            let (restore, is_marked) =
                (disk.restore?.number, matches!(disk.mark, Lookup::Found(_)));
            (is_marked && !self.roster.is_excused(host, restore)).then(|| {
                self.roster.excuse(restore);
                // The disk that it had before must give way if it turns up, and this one must still be missed.
                self.roster.begin_life(host);
                self.roster.note(host, None);
                host
            })
        };
        disks.iter().filter_map(excuse).collect()
    }

    /// Fails unless each host has answered, and can look where this one does.
    pub fn sightings(&self, answers: Answers) -> Result<Sightings, String> {
        let (me, own) = (self.me(), &self.config.place);
        let check = |(host, answer): (NodeId, Option<Whereabouts>)| match answer {
            None => Err(format!("host {host} does not answer")),
            Some(Whereabouts { place, .. }) if place != *own => {
                Err(format!("host {host} is set to use {place}, and host {me} {own}"))
            }
            Some(it) if !it.is_readable() => Err(format!("host {host} cannot read its archive")),
            Some(it) if it.is_foreign(&self.config.cluster) => Err(format!(
                "host {host} finds another cluster's archive; to take that over, delete `cells` in it"
            )),
            Some(it) => Ok((host, it)),
        };
        answers.into_iter().map(check).collect::<Result<_, _>>().map(Sightings)
    }

    /// If some of the hosts wait for an operator to accept a move, a digest of how things stand.
    pub fn pending_move(&self, cell: &CellView, sightings: &Sightings) -> Option<u64> {
        let (all, setting) = (Vec::from_iter(sightings.all()), self.setting(cell));
        let awaits_command = |host: &&Whereabouts| {
            host.awaits_command
                || matches!(
                    judge(host, &all, &setting).1,
                    Verdict::Wrong(_) | Verdict::Displaced(_) | Verdict::Wiped | Verdict::Unproven
                )
        };
        all.iter().any(awaits_command).then(|| sightings.digest())
    }

    /// Takes the archive that all the hosts are set to use for the cell's, whatever it lacks. In a bucket, they
    /// must have looked for a token of this host's.
    pub fn accept_move(&mut self, sightings: &Sightings) -> Result<(), String> {
        let place = self.config.place.clone();
        let mark = sightings.all().find_map(|host| host.mark.clone().found());
        let mark = mark.ok_or("the archive has not kept its mark")?;
        let is_shared = sightings.all().all(|host| host.sees_token);
        if !self.is_folder() && !is_shared {
            return Err(format!("the hosts find different archives at {place}"));
        }
        let moves = sightings.moves().unwrap_or(0) + 1;
        self.own.record = Some(Record { moves, place, mark });
        self.roster.begin_move(moves);
        if self.is_folder() {
            // Any of them may have the only copies, and be wiped before it hears of this command.
            for (host, found) in &sightings.0 {
                self.roster.note(*host, found.folder);
                found.restore.into_iter().for_each(|it| self.roster.excuse(it.number));
            }
        }
        if is_shared {
            self.own.right_at = Some(moves);
        }
        Ok(())
    }
}
