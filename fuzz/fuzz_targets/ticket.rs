//! No change to a ticket's text leaves it valid.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::ticket::{Grant, Ticket, TicketKeys};
use ironfield_protocol::{MatchId, Seat};

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let keys = TicketKeys::new([1; 32], vec![[2; 32]]);
    let ticket = Ticket {
        match_id: MatchId([3; 16]),
        grant: Grant::Seat(Seat(1)),
        expires_unix_s: 9,
        generation: Default::default(),
    };
    let real = keys.sign(&ticket);
    let mut bytes = real.clone().into_bytes();
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    let text = String::from_utf8_lossy(&bytes);
    assert_eq!(keys.verify(&text, 0).is_ok(), text == real);
});
