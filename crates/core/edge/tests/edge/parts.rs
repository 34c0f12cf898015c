//! The room's requests for the parts of a state that diverged.

use crate::rig::*;
use ironfield_protocol::client::Aside;
use ironfield_protocol::frame;

#[test]
fn only_a_game_with_parts_is_asked_for_them_and_it_is_heard_once_for_each_request() {
    let mut rig = Rig::new();
    let clients = [rig.player(0, 0), rig.player(1, 0)];
    let say = |rig: &mut Rig, client, aside: Aside| {
        let mut bytes = Vec::new();
        aside.put(&mut bytes);
        rig.says(client, &frame::decode(frame::each(&bytes).next().unwrap().unwrap()).unwrap());
        rig.wait_ms(20);
    };
    let answer = Aside::Parts { turn: 10, hash: 7.into(), parts: b"\0" };
    say(&mut rig, clients[0], Aside::HasParts);
    say(&mut rig, clients[0], answer);
    let feed = rig.hosts[0].feed.unwrap();
    for seat in [0, 1].map(Seat) {
        rig.host_says(0, &ToEdge::PartsWanted { feed, seat, turn: 10 });
    }
    clients.repeat(2).into_iter().for_each(|client| say(&mut rig, client, answer));
    let asked = |it| if let ServerMessage::PartsWanted { turn } = it { Some(turn) } else { None };
    assert_eq!(clients.map(|it| rig.clients[it].pick(asked)), [vec![10], vec![]]);
    assert_eq!(rig.hosts[0].count(|it| matches!(it, ToHost::Parts { .. })), 1);
}
