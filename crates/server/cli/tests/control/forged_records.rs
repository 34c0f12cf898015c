//! Somebody who can read and write etcd, and has none of the cluster's keys.

use crate::cells::{await_cells, init, join, start_etcd};
use crate::lab::{Lab, until};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ironfield_protocol::api::Cluster;
use serde_json::{Value, json};
use std::net::SocketAddr;

pub struct Intruder(pub SocketAddr);

impl Intruder {
    pub fn call(&self, verb: &str, key: &[u8], mut body: Value) -> Option<Value> {
        body["key"] = BASE64.encode([b"/ironfield/", key].concat()).into();
        let builder = ironfield_server_api::Client::builder(None).tls_certs_only([]);
        let client = reqwest::blocking::ClientBuilder::from(builder).build().unwrap();
        client.post(format!("http://{}/v3/kv/{verb}", self.0)).json(&body).send().ok()?.json().ok()
    }

    pub fn get(&self, key: &str) -> Option<Vec<u8>> {
        let found = self.call("range", key.as_bytes(), json!({}))?;
        BASE64.decode(found["kvs"][0]["value"].as_str()?).ok()
    }

    pub fn put(&self, key: impl AsRef<[u8]>, value: &[u8]) {
        self.call("put", key.as_ref(), json!({ "value": BASE64.encode(value) })).unwrap();
    }

    /// Waits until `key` holds a record of which `is_wanted` is true.
    pub fn await_record(&self, key: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let read = || serde_json::from_slice(&self.get(key)?).ok().filter(&is_wanted);
        until("etcd has the record", read)
    }

    /// Writes a cell's record, and waits until the hosts have read it and put it right.
    fn put_until_mended(&self, key: &str, value: &[u8]) {
        self.put(key, value);
        until("the record is mended", || self.get(key).filter(|now| now != value));
    }
}

fn members(lab: &Lab, node: u32) -> Vec<u32> {
    let cell: Cluster = until("it answers", || lab.api(node).try_get("/v1/cluster"));
    cell.nodes.iter().map(|node| node.info.id.0).collect()
}

#[test]
fn records_that_are_forged_moved_or_garbled_in_etcd_change_nothing() {
    let mut lab = Lab::new(true);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let (_etcd, intruder) = (start_etcd(&lab, "etcd", ports), Intruder(ports[0]));
    [11, 12, 13].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    lab.await_members(11, 3);
    let cell = intruder.await_record("cells/1", |_| true);
    let changed = |record: &Value, field: &str, to: Value| {
        let mut record = record.clone();
        *record.pointer_mut(field).unwrap() = to;
        serde_json::to_vec(&record).unwrap()
    };

    let node = intruder.await_record("nodes/1/11", |_| true);
    intruder.put("nodes/1/77", &changed(&node, "/value/info/id", json!(77)));
    intruder.put("cells/7", &changed(&cell, "/value/identity/cell", json!(7)));
    intruder.put("cells/8", &intruder.get("cells/1").unwrap());
    intruder.put("cells/01", b"{}");
    intruder.put(b"cells/\xff", b"{}");
    intruder.put_until_mended("cells/1", &changed(&cell, "/value/retired", json!(true)));
    for garbage in [&b""[..], b"\xff", br#"{"format": 200, "value": 1}"#] {
        intruder.put_until_mended("cells/1", garbage);
    }

    // A new node, which reads all of that, still finds its cell by etcd alone.
    join(&mut lab, 14, "gateway", ports[0]);
    lab.await_members(14, 4);
    for node in [11, 12, 13, 14] {
        assert_eq!(members(&lab, node), [11, 12, 13, 14]);
        await_cells(&lab, node, 1);
    }
}

#[test]
fn records_follow_a_rotation_and_those_of_the_retired_key_are_ignored() {
    let mut lab = Lab::new(true);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let (_etcd, intruder) = (start_etcd(&lab, "etcd", ports), Intruder(ports[0]));
    [11, 12, 13, 21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    init(&lab, 11);
    [11, 12, 13].into_iter().for_each(|id| await_cells(&lab, id, 2));
    [21, 22, 23].into_iter().for_each(|id| lab.kill(id));
    let old = intruder.get("cells/2").unwrap();

    // The key has leaked, so the operator does not wait between the steps.
    for step in ["add", "use", "retire"] {
        lab.run_ok(11, &format!("keys rotate keys ticket {step}"));
    }
    until("a cell that is down is signed anew", || intruder.get("cells/2").filter(|it| *it != old));
    join(&mut lab, 14, "gateway", ports[0]);
    lab.await_members(14, 4);
    intruder.put_until_mended("cells/2", &old);
}
