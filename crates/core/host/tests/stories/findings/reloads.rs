//! An outvoted game loads the majority's state, for which its SDK makes a new connection.

use super::*;

const CAT: Seat = Seat(2);

/// Ann and Cat outvote Bob. Returns whether the timeline then says that he lost his connection.
fn is_line_blamed(reloads: bool) -> bool {
    let mut story = Story::lobby(&["ann", "bob", "cat"], Policy::default());
    let (seat, conn) = (CAT, 1000);
    let (epoch, generation, next_turn, login, link) = Default::default();
    story.tell(|feed| ToHost::Attach {
        feed,
        seat,
        conn,
        epoch,
        generation,
        next_turn,
        login,
        link,
    });
    story.tell(|feed| ToHost::Act { feed, seat, action: Action::Ready });
    [Seat(0), BOB].into_iter().for_each(|seat| story.connect(seat));
    story.players[BOB.index()].is_silent = true;
    let report = |story: &mut Story, turn, bobs_hash| {
        while story.turns() <= turn {
            story.run_ms(100);
        }
        for (seat, hash) in [(BOB, bobs_hash), (CAT, StateHash::default())] {
            story.tell(|feed| ToHost::Act { feed, seat, action: Action::Report { turn, hash } });
        }
    };
    (0..50).step_by(10).for_each(|turn| report(&mut story, turn, StateHash::default()));
    report(&mut story, 50, StateHash([1; 8]));
    story.run_ms(500);
    let Ok(Reply::Status(status)) = story.cell.call(HOSTS[0], Call::Inspect(story.id)) else {
        panic!()
    };
    assert_eq!(status.room.divergences.len(), 1);
    if reloads {
        story.disconnect(BOB, 0);
        story.cell.run_ms(15);
        story.connect(BOB);
        story.players[BOB.index()].is_silent = true;
        story.act(BOB);
    }
    (60..120).step_by(10).for_each(|turn| report(&mut story, turn, StateHash::default()));
    story.report().findings.iter().any(|it| it.kind == Kind::ConnectionLost)
}

#[test]
fn a_reload_after_a_desync_is_no_lost_connection() {
    assert!(!is_line_blamed(false));
    assert!(!is_line_blamed(true), "a reload is reported as a lost connection");
}
