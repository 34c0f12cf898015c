use super::*;
use crate::caller::KEPT_RATION;
use futures_util::FutureExt;
use ironfield_server_net::Keys;
use ironfield_server_rpc::key_shares::KeyShares;
use ironfield_server_rpc::resource::Resource;
use std::future::poll_fn;
use std::sync::atomic::AtomicUsize;

#[tokio::test]
async fn a_kept_connection_gives_the_others_their_turn_too() {
    let dir = tempfile::tempdir().unwrap();
    let key = Keys::generate(dir.path(), &[]).unwrap().api_key_names()[0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    io::Write::write_all(&mut client, &[0; 4 * RATION]).unwrap();
    let (tcp, from) = listener.accept().await.unwrap();
    tcp.readable().await.unwrap();
    let caller = Arc::new(Caller::new(from.ip()));
    assert!(caller.keep(key, || KeyShares::default().try_take(key, Resource::Connection)));
    let faults = Faults::none();
    let mut socket = FaultySocket::new(tcp, faults, caller);
    let mut bytes = [0; 4 * RATION];
    let mut read = ReadBuf::new(&mut bytes);
    let mut take_turn = |socket: &mut FaultySocket| {
        let before = read.filled().len();
        while read.remaining() > 0
            && poll_fn(|cx| Pin::new(&mut *socket).poll_read(cx, &mut read))
                .now_or_never()
                .is_some()
        {}
        read.filled().len() - before
    };
    assert_eq!(take_turn(&mut socket), RATION);
    let _upload = socket.caller.begin_upload();
    assert_eq!(take_turn(&mut socket), KEPT_RATION);
    assert_eq!(take_turn(&mut socket), 3 * RATION - KEPT_RATION);
}

/// An upload has one ration in each round of the thread, so it is as slow as the rounds are long.
/// Returns how many KiB of one key's costly headers are decoded in each round.
async fn kib_by_round(
    crowd: usize,
    kib_each: usize,
    is_kept: bool,
    is_uploading: bool,
) -> Vec<usize> {
    let dir = tempfile::tempdir().unwrap();
    let key = Keys::generate(dir.path(), &[]).unwrap().api_key_names()[0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (shares, decoded) = (KeyShares::default(), Arc::new(AtomicUsize::new(0)));
    let (mut sockets, _share_in_use) = (Vec::new(), shares.try_take(key, Resource::Request));
    for _ in 0..crowd {
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::spawn(move || io::Write::write_all(&mut client, &vec![0; kib_each << 10]));
        let (tcp, from) = listener.accept().await.unwrap();
        tcp.readable().await.unwrap();
        let (caller, faults) = (Arc::new(Caller::new(from.ip())), Faults::none());
        let take_slot = || shares.try_take(key, Resource::Connection).filter(|_| is_kept);
        caller.keep(key, take_slot);
        caller.read_at(shares.reading_pace(key));
        sockets.push(FaultySocket { ration: 0, ..FaultySocket::new(tcp, faults, caller) });
    }
    for mut socket in sockets {
        let (caller, decoded) = (socket.caller.clone(), decoded.clone());
        let connection = async move {
            let _upload = is_uploading.then(|| socket.caller.begin_upload());
            for _ in 0..kib_each {
                let mut bytes = [0; KEPT_RATION];
                let mut read = ReadBuf::new(&mut bytes);
                poll_fn(|cx| Pin::new(&mut socket).poll_read(cx, &mut read)).await.unwrap();
                // Its headers are costly.
                std::thread::sleep(Duration::from_millis(2));
                decoded.fetch_add(1, Relaxed);
            }
        };
        tokio::spawn(async move { caller.take_turns(connection).await });
    }
    let upload = async move {
        let (mut rounds, mut left) = (Vec::new(), crowd * kib_each);
        while left > 0 {
            tokio::task::yield_now().await;
            let kib = decoded.swap(0, Relaxed);
            rounds.push(kib);
            left -= kib;
        }
        rounds
    };
    tokio::spawn(upload).await.unwrap()
}

fn mean(rounds: Vec<usize>) -> usize {
    rounds.iter().sum::<usize>() / rounds.len()
}

#[tokio::test]
async fn many_connections_of_one_key_leave_short_rounds_for_the_others() {
    let crowd = (ironfield_server_net::Descriptors::shares().api / 8).min(70);
    let each_round = mean(kib_by_round(crowd, 4, true, false).await);
    assert!(each_round <= 10, "a round had {each_round} of the key's rations");
}

#[tokio::test]
async fn so_do_those_beyond_its_share() {
    let mut rounds = kib_by_round(40, 12, false, false).await;
    // These connections also rest, and rounds pass meanwhile.
    rounds.retain(|&kib| kib > 0);
    let each_round = mean(rounds);
    assert!(each_round <= 24, "a round had {each_round} KiB");
}

#[tokio::test]
async fn so_do_those_that_keep_an_upload_open() {
    let each_round = mean(kib_by_round(4, 96, true, true).await);
    assert!(each_round <= 10, "a round had {each_round} KiB");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stops_reading_loses_its_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (tcp, from) = listener.accept().await.unwrap();
    let mut socket = FaultySocket::new(tcp, Faults::none(), Arc::new(Caller::new(from.ip())));
    let download = async {
        while poll_fn(|cx| Pin::new(&mut socket).poll_write(cx, &[0; 1 << 16])).await.is_ok() {}
    };
    tokio::time::timeout(Duration::from_secs(3600), download).await.expect("the write fails");
}

/// The kernel calls a socket writable only once a third of what it holds has gone.
#[tokio::test]
async fn the_kernel_holds_so_little_of_a_download_that_a_slow_reader_shows_progress() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (tcp, from) = listener.accept().await.unwrap();
    let socket = FaultySocket::new(tcp, Faults::none(), Arc::new(Caller::new(from.ip())));
    socket.tcp.writable().await.unwrap();
    let taken: usize = std::iter::from_fn(|| socket.tcp.try_write(&[0; 1 << 16]).ok()).sum();
    assert!(taken < 1 << 20, "it took {taken} bytes");
}
