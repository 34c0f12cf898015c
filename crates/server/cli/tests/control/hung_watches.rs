//! Cells that are listed while their watches of etcd hang.

use crate::cells::{init, join, start_etcd};
use crate::lab::{Lab, until};
use ironfield_protocol::api::Created;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

/// Copies bytes until `passes` refuses some, and then leaves the connection hanging.
fn relay(mut from: &TcpStream, mut to: &TcpStream, passes: impl Fn(&str) -> bool) {
    let (mut bytes, mut is_open) = (vec![0; 1 << 16], true);
    while let Ok(len @ 1..) = from.read(&mut bytes) {
        is_open = is_open
            && passes(&String::from_utf8_lossy(&bytes[..len]))
            && to.write_all(&bytes[..len]).is_ok();
    }
    to.shutdown(Shutdown::Both).ok();
}

/// A path to etcd on which watches of the cells hang. No cell's record is written until there are so many `watches`.
pub fn path_with_hung_watches(etcd: SocketAddr, watches: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, opened) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    let serve = move |host: TcpStream| {
        let Ok(etcd) = TcpStream::connect(etcd) else { return };
        let is_watch = AtomicBool::new(false);
        let names_a_cell = |text: &str| text.contains("/ironfield/cells/");
        std::thread::scope(|both| {
            both.spawn(|| relay(&etcd, &host, |it| !(is_watch.load(SeqCst) && names_a_cell(it))));
            relay(&host, &etcd, |request| {
                // The end of a range, and the field that has a watch's first revision.
                if request.contains("/ironfield/cells0\x18") {
                    is_watch.store(true, SeqCst);
                    opened.fetch_add(1, SeqCst);
                } else if names_a_cell(request) && !request.contains("/ironfield/cells0") {
                    until("all are watching", || (opened.load(SeqCst) >= watches).then_some(()));
                }
                true
            });
        });
    };
    std::thread::spawn(move || {
        for (host, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            std::thread::spawn(move || serve(host));
        }
    });
    address
}

#[test]
fn two_cells_that_open_a_region_together_make_one_match_for_a_key() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    (11..=13).for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    let path = path_with_hung_watches(ports[0], 6);
    for id in [21, 22, 23, 31, 32, 33] {
        lab.plan(id, "host", &format!("--etcd http://{path} --cell {} --region us", id / 10));
        lab.start(id);
    }
    let [first, retried] = [21, 31].map(|host| {
        let create =
            || lab.api(host).unchecked("POST /v1/matches", Some("k"), br#"{"region":"us"}"#.into());
        until("a match", || create().filter(|it| it.status == 201)).json::<Created>().status.id
    });
    assert_eq!(first, retried);
}
