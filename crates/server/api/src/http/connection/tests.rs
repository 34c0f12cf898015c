use super::*;
use crate::http::key_shares::{KeyShares, Resource};
use futures_util::FutureExt;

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
    let mut socket =
        FaultySocket { tcp, faults, caller, cut: None, linger: None, ration: RATION, rest: None };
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
#[tokio::test]
async fn many_connections_of_one_key_leave_short_rounds_for_the_others() {
    const RATIONS_EACH: usize = 4;
    let crowd = (ironfield_server_net::Descriptors::shares().api / 8).min(70);
    let dir = tempfile::tempdir().unwrap();
    let key = Keys::generate(dir.path(), &[]).unwrap().api_key_names()[0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (shares, decoded) = (KeyShares::default(), Arc::new(AtomicUsize::new(0)));
    let mut sockets = Vec::new();
    for _ in 0..crowd {
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        io::Write::write_all(&mut client, &[0; RATIONS_EACH * KEPT_RATION]).unwrap();
        let (tcp, from) = listener.accept().await.unwrap();
        tcp.readable().await.unwrap();
        let (caller, faults) = (Arc::new(Caller::new(from.ip())), Faults::none());
        assert!(caller.keep(key, || shares.try_take(key, Resource::Connection)));
        sockets.push(FaultySocket {
            tcp,
            faults,
            caller,
            cut: None,
            linger: None,
            ration: 0,
            rest: None,
        });
    }
    for mut socket in sockets {
        let (caller, decoded) = (socket.caller.clone(), decoded.clone());
        let connection = async move {
            for _ in 0..RATIONS_EACH {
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
        let mut rounds = 0;
        while decoded.load(Relaxed) < crowd * RATIONS_EACH {
            tokio::task::yield_now().await;
            rounds += 1;
        }
        rounds
    };
    let each_round = crowd * RATIONS_EACH / tokio::spawn(upload).await.unwrap();
    assert!(each_round <= 10, "a round had {each_round} of the key's rations");
}
