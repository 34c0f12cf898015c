//! A segment gives back the right block or an error, whatever happens to its bytes.

use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_server_storage::segment::{Block, SegmentError, SegmentId, Segments};
use ironfield_server_storage::{DataDir, Disk, Switches};
use std::fs;

const ID: SegmentId = SegmentId { group: GroupId([7; 6]), term: 2, count: 3 };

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

/// The room's turns and its reports.
fn read_whole(segments: &Segments, room: MatchId) -> Result<Option<Block>, SegmentError> {
    let reports = segments.read_reports(ID, room)?;
    Ok(segments.read(ID, room)?.map(|block| Block { reports, ..block }))
}

#[test]
fn a_written_segment_outlives_a_power_cut() {
    let disk = Disk::with_faults(Switches::default);
    let (_root, dir) = with_segment(disk.clone());
    disk.cut_power().unwrap();
    assert_eq!(dir.segments().list().unwrap(), [ID]);
    for room in [0, 9] {
        assert_eq!(read_whole(dir.segments(), block(room).room).unwrap(), Some(block(room)));
    }
    assert_eq!(read_whole(dir.segments(), block(1).room).unwrap(), None);
}

#[test]
fn every_flip_and_every_cut_is_noticed() {
    let (root, dir) = with_segment(Disk::default());
    let segments = dir.segments();
    let good = segments.read_raw(ID).unwrap();
    let path = root.path().join(format!("segments/{ID}.seg"));
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 0x80;
        for bad in [&flipped[..], &good[..at]] {
            fs::write(&path, &good).unwrap();
            segments.install(ID, bad).unwrap();
            assert_eq!(fs::read(&path).unwrap(), good, "a damaged copy spoiled a sound one");
            fs::write(&path, bad).unwrap();
            assert!(matches!(segments.install(ID, bad), Err(SegmentError::Damaged)));
            assert!(matches!(segments.verify(ID), Err(SegmentError::Damaged)));
            if let Ok(read) = read_whole(segments, block(9).room) {
                assert_eq!(read, Some(block(9)));
            }
            if let Ok(read) = segments.read(ID, block(9).room) {
                assert_eq!(read.unwrap().turns, block(9).turns);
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
    assert!(segments.install(SegmentId { count: 4, ..ID }, &copy).is_err());
    segments.install(ID, &copy).unwrap();
    assert_eq!(segments.list().unwrap(), [ID]);
    assert_eq!(read_whole(segments, block(9).room).unwrap(), Some(block(9)));
}

#[test]
fn copies_that_are_damaged_in_different_places_make_a_sound_one() {
    let (root, dir) = with_segment(Disk::default());
    let (segments, mut random) = (dir.segments(), fastrand::Rng::with_seed(1));
    let good = segments.read_raw(ID).unwrap();
    let path = root.path().join(format!("segments/{ID}.seg"));
    let flipped = |places: &[usize]| {
        let mut copy = good.clone();
        places.iter().for_each(|&at| copy[at] ^= 4);
        copy
    };
    for round in 0..good.len() {
        // The index's length is in bytes 8 to 11, and one of the copies must have it right.
        let mut places: Vec<_> = (12..good.len()).filter(|&at| at != round).collect();
        random.shuffle(&mut places);
        places[0] = round;
        fs::write(&path, flipped(&places[..4])).unwrap();
        segments.install(ID, &flipped(&places[4..8])).unwrap();
        assert_eq!(fs::read(&path).unwrap(), good, "with damage at {:?}", &places[..8]);
    }

    // Long runs of damage in one piece: a file that is cut short, and a stretch of zeros.
    let mut zeroed = good.clone();
    zeroed[good.len() - 80..good.len() - 55].fill(0);
    fs::write(&path, &good[..good.len() - 45]).unwrap();
    segments.install(ID, &zeroed).unwrap();
    assert_eq!(fs::read(&path).unwrap(), good);
}

#[test]
fn a_piece_that_is_damaged_in_both_copies_costs_only_its_own_room() {
    let (root, dir) = with_segment(Disk::default());
    let segments = dir.segments();
    let mut other = segments.read_raw(ID).unwrap();
    *other.last_mut().unwrap() ^= 1;
    let mut own = other.clone();
    own[20] ^= 1;
    fs::write(root.path().join(format!("segments/{ID}.seg")), own).unwrap();
    assert!(read_whole(segments, block(0).room).is_err());
    assert!(matches!(segments.install(ID, &other), Err(SegmentError::Damaged)));
    assert_eq!(read_whole(segments, block(0).room).unwrap(), Some(block(0)));
    assert!(read_whole(segments, block(9).room).is_err());
}

#[test]
fn damage_to_hash_reports_costs_no_turn() {
    let (root, dir) = with_segment(Disk::default());
    let (segments, room) = (dir.segments(), block(9).room);
    let mut file = segments.read_raw(ID).unwrap();
    *file.last_mut().unwrap() ^= 1;
    fs::write(root.path().join(format!("segments/{ID}.seg")), file).unwrap();
    assert!(segments.read_reports(ID, room).is_err());
    assert_eq!(segments.read(ID, room).unwrap().unwrap().turns, block(9).turns);
}

#[test]
fn a_host_without_a_segment_makes_one_from_the_damaged_copies_that_it_is_sent() {
    let (_root, dir) = with_segment(Disk::default());
    let segments = dir.segments();
    let good = segments.read_raw(ID).unwrap();
    // The first two places are in the index.
    for places in [[20, 22], [good.len() - 60, good.len() - 40]] {
        segments.delete(ID).unwrap();
        let is_whole = places.map(|at| {
            let mut copy = good.clone();
            copy[at] ^= 1;
            segments.install(ID, &copy).is_ok()
        });
        assert_eq!(is_whole, [false, true]);
        assert_eq!(segments.read_raw(ID).unwrap(), good);
    }
}

#[test]
fn a_trimmed_segment_keeps_the_rooms_that_are_named_unless_one_is_damaged() {
    let (root, dir) = with_segment(Disk::default());
    let (segments, kept) = (dir.segments(), block(9));
    let path = root.path().join(format!("segments/{ID}.seg"));
    let whole = segments.read_raw(ID).unwrap();
    let damaged = &whole[..whole.len() - 1];
    fs::write(&path, damaged).unwrap();
    assert!(segments.trim(ID, &[kept.room]).is_err() && fs::read(&path).unwrap() == damaged);

    fs::write(&path, &whole).unwrap();
    segments.trim(ID, &[kept.room]).unwrap();
    assert!(segments.verify(ID).unwrap() < whole.len());
    assert_eq!(read_whole(segments, block(0).room).unwrap(), None);
    assert_eq!(read_whole(segments, kept.room).unwrap(), Some(kept));
}

#[test]
fn a_trimmed_copy_and_a_whole_one_mend_each_other() {
    let (root, dir) = with_segment(Disk::default());
    let (segments, kept) = (dir.segments(), block(9));
    let path = root.path().join(format!("segments/{ID}.seg"));
    let whole = segments.read_raw(ID).unwrap();
    segments.trim(ID, &[kept.room]).unwrap();
    let trimmed = segments.read_raw(ID).unwrap();
    // The damage is in the index, at two places in the room's turns, or in its reports.
    let flipped = |file: &[u8], place: usize| {
        let mut file = file.to_vec();
        let at = [20, file.len() - 70, file.len() - 40, file.len() - 1][place];
        file[at] ^= 1;
        file
    };
    for (own, other) in [(&whole, &trimmed), (&trimmed, &whole)] {
        for (here, there) in (0..16).map(|it| (it / 4, it % 4)).filter(|(a, b)| a != b) {
            fs::write(&path, flipped(own, here)).unwrap();
            segments.install(ID, &flipped(other, there)).unwrap();
            assert_eq!(read_whole(segments, kept.room).unwrap().as_ref(), Some(&kept));
        }
    }
}

#[test]
fn segments_of_one_count_and_different_terms_have_files_of_their_own() {
    let (_root, dir) = with_segment(Disk::default());
    let ids = [ID.term, ID.term + 1, u64::MAX].map(|term| SegmentId { term, ..ID });
    ids[1..].iter().for_each(|&id| dir.segments().write(id, []).unwrap());
    assert_eq!(dir.segments().list().unwrap(), ids);
    assert_eq!(ID.to_string(), format!("{}-3", ID.group));
}
