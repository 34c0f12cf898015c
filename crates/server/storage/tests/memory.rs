//! A shortage of memory says nothing about a file. The limit is the whole process's, so this file has one test.

use ironfield_protocol::replay::stream::{self, StreamError, Turns};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_server_storage::segment::{Block, SegmentError, SegmentId};
use ironfield_server_storage::{DataDir, Disk, is_shortage};
use rlimit::Resource;
use std::io::{self, Cursor};

const LOG_OF_TOO_MUCH: u32 = 26;

fn short_of_memory<T>(work: impl FnOnce() -> T) -> T {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let used = status.lines().find_map(|line| line.strip_prefix("VmData:")).unwrap();
    let used_kib: u64 = used.trim_end_matches("kB").trim().parse().unwrap();
    let (soft, hard) = Resource::DATA.get().unwrap();
    Resource::DATA.set((used_kib << 10) + (1 << (LOG_OF_TOO_MUCH - 2)), hard).unwrap();
    let outcome = work();
    Resource::DATA.set(soft, hard).unwrap();
    outcome
}

#[test]
fn a_shortage_of_memory_passes_neither_for_damage_nor_for_a_bad_replay() {
    let root = tempfile::tempdir().unwrap();
    let dir = DataDir::open(root.path(), NodeId(1), Disk::default()).unwrap();
    let (id, room) = (SegmentId { group: GroupId([7; 6]), term: 2, count: 3 }, MatchId([1; 16]));
    let turns = vec![0; 1 << LOG_OF_TOO_MUCH];
    let block = Block { room, first: 0, count: 1, turns: &turns[..], reports: &[][..] };
    dir.segments().write(id, [block]).unwrap();
    let read_segment = || dir.segments().read(id, room).map(drop);

    let file = Replay::new(Header::default()).write(Codec::Plain);
    let mut body = stream::unpack(Cursor::new(file.clone()), file.len() as u64).unwrap();
    let mut packer = zstd::Encoder::new(Vec::new(), 1).unwrap();
    packer.window_log(LOG_OF_TOO_MUCH).unwrap();
    io::copy(&mut body, &mut packer).unwrap();
    let packed = packer.finish().unwrap();
    let read_replay = || {
        let body = zstd::Decoder::new(Cursor::new(packed.clone())).unwrap();
        Turns::new(Box::new(body), usize::MAX)?;
        Ok::<_, StreamError>(())
    };

    let outcomes = short_of_memory(|| (read_segment(), read_replay()));
    let (Err(SegmentError::Io(first)), Err(StreamError::Io(second))) = &outcomes else {
        panic!("{outcomes:?}")
    };
    assert!(is_shortage(first) && is_shortage(second), "{outcomes:?}");
    assert!(read_segment().is_ok() && read_replay().is_ok());
}
