use crate::rig::Rig;
use ironfield_client::{Failure, Notice};
use ironfield_protocol::client::{CloseReason, ServerMessage, cut_off_detail};

/// A player that has had 5 turns sends two inputs, and a third once it has heard of 8. Returns which are called lost.
fn lost_when_keeping(turns: u32) -> Vec<usize> {
    let mut rig = Rig::playing(5);
    let mut sent = vec![rig.send(b"a"), rig.send(b"b")];
    (0..3).for_each(|_| _ = rig.close(&[], &[]));
    rig.hang_up(0);
    rig.welcome(1);
    sent.push(rig.send(b"c"));
    rig.say(1, ServerMessage::Bye { why: CloseReason::Ended, detail: &cut_off_detail(turns) });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::CutOff { turns })));
    let is_lost = |&at: &usize| rig.notices.contains(&Notice::InputLost { seq: sent[at] });
    let lost = Vec::from_iter((0..3).filter(is_lost));
    assert_eq!(rig.session.stats().inputs_waiting, 3 - lost.len());
    lost
}

#[test]
fn at_an_abort_the_waiting_inputs_are_lost_unless_a_kept_turn_that_never_came_may_hold_them() {
    assert_eq!([0, 3, 5].map(lost_when_keeping), [[0, 1, 2]; 3]);
    assert_eq!([6, 8].map(lost_when_keeping), [[2]; 2]);
    assert_eq!(lost_when_keeping(9), [0; 0]);
}
