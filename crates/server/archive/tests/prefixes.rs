//! An archive's objects are where its operator has said, whatever letters that has.

use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_archive::{Blob, Location, Lookup, Name, Store};
use ironfield_server_net::keys::STORE_BUCKET;
use ironfield_server_net::{Faults, Keys};
use ironfield_server_store::{Access, Directory, serve};
use std::path::PathBuf;

struct Site {
    root: tempfile::TempDir,
    keys: Keys,
    url: String,
}

impl Site {
    async fn new() -> Site {
        let root = tempfile::tempdir().unwrap();
        let keys = Keys::generate(&root.path().join("keys"), &[]).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ironfield://{}", listener.local_addr().unwrap());
        let directory = Directory::open(&root.path().join("store"), STORE_BUCKET).unwrap();
        let access = Access { keys: keys.clone(), extra_key: None, tls: true };
        tokio::spawn(serve(directory, listener, access));
        Site { root, keys, url }
    }

    fn open(&self, prefix: &str) -> anyhow::Result<Store> {
        let (archive, scratch) = (&format!("{}/{prefix}", self.url), self.root.path().into());
        let (cell, host) = (CellId(0), NodeId(1));
        Store::open(
            Location { archive, keys: Some(&self.keys), cell, host, scratch },
            Faults::none(),
        )
    }

    fn folder(&self, prefix: &str) -> PathBuf {
        self.root.path().join("store").join(STORE_BUCKET).join(prefix)
    }

    /// Copies an archive with one replay to `written`, and checks that a host which is set to `prefix` uses that.
    async fn assert_is_found(&self, prefix: &str, written: &str) {
        let ([old, new], plain) = ([1, 2].map(id), self.open("plain").unwrap());
        plain.put(Name::Replay(old), replay(old)).await.unwrap();
        std::fs::create_dir_all(self.folder(written)).unwrap();
        std::fs::rename(self.folder("plain/replays"), self.folder(written).join("replays"))
            .unwrap();

        let store = self.open(prefix).unwrap();
        assert!(matches!(store.get(Name::Replay(old)).await, Ok(Lookup::Found(_))), "{prefix}");
        store.put(Name::Replay(new), replay(new)).await.unwrap();
        let file = format!("replays/0/{}/{new}.replay", new.group());
        assert!(self.folder(written).join(file).exists(), "{prefix}");
        store.leave_token(7).await.unwrap();
        assert!(store.tokens(CellId(0)).await.unwrap().contains(&7), "{prefix}");
    }
}

fn id(number: u64) -> MatchId {
    MatchId::new(CellId(0), Default::default(), number)
}

fn replay(match_id: MatchId) -> Blob {
    Blob::Memory(Replay::new(Header { match_id, ..Header::default() }).write(Codec::Zstd).into())
}

#[tokio::test]
async fn a_prefix_is_taken_letter_for_letter() {
    let site = Site::new().await;
    for prefix in ["españa", "~league/2027", "a b+c", "50%", "a%C3%B1o", "what?#[x]*", "q&a=<1>/"]
    {
        site.assert_is_found(prefix, prefix).await;
    }
}

#[tokio::test]
async fn an_archive_whose_prefix_an_earlier_release_encoded_is_still_found() {
    Site::new().await.assert_is_found("~españa", "%7Eespa%C3%B1a").await;
}

#[tokio::test]
async fn a_prefix_that_no_request_can_name_is_refused() {
    let site = Site::new().await;
    for prefix in ["/a", "a//b", "a/../b", "./a", "a\tb"] {
        let refusal = site.open(prefix).err().expect(prefix);
        assert!(refusal.to_string().contains("the store's prefix"), "{refusal}");
    }
}
