use crate::rig::Rig;
use ironfield_client::{Failure, Notice};
use ironfield_protocol::client::{CloseReason, ServerMessage, cut_off_detail};

/// A live copy or a replica that returns can add turns to an aborted match, so those may hold any input that was sent.
#[test]
fn at_an_abort_only_the_inputs_that_were_never_sent_are_called_lost() {
    let mut rig = Rig::playing(5);
    let sent = rig.send(b"a");
    rig.hang_up(0);
    let unsent = rig.send(b"b");
    rig.say(1, ServerMessage::Bye { why: CloseReason::Ended, detail: &cut_off_detail(5) });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::CutOff { turns: 5 })));
    let is_lost = |seq| rig.notices.contains(&Notice::InputLost { seq });
    assert_eq!([sent, unsent].map(is_lost), [false, true]);
}
