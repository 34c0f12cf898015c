//! A damaged segment gives the right turns or an error. A forged one, whose directory has a right
//! checksum, may give wrong turns but nothing worse.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_server_storage::segment::{Block, SegmentId};
use ironfield_server_storage::{DataDir, Disk};
use std::sync::LazyLock;

const ID: SegmentId = SegmentId { group: GroupId([1; 6]), term: 2, count: 7 };
const HEADER: usize = 16;

fn block(room: u8) -> Block {
    let turns = (0..300).map(|at| (at % 17) as u8 * room).collect();
    Block { room: MatchId([room; 16]), first: 5, count: 3, turns, reports: vec![room; 9] }
}

static STORE: LazyLock<(DataDir, Vec<u8>, std::path::PathBuf)> = LazyLock::new(|| {
    let root = tempfile::tempdir().unwrap().keep();
    let data = DataDir::open(&root, NodeId(1), Disk::default()).unwrap();
    let blocks = [block(1), block(2)];
    let borrowed = blocks.iter().map(|Block { room, first, count, turns, reports }| Block {
        room: *room,
        first: *first,
        count: *count,
        turns: &turns[..],
        reports: &reports[..],
    });
    data.segments().write(ID, borrowed).unwrap();
    let path = std::fs::read_dir(root.join("segments")).unwrap().next().unwrap().unwrap().path();
    (data, std::fs::read(&path).unwrap(), path)
});

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| {
    let ((forged, edits), (data, sound, path)) = (input, &*STORE);
    let mut file = sound.clone();
    edits.iter().for_each(|edit| edit.apply(&mut file));
    if forged && let Some((header, rest)) = file.split_at_mut_checked(HEADER) {
        let len = u32::from_le_bytes(header[8..12].try_into().unwrap()) as usize;
        header[12..].copy_from_slice(&crc32fast::hash(&rest[..len.min(rest.len())]).to_le_bytes());
    }
    std::fs::write(path, &file).unwrap();
    let verified = data.segments().verify(ID).is_ok();
    for room in [1, 2] {
        match data.segments().read(ID, MatchId([room; 16])) {
            _ if forged => {}
            Ok(read) => assert_eq!(read, Some(Block { reports: Vec::new(), ..block(room) })),
            Err(_) => assert!(!verified),
        }
        match data.segments().read_reports(ID, MatchId([room; 16])) {
            _ if forged => {}
            Ok(read) => assert_eq!(read, block(room).reports),
            Err(_) => assert!(!verified),
        }
    }
});
