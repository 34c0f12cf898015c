//! Clients in Rust, C, C# and Python, against clusters of real processes.

mod compilers;
mod engines;
mod foreign;
mod guide;
mod states;

use ironfield_loadtest::api::Api;
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_loadtest::workload::Transport;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

struct Running {
    cluster: Cluster,
    api: Api,
    dir: TempDir,
}

impl Running {
    /// Begins a request that the load tester has no call for.
    fn request(&self, method: reqwest::Method, path: &str) -> reqwest::blocking::RequestBuilder {
        let access = self.cluster.access();
        let http = ironfield_server_api::Client::builder(Some(&access.trust().unwrap()));
        let http = reqwest::blocking::ClientBuilder::from(http).build().unwrap();
        http.request(method, format!("{}{path}", access.urls[0])).bearer_auth(&access.key)
    }

    fn get<T: serde::de::DeserializeOwned>(&self, path: &str) -> Option<T> {
        self.request(reqwest::Method::GET, path).send().ok()?.json().ok()
    }

    /// Repeats the request after a 503.
    fn post<T: serde::de::DeserializeOwned>(&self, path: &str, body: &serde_json::Value) -> T {
        let request = || self.request(reqwest::Method::POST, path);
        let mut answers = (0..8).map(|_| request().json(body).send().unwrap());
        let answer = answers.find(|answer| answer.status() != 503).expect("it is answered");
        answer.error_for_status().unwrap().json().unwrap()
    }
}

fn start(transport: Transport) -> Running {
    let dir = tempfile::tempdir().unwrap();
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_ironfield"), dir.path());
    launch.shape.transport = transport;
    let cluster = Cluster::start(launch).unwrap();
    Running { api: Api::new(cluster.access()).unwrap(), cluster, dir }
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}
