use ironfield_c::*;
use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::ptr::null;

/// That is when a C++ static's destructor or an `atexit` handler runs.
#[test]
fn an_error_can_be_set_and_read_while_its_thread_exits() {
    fn fail() -> String {
        // SAFETY: a null pass is allowed, and the error is a string that ends with a zero.
        unsafe {
            assert!(ironfield_connect(null(), None).is_null());
            CStr::from_ptr(ironfield_error()).to_str().unwrap().to_owned()
        }
    }
    struct FailsLast;
    impl Drop for FailsLast {
        fn drop(&mut self) {
            assert!(fail().starts_with("the pass"));
        }
    }
    thread_local!(static LAST: FailsLast = const { FailsLast });
    std::thread::spawn(|| LAST.with(|_| fail())).join().unwrap();
}

#[test]
fn bad_arguments_give_an_error_that_says_why() {
    let pass =
        cr#"{"match_id":"00000000000000000000000000000000","seat":0,"ticket":"","edges":[]}"#;
    let options = |transport, trust_pem| IronfieldOptions {
        transport,
        trust_pem,
        no_jitter_buffer: false,
        from_seed: false,
    };
    // SAFETY: every string is null or a literal, and the client is used only until it is closed.
    unsafe {
        let error = || CStr::from_ptr(ironfield_error()).to_str().unwrap().to_owned();
        for (pass, options, message) in [
            (null(), None, "the pass"),
            (c"{".as_ptr(), None, "the pass"),
            (pass.as_ptr(), Some(options(c"pigeon".as_ptr(), null())), "the transport"),
            (pass.as_ptr(), Some(options(null(), c"".as_ptr())), "trust_pem"),
        ] {
            assert!(ironfield_connect(pass, options.as_ref()).is_null());
            assert!(error().starts_with(message), "{}", error());
        }
        assert!(ironfield_connect_with_flags(pass.as_ptr(), None, 1 << 31).is_null());
        assert!(error().starts_with("the flags"), "{}", error());
        let of_build_2 =
            cr#"{"match_id":"00000000000000000000000000000000","ticket":"T~2~","edges":[{"node":1}]}"#;
        for (build, is_refused) in [(null(), true), (c"1".as_ptr(), true), (c"2".as_ptr(), false)] {
            let client = ironfield_connect_as_build(of_build_2.as_ptr(), None, 0, build);
            assert_eq!(ironfield_status(&*client).over, is_refused);
            ironfield_next_notice(&mut *client, &mut MaybeUninit::uninit());
            assert!(!is_refused || error().contains("another build"), "{}", error());
            ironfield_close(client);
        }
        let client = ironfield_connect(pass.as_ptr(), None);
        assert!(ironfield_next_notice(&mut *client, &mut MaybeUninit::uninit()));
        assert_eq!(error(), "the pass lists no edge");
        assert_eq!(ironfield_send(&mut *client, null(), 0, None), IronfieldSend::Over);
        for (name, message) in
            [(c"units".as_ptr(), "the same name"), (null(), "1 to 64"), (c"\xff".as_ptr(), "UTF-8")]
        {
            let (names, hashes) = ([c"units".as_ptr(), name], [1, 2]);
            assert!(!ironfield_report_parts(
                &mut *client,
                0,
                0,
                names.as_ptr(),
                hashes.as_ptr(),
                2
            ));
            assert!(error().contains(message), "{}", error());
        }
        assert!(ironfield_report_parts(&mut *client, 0, 0, null(), null(), 0));
        assert!(ironfield_renew(&mut *client, pass.as_ptr()));
        let other =
            cr#"{"match_id":"00000000000000000000000000000001","seat":0,"ticket":"","edges":[]}"#;
        assert!(!ironfield_renew(&mut *client, other.as_ptr()));
        assert!(error().starts_with("the pass is for another match"), "{}", error());
        ironfield_close(client);
    }
}

/// Programs that were compiled against an earlier header give the library these, or step through arrays of them.
#[test]
#[cfg(target_pointer_width = "64")]
fn the_structs_of_the_released_header_keep_their_sizes() {
    assert_eq!(size_of::<IronfieldRequest>(), 56);
    assert_eq!(std::mem::offset_of!(IronfieldRequest, bytes), 24);
    assert_eq!(size_of::<IronfieldItem>(), 64);
    assert_eq!(size_of::<IronfieldNotice>(), 8);
    assert_eq!(size_of::<IronfieldStatus>(), 64);
}
