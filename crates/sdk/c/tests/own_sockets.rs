use ironfield_c::*;
use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::time::{Duration, Instant};

#[test]
fn a_game_whose_own_sockets_reach_no_edge_is_told_so_and_why() {
    let pass = cr#"{"match_id":"00000000000000000000000000000000","seat":0,"ticket":"T","edges":[{"node":1}]}"#;
    // SAFETY: the pass is a literal, the client is used only until it is closed, and a notice is read once it is filled.
    unsafe {
        let client = ironfield_connect_with_flags(pass.as_ptr(), None, IRONFIELD_OWN_SOCKETS);
        let (mut notices, end) = (Vec::new(), Instant::now() + Duration::from_secs(60));
        let error = move || {
            CStr::from_ptr(ironfield_connection_error(&*client)).to_str().unwrap().to_owned()
        };
        while notices.is_empty() || error().is_empty() {
            assert!(Instant::now() < end, "the game was not told");
            std::thread::sleep(Duration::from_millis(10));
            ironfield_next_request(&mut *client, &mut MaybeUninit::uninit());
            let mut notice = MaybeUninit::uninit();
            if ironfield_next_notice(&mut *client, &mut notice) {
                notices.push(notice.assume_init().kind);
            }
        }
        assert!(matches!(notices[..], [IronfieldNoticeKind::Interrupted]));
        assert!(error().ends_with("no answer came"), "{}", error());
        ironfield_close(client);
    }
}
