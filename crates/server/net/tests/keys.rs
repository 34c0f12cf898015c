//! The keys directory as an operator handles it.

use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{MatchId, Seat};
use ironfield_server_net::keys::{self, Kind, RotationStep, TRUST_FILE};
use ironfield_server_net::{Keys, Trust};
use rustls::{ClientConnection, Connection, HandshakeKind, ServerConnection};
use std::fs;

fn handshake(
    keys: &Keys,
    trust: &Trust,
    name: &'static str,
) -> Result<HandshakeKind, rustls::Error> {
    let mut from: Connection = ClientConnection::new(trust.tls(), name.try_into().unwrap())?.into();
    let mut to: Connection = ServerConnection::new(keys.resumable_tls())?.into();
    while from.wants_write() {
        let mut flight = Vec::new();
        from.write_tls(&mut flight).unwrap();
        to.read_tls(&mut &flight[..]).unwrap();
        to.process_new_packets()?;
        std::mem::swap(&mut from, &mut to);
    }
    assert!(!from.is_handshaking() && !to.is_handshaking());
    Ok(from.handshake_kind().unwrap())
}

#[test]
fn a_client_resumes_its_own_session_at_another_server() {
    let dir = tempfile::tempdir().unwrap();
    let first = Keys::generate(dir.path(), &[]).unwrap();
    let second = Keys::open(dir.path()).unwrap();
    let trust = first.trust();
    let [client, other_client] = [(); 2].map(|()| trust.for_one_client());
    assert_eq!(handshake(&first, &client, "192.0.2.1"), Ok(HandshakeKind::Full));
    assert_eq!(handshake(&second, &other_client, "192.0.2.2"), Ok(HandshakeKind::Full));
    assert_eq!(handshake(&second, &client, "192.0.2.2"), Ok(HandshakeKind::Resumed));

    let other = tempfile::tempdir().unwrap();
    assert!(handshake(&Keys::generate(other.path(), &[]).unwrap(), &client, "192.0.2.2").is_err());
}

#[test]
fn secrets_are_accepted_before_they_are_used_and_until_they_are_retired() {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys::generate(dir.path(), &[]).unwrap();
    let rotate = |step| {
        for kind in [Kind::Ticket, Kind::Api(keys::Scope::Operator), Kind::Datagram] {
            keys::rotate(dir.path(), kind, step).unwrap();
        }
        keys.reload().unwrap();
    };
    let ticket = Ticket {
        match_id: MatchId([1; 16]),
        grant: Grant::Seat(Seat(0)),
        expires_unix_s: 9,
        generation: Default::default(),
    };
    let in_use = || (keys.api_key(), keys.tickets().sign(&ticket), keys.trust().datagram_key());
    let old = in_use();
    let old_accepted =
        || (keys.identify_api_key(&old.0).is_some(), keys.tickets().verify(&old.1, 0).is_ok());

    assert!(keys::rotate(dir.path(), Kind::Api(keys::Scope::Operator), RotationStep::Use).is_err());
    rotate(RotationStep::Add);
    let shipped = Trust::load(&dir.path().join(TRUST_FILE)).unwrap().datagram_key();
    assert_eq!(in_use(), (old.0.clone(), old.1.clone(), shipped));
    let verifier_one_stage_behind = keys.tickets();
    rotate(RotationStep::Use);
    let new = in_use();
    assert!(new.0 != old.0 && new.1 != old.1 && new.2 != old.2);
    assert!(verifier_one_stage_behind.verify(&new.1, 0).is_ok());
    assert_eq!((old_accepted(), keys.datagram_secrets().len()), ((true, true), 2));
    rotate(RotationStep::Retire);
    assert_eq!((old_accepted(), keys.datagram_secrets().len()), ((false, false), 1));
    assert_eq!(Trust::load(&dir.path().join(TRUST_FILE)).unwrap().datagram_key(), new.2);
    assert_eq!(shipped, new.2, "games that shipped between `add` and `use` are locked out");
}

#[test]
fn keys_are_never_overwritten_and_a_damaged_file_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys::generate(dir.path(), &[]).unwrap();
    let api_key = keys.api_key();
    assert!(Keys::generate(dir.path(), &[]).is_err());
    fs::write(dir.path().join("api.keys"), "").unwrap();
    assert!(keys.reload().unwrap_err().to_string().contains("api.keys"));
    assert!(keys.identify_api_key(&api_key).is_some() && keys.identify_api_key("").is_none());
}

#[test]
fn a_node_is_good_at_any_address_and_only_for_its_own_cluster() {
    let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let keys = Keys::generate(dir.path(), &[]).unwrap();
    assert_eq!(handshake(&keys, &keys.trust(), "10.1.2.3"), Ok(HandshakeKind::Full));
    let other_cluster = Keys::generate(other.path(), &[]).unwrap();
    assert!(handshake(&other_cluster, &keys.trust(), "localhost").is_err());
}

#[test]
fn a_public_certificate_and_its_renewal_lock_out_no_game_that_has_shipped() {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys::generate(dir.path(), &[]).unwrap();
    let shipped = keys.trust();
    for _issuer in 0..2 {
        let own = rcgen::generate_simple_self_signed(["play.example".into()]).unwrap();
        fs::write(dir.path().join("public.key"), own.signing_key.serialize_pem()).unwrap();
        fs::write(dir.path().join("public.pem"), own.cert.pem()).unwrap();
        keys.reload().unwrap();
        for name in ["play.example", "10.1.2.3", "node.ironfield.invalid"] {
            assert_eq!(handshake(&keys, &shipped.for_one_client(), name), Ok(HandshakeKind::Full));
        }
        let browser = Trust::from_pem(own.cert.pem()).unwrap();
        assert_eq!(handshake(&keys, &browser, "play.example"), Ok(HandshakeKind::Full));
        assert!(handshake(&keys, &browser, "other.example").is_err());
    }
}

#[test]
fn steps_out_of_order_are_refused_so_that_retire_always_drops_the_old_key() {
    use RotationStep::{Add, Retire, Use};
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(dir.path(), &[]).unwrap();
    let kinds =
        [(Kind::Api(keys::Scope::Operator), "api.keys"), (Kind::Authority, "authority.key")];
    for (kind, file) in kinds {
        let read = || fs::read_to_string(dir.path().join(file)).unwrap();
        let leaked = read();
        for (due, others) in [(Add, [Use, Retire]), (Use, [Add, Retire]), (Retire, [Add, Use])] {
            for step in others {
                let before = read();
                assert!(keys::rotate(dir.path(), kind, step).is_err(), "{step:?} before {due:?}");
                assert_eq!(read(), before);
            }
            keys::rotate(dir.path(), kind, due).unwrap();
            keys::add_names(dir.path(), &["play.example".into()]).unwrap();
        }
        assert!(!read().contains(leaked.trim()));
    }
}

/// Text as editors, shells and `cat` may leave it.
const SAVINGS: [fn(&str) -> Vec<u8>; 5] = [
    |text| format!("\u{feff}{}", text.replace("\n-----BEGIN", "\n\u{feff}-----BEGIN")).into(),
    |text| text.replace('\n', "\r\n").into(),
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    |text| text.replace("-----\n-----", "----------").trim_end().into(),
    |text| format!("  {}", text.replace('\n', "\u{a0}\n  ")).into(),
];

/// Installs a certificate that is good only with its intermediate, and returns what a browser trusts.
fn install_chain(dir: &std::path::Path) -> Trust {
    let params = |name: &str, is_ca| {
        let mut params = rcgen::CertificateParams::new([name.into()]).unwrap();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.is_ca = is_ca;
        params
    };
    let is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let [root_key, issuer_key, key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
    let root = rcgen::CertifiedIssuer::self_signed(params("root", is_ca), root_key).unwrap();
    let issuer =
        rcgen::CertifiedIssuer::signed_by(params("issuer", is_ca), issuer_key, &root).unwrap();
    let leaf = params("play.example", rcgen::IsCa::NoCa).signed_by(&key, &issuer).unwrap();
    fs::write(dir.join("public.pem"), leaf.pem() + &issuer.pem()).unwrap();
    fs::write(dir.join("public.key"), key.serialize_pem()).unwrap();
    fs::write(dir.join("public-authority.pem"), root.pem()).unwrap();
    Trust::from_pem(root.pem()).unwrap()
}

#[test]
fn every_file_reads_the_same_however_it_was_saved() {
    for save in SAVINGS {
        let dir = tempfile::tempdir().unwrap();
        let (clean, browser) =
            (Keys::generate(dir.path(), &[]).unwrap(), install_chain(dir.path()));
        let before = (clean.api_key(), clean.cluster().unwrap());
        for path in dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            fs::write(&path, save(&fs::read_to_string(&path).unwrap())).unwrap();
        }
        let keys = Keys::open(dir.path()).unwrap();
        assert_eq!((keys.api_key(), keys.cluster().unwrap()), before);
        assert_eq!(handshake(&keys, &browser, "play.example"), Ok(HandshakeKind::Full));
        keys::rotate(dir.path(), Kind::Authority, RotationStep::Add).unwrap();
        let trust = fs::read_to_string(dir.path().join(TRUST_FILE)).unwrap();
        assert_eq!(trust.matches("BEGIN CERTIFICATE").count(), 3);
    }
}

#[test]
fn nothing_in_a_file_of_certificates_or_keys_is_skipped_without_a_word() {
    type Spoil = fn(&str) -> String;
    let cases: [(_, Spoil, _); 7] = [
        ("public.pem", |text| text[..text.len() - 40].into(), "block 2 is cut short"),
        ("public.pem", |text| text.replace("\n-----BEGIN", "\n\u{2014}BEGIN"), "has lost its line"),
        ("public.pem", |text| format!("{text}{}", text.replace("CERTIFICATE", "PKCS7")), "`PKCS7`"),
        (
            "public.pem",
            |text| text[text.rfind("-----BEGIN").unwrap()..].into(),
            "first certificate",
        ),
        ("public.key", |text| text.replace("PRIVATE", "ENCRYPTED PRIVATE"), "password"),
        ("public-authority.pem", |_| "0\u{82}\0".into(), "binary"),
        ("public-authority.pem", |_| "to do".into(), "not PEM"),
    ];
    for (file, spoil, words) in cases {
        let dir = tempfile::tempdir().unwrap();
        Keys::generate(dir.path(), &[]).unwrap();
        install_chain(dir.path());
        let path = dir.path().join(file);
        fs::write(&path, spoil(&fs::read_to_string(&path).unwrap())).unwrap();
        let error = Keys::open(dir.path()).unwrap_err().to_string();
        assert!(error.contains(file) && error.contains(words), "{error}");
        fs::remove_file(dir.path().join("public.pem")).unwrap();
        assert!(Keys::open(dir.path()).is_err(), "a key is left without its certificate");
    }
}

#[test]
fn a_step_that_could_not_write_the_games_file_can_be_taken_again() {
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(dir.path(), &[]).unwrap();
    let shipped = || fs::read_to_string(dir.path().join(TRUST_FILE)).unwrap();
    let obstacle = dir.path().join(format!("{TRUST_FILE}.new"));
    for kind in [Kind::Authority, Kind::Datagram] {
        for step in [RotationStep::Add, RotationStep::Use, RotationStep::Retire] {
            let before = shipped();
            fs::create_dir(&obstacle).unwrap();
            keys::rotate(dir.path(), kind, step).unwrap_err();
            fs::remove_dir(&obstacle).unwrap();
            keys::rotate(dir.path(), kind, step).unwrap();
            let is_unchanged = kind == Kind::Datagram && step != RotationStep::Add;
            assert_eq!(shipped() == before, is_unchanged, "{kind:?} {step:?}");
        }
    }
}

#[test]
fn changes_to_one_folder_at_once_all_take_effect() {
    for _ in 0..40 {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        Keys::generate(dir, &[]).unwrap();
        std::thread::scope(|scope| {
            for name in ["a.example", "b.example"] {
                scope.spawn(move || keys::add_names(dir, &[name.into()]).unwrap());
            }
        });
        std::thread::scope(|scope| {
            for kind in [Kind::Authority, Kind::Datagram] {
                scope.spawn(move || keys::rotate(dir, kind, RotationStep::Add).unwrap());
            }
        });
        let trust = || std::fs::read_to_string(dir.join("trust.pem")).unwrap();
        let shipped = trust();
        // This writes the file afresh.
        keys::rotate(dir, Kind::Ticket, RotationStep::Add).unwrap();
        assert_eq!(shipped, trust());
        assert_eq!(keys::add_names(dir, &[]).unwrap().len(), 2);
    }
}
