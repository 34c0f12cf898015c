//! Saved states in C#, and so in C. `States.cs` plays the edge with the messages that this file writes for it.

use crate::compilers::{compile_csharp, csharp_command};
use crate::start;
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, ServerMessage, SnapshotHeader, Welcome,
};
use ironfield_protocol::lean::ActionReader;
use ironfield_protocol::limits::CHUNK_BYTES_MAX;
use ironfield_protocol::{Link, MatchSpec, Seat, frame};

#[test]
fn csharp_vouches_only_for_bytes_that_it_has_and_moves_states_of_every_size() {
    let running = start(Transport::Tcp);
    compile_csharp(&running, "States", &["crates/server/cli/tests/clients/States.cs"]);
    let folder = running.dir.path();
    let write = |name: &str, messages: &[ServerMessage]| {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| frame::put(&mut bytes, message));
        std::fs::write(folder.join(name), bytes).unwrap();
    };
    let run = |case: &str, len: u32| {
        let arguments = [folder.to_str().unwrap(), case, &len.to_string()];
        let output = csharp_command(&running, "States", &arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        std::fs::read(folder.join("sent")).unwrap()
    };
    let spec = MatchSpec { snapshot_bytes_max: 64 << 20, ..MatchSpec::default() };
    let welcome = |head| {
        let (spec, seat) = (spec.clone(), Some(Seat(0)));
        ServerMessage::Welcome(Welcome { spec, seat, head, first_seq: 0, silence_ms: u32::MAX })
    };
    write("welcome", &[welcome(0)]);
    write("wanted", &[ServerMessage::UploadWanted { turn: 3 }]);
    write("pongs", &vec![ServerMessage::Pong { token: 1 }; 32]);

    let sent = run("throw", 0);
    let said = Vec::from_iter(actions(&sent).into_iter().filter_map(|action| match action {
        Action::Vouch(claim) => Some(format!("vouch {} of {} bytes", claim.turn, claim.len)),
        Action::Upload { turn, .. } => Some(format!("upload {turn}")),
        Action::CannotUpload { turn } => Some(format!("cannot upload {turn}")),
        _ => None,
    }));
    assert_eq!(said, ["vouch 3 of 8 bytes", "cannot upload 3", "vouch 4 of 9 bytes"]);

    for len in [0, 1 << 20, 64 << 20] {
        let (sent, mut packed, mut claims) = (run("upload", len), Vec::new(), Vec::new());
        for action in actions(&sent) {
            match action {
                Action::Vouch(claim) => claims.push(claim),
                Action::Upload { bytes, .. } => packed.extend_from_slice(bytes),
                _ => {}
            }
        }
        let (link, packed_len) = (Link::genesis(&spec), packed.len() as u32);
        let header = ServerMessage::Snapshot(SnapshotHeader { claim: claims[0], link, packed_len });
        let chunks = packed.chunks(CHUNK_BYTES_MAX).map(ServerMessage::Chunk);
        write("snapshot", &Vec::from_iter([welcome(4), header].into_iter().chain(chunks)));
        run("download", len);
    }
}

fn actions(sent: &[u8]) -> Vec<Action<'_>> {
    let mut reader = ActionReader::default();
    let messages = frame::each(sent).map(|body| reader.read(body.unwrap()).unwrap());
    messages
        .filter(|it| Aside::of(*it).is_none())
        .filter_map(|it| if let ClientMessage::Act(it) = it { Some(it) } else { None })
        .collect()
}
