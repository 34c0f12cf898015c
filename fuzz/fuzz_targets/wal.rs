//! Whatever happens to the log's files, each batch that comes back is the one that was written
//! under its number, every hole is owned up to, and the log can be written on.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::NodeId;
use ironfield_server_storage::wal::{FIRST_BATCH, Found};
use ironfield_server_storage::{DataDir, Disk};

const PAGE: usize = 4096;

#[derive(arbitrary::Arbitrary, Debug)]
enum Damage {
    Edit { page: u8, edit: Edit },
    CopyPage { from: u8, to: u8 },
    Delete,
}

fn batch(number: u64) -> Vec<u8> {
    vec![number as u8; (number * number * 97 % 6000) as usize]
}

libfuzzer_sys::fuzz_target!(|damages: Vec<(u8, Damage)>| {
    let root = tempfile::tempdir().unwrap();
    let data = DataDir::open(root.path(), NodeId(1), Disk::default()).unwrap();
    let mut wal = data.recover().unwrap().replay(|_| {}).unwrap().with_file_bytes(6 * PAGE as u64);
    for first in (FIRST_BATCH..15).step_by(2) {
        wal.append(&[batch(first), batch(first + 1)]).unwrap();
    }
    wal.trim(2).unwrap();
    drop(wal);

    let files = std::fs::read_dir(root.path().join("wal")).unwrap();
    let mut paths: Vec<_> = files.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for (file, damage) in damages {
        let path = &paths[usize::from(file) % paths.len()];
        let Ok(bytes) = std::fs::read(path) else { continue };
        let mut pages: Vec<Vec<u8>> = bytes.chunks(PAGE).map(Vec::from).collect();
        let count = pages.len().max(1);
        pages.resize(count, Vec::new());
        match damage {
            Damage::Edit { page, edit } => edit.apply(&mut pages[usize::from(page) % count]),
            Damage::CopyPage { from, to } => {
                pages[usize::from(to) % count] = pages[usize::from(from) % count].clone();
            }
            Damage::Delete => {
                std::fs::remove_file(path).unwrap();
                continue;
            }
        }
        std::fs::write(path, pages.concat()).unwrap();
    }

    let mut next = None;
    let mut check = |found: Found| {
        let numbers = match found {
            Found::Gap(numbers) | Found::Summary { numbers, .. } => numbers,
            // The gap or summary that covers this batch follows.
            Found::Remains { .. } => return,
            Found::Batch { number, bytes } => {
                assert_eq!(bytes, batch(number));
                number..number + 1
            }
        };
        assert!(next.replace(numbers.end).map_or(numbers.start <= 2, |next| next == numbers.start));
    };
    let mut wal = data.recover().unwrap().replay(&mut check).unwrap();
    let number = wal.next_batch();
    wal.append(&[b"after"]).unwrap();
    drop(wal);
    let mut kept = false;
    data.recover()
        .unwrap()
        .replay(|found| kept |= found == Found::Batch { number, bytes: b"after" })
        .unwrap();
    assert!(kept);
});
