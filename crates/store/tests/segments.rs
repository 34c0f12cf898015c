//! A segment gives back the right block or an error, whatever happens to its bytes.

use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_store::segment::{Block, SegmentError, SegmentId};
use ironfield_store::{DataDir, Disk, Switches};
use std::fs;

const ID: SegmentId = SegmentId { group: GroupId([7; 6]), number: 3 };

fn block(room: u8) -> Block {
    let mut random = fastrand::Rng::with_seed(room.into());
    Block {
        room: MatchId([room; 16]),
        first: 300,
        count: 20,
        turns: (0..200).map(|_| random.u8(..4)).collect(),
        reports: vec![room; room.into()],
    }
}

fn with_segment(disk: Disk) -> (tempfile::TempDir, DataDir) {
    let root = tempfile::tempdir().unwrap();
    let dir = DataDir::open(root.path(), NodeId(1), disk).unwrap();
    let blocks = [block(0), block(9)];
    let borrowed = blocks.iter().map(|block| Block {
        room: block.room,
        first: block.first,
        count: block.count,
        turns: &block.turns[..],
        reports: &block.reports[..],
    });
    dir.segments().write(ID, borrowed).unwrap();
    (root, dir)
}

#[test]
fn a_written_segment_outlives_a_power_cut() {
    let disk = Disk::with_faults(Switches::default);
    let (_root, dir) = with_segment(disk.clone());
    disk.cut_power().unwrap();
    assert_eq!(dir.segments().list().unwrap(), [ID]);
    for room in [0, 9] {
        assert_eq!(dir.segments().read(ID, block(room).room).unwrap(), Some(block(room)));
    }
    assert_eq!(dir.segments().read(ID, block(1).room).unwrap(), None);
}

#[test]
fn every_flip_and_every_cut_is_noticed() {
    let (root, dir) = with_segment(Disk::default());
    let segments = dir.segments();
    let good = segments.read_raw(ID).unwrap();
    let path = root.path().join(format!("segments/{}-3.seg", ID.group));
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 0x80;
        for bad in [&flipped[..], &good[..at]] {
            assert!(matches!(segments.install(ID, bad), Err(SegmentError::Damaged)));
            fs::write(&path, bad).unwrap();
            assert!(matches!(segments.verify(ID), Err(SegmentError::Damaged)));
            if let Ok(read) = segments.read(ID, block(9).room) {
                assert_eq!(read, Some(block(9)));
            }
        }
    }
}

#[test]
fn a_peers_copy_replaces_a_lost_segment_and_no_other() {
    let (_root, dir) = with_segment(Disk::default());
    let segments = dir.segments();
    let copy = segments.read_raw(ID).unwrap();
    segments.delete(ID).unwrap();
    assert!(matches!(segments.verify(ID), Err(SegmentError::Missing)));
    assert!(segments.install(SegmentId { number: 4, ..ID }, &copy).is_err());
    segments.install(ID, &copy).unwrap();
    assert_eq!(segments.list().unwrap(), [ID]);
    assert_eq!(segments.read(ID, block(9).room).unwrap(), Some(block(9)));
}
