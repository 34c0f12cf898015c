//! The ways in which an etcd accepts its clients, and what it keeps of nodes that have left.

use crate::lab::{Lab, tool, until};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::format::Format;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::process::Command;

/// It takes nodes over TLS at one port, and this test without at another.
struct Etcd {
    secure: SocketAddr,
    plain: SocketAddr,
    peers: SocketAddr,
}

impl Etcd {
    fn new(lab: &mut Lab) -> Etcd {
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority =
            CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        std::fs::write(lab.path("ca.pem"), authority.pem()).unwrap();
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        for (name, usage) in [("etcd", ServerAuth), ("league", ClientAuth)] {
            let mut subject = CertificateParams::new(["127.0.0.1".into()]).unwrap();
            subject.distinguished_name.push(DnType::CommonName, name);
            subject.extended_key_usages = vec![usage];
            let key = KeyPair::generate().unwrap();
            let pem = subject.signed_by(&key, &authority).unwrap().pem() + &key.serialize_pem();
            std::fs::write(lab.path(&format!("{name}.pem")), pem).unwrap();
        }
        let [secure, plain, peers] = [(); 3].map(|()| lab.ports.claim().unwrap());
        Etcd { secure, plain, peers }
    }

    fn start(&self, lab: &Lab, flags: &str) -> ChildGuard {
        let Etcd { secure, plain, peers } = self;
        let line = format!(
            "--data-dir etcd --listen-client-urls https://{secure},http://{plain} --advertise-client-urls \
             http://{plain} --listen-peer-urls http://{peers} --cert-file etcd.pem --key-file etcd.pem {flags}"
        );
        let mut etcd = tool("etcd");
        etcd.args(line.split_whitespace());
        lab.spawn(etcd, "etcd")
    }

    fn call(&self, path: &str, body: Value) -> Value {
        let url = format!("http://{}/v3/{path}", self.plain);
        until("etcd answers", || {
            let arguments = ["-sf", "--noproxy", "*", &url, "-d", &body.to_string()];
            serde_json::from_slice(&Command::new("curl").args(arguments).output().unwrap().stdout)
                .ok()
        })
    }

    fn enable_authentication(&self) {
        for name in ["root", "league"] {
            self.call("auth/user/add", json!({ "name": name, "password": "pass word" }));
            self.call("auth/role/add", json!({ "name": name }));
            self.call("auth/user/grant", json!({ "user": name, "role": name }));
        }
        let mut keys = under("/ironfield");
        keys["permType"] = "READWRITE".into();
        self.call("auth/role/grant", json!({ "name": "league", "perm": keys }));
        self.call("auth/enable", json!({}));
    }

    fn join(&self, lab: &mut Lab, id: u32, role: &str, flags: &str) {
        lab.plan(id, role, &format!("--etcd https://{} --etcd-ca ca.pem {flags}", self.secure));
        lab.start(id);
    }
}

fn under(folder: &str) -> Value {
    json!({ "key": BASE64.encode(format!("{folder}/")), "range_end": BASE64.encode(format!("{folder}0")) })
}

#[test]
fn nodes_log_in_to_etcd_again_after_its_restart_and_health_says_why_one_cannot() {
    let mut lab = Lab::new(false);
    let etcd = Etcd::new(&mut lab);
    let running = etcd.start(&lab, "");
    etcd.enable_authentication();
    etcd.join(&mut lab, 8, "host", "--cell 8");
    lab.await_problem(8, "etcd wants a login");
    etcd.join(&mut lab, 9, "host", "--cell 9 --etcd-user league --etcd-password wrong");
    lab.await_problem(9, "invalid user ID or password");

    lab.environment.push(("IRONFIELD_ETCD_PASSWORD", "pass word\r\n".into()));
    (1..=3).for_each(|id| etcd.join(&mut lab, id, "host", "--etcd-user league"));
    lab.await_members(1, 3);
    drop(running);
    until("it is missed", || (lab.metric(1, "ironfield_registry_up")? == 0.0).then_some(()));
    std::fs::remove_dir_all(lab.path("etcd")).unwrap();
    let hidden = Etcd { secure: lab.ports.claim().unwrap(), ..etcd }.start(&lab, "");
    etcd.enable_authentication();
    drop(hidden);
    let _running = etcd.start(&lab, "");
    until("it is back", || (lab.metric(1, "ironfield_registry_up")? == 1.0).then_some(()));
}

#[test]
fn a_certificate_names_the_user_at_an_etcd_that_has_no_json_gateway() {
    let mut lab = Lab::new(false);
    let etcd = Etcd::new(&mut lab);
    let running = etcd.start(&lab, "");
    etcd.enable_authentication();
    drop(running);
    let _running =
        etcd.start(&lab, "--client-cert-auth --trusted-ca-file ca.pem --enable-grpc-gateway=false");
    (1..=3).for_each(|id| etcd.join(&mut lab, id, "host", "--etcd-identity league.pem"));
    lab.await_members(1, 3);
}

#[test]
fn a_decommissioned_host_and_a_stopped_gateway_leave_etcd_and_gossip() {
    let mut lab = Lab::new(false);
    let etcd = Etcd::new(&mut lab);
    let _running = etcd.start(&lab, "");
    (1..=4).for_each(|id| etcd.join(&mut lab, id, "host", ""));
    etcd.join(&mut lab, 5, "gateway", "");
    lab.await_members(1, 5);
    crate::upgrades::await_format(&lab, 1..=4, Format::NEWEST);
    lab.run_ok(5, "admin decommission 4");
    lab.signal(5, libc::SIGTERM);
    until("only three nodes are known", || {
        let saved = std::fs::read_to_string(lab.path("data-2/registry")).ok()?;
        let is_named =
            [4, 5].iter().any(|&id| saved.contains(&lab.servers[&id].peer_address.to_string()));
        (!is_named && etcd.call("kv/range", under("/ironfield/nodes"))["count"] == "3")
            .then_some(())
    });
}
