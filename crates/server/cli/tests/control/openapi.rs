//! A blocking client that fails the test if an answer is not as the OpenAPI description says.

use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Created, MatchStatus, Problem, ProblemCode};
use ironfield_server_net::Trust;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::LazyLock;

pub static DESCRIPTION: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../../docs/openapi.json")).unwrap()
});

pub struct Api {
    pub http: reqwest::blocking::Client,
    url: String,
    pub key: String,
    /// The ids of the operations that have succeeded.
    pub covered: RefCell<BTreeSet<String>>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Vec<u8>,
}

impl Answer {
    #[track_caller]
    pub fn bytes(self) -> Vec<u8> {
        assert!(self.status < 300, "{}: {}", self.status, String::from_utf8_lossy(&self.body));
        self.body
    }

    #[track_caller]
    pub fn json<T: DeserializeOwned>(self) -> T {
        serde_json::from_slice(&self.bytes()).unwrap()
    }

    #[track_caller]
    pub fn assert_refused(self, status: u16, code: ProblemCode, words: &str) {
        assert_eq!(self.status, status, "{}", String::from_utf8_lossy(&self.body));
        let problem: Problem = serde_json::from_slice(&self.body).unwrap();
        assert!(problem.code == code && problem.message.contains(words), "{problem:?}");
    }
}

impl Api {
    pub fn new(url: &str, key: &str, trust: &Trust) -> Api {
        let http = reqwest::blocking::ClientBuilder::from(ironfield_server_api::Client::builder(
            Some(trust),
        ));
        let http = http.timeout(std::time::Duration::from_secs(70)).build().unwrap();
        Api { http, url: url.into(), key: key.into(), covered: RefCell::default() }
    }

    /// `line` is a method and a path. `None` if the server cannot be reached.
    pub fn unchecked(&self, line: &str, key: Option<&str>, body: Vec<u8>) -> Option<Answer> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = self.http.request(method.parse().unwrap(), format!("{}{path}", self.url));
        let request = key.into_iter().fold(request, |r, key| r.header("idempotency-key", key));
        let response = request.bearer_auth(&self.key).body(body).send().ok()?;
        Some(Answer { status: response.status().as_u16(), body: response.bytes().ok()?.into() })
    }

    pub fn try_send(&self, line: &str, key: Option<&str>, body: Vec<u8>) -> Option<Answer> {
        let answer = self.unchecked(line, key, body.clone())?;
        let operation = operation(line);
        let listed = &operation["responses"][answer.status.to_string()];
        let fallback = &DESCRIPTION["components"]["responses"]["Problem"];
        conform(if listed.is_null() { fallback } else { listed }, &answer.body);
        if answer.status < 300 {
            // The server takes an empty body for an empty object.
            conform(&operation["requestBody"], if body.is_empty() { b"{}" } else { &body });
            self.covered.borrow_mut().insert(operation["operationId"].as_str().unwrap().into());
        }
        Some(answer)
    }

    #[track_caller]
    pub fn send(&self, line: &str, key: Option<&str>, body: Vec<u8>) -> Answer {
        self.try_send(line, key, body).expect("the server answers")
    }

    #[track_caller]
    pub fn call(&self, line: &str) -> Answer {
        self.send(line, None, vec![])
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Answer {
        self.send(&format!("POST {path}"), None, body.to_string().into())
    }

    pub fn try_get<T: DeserializeOwned>(&self, path: &str) -> Option<T> {
        let answer = self.try_send(&format!("GET {path}"), None, vec![])?;
        (answer.status == 200).then(|| answer.json())
    }

    /// Retries as a matchmaker should.
    #[track_caller]
    pub fn create(&self, key: &str, body: Value) -> Created {
        let attempt = || self.try_send("POST /v1/matches", Some(key), body.to_string().into());
        crate::lab::until("a create is answered", || attempt().filter(|a| a.status != 503)).json()
    }

    /// One that starts with nobody in it.
    #[track_caller]
    pub fn create_running(&self, label: &str) -> MatchId {
        let spec = json!({ "turn_hz": 50, "start_timeout_s": 0 });
        self.create(label, json!({ "label": label, "spec": spec })).status.id
    }

    #[track_caller]
    pub fn status_once(&self, id: MatchId, wanted: impl Fn(&MatchStatus) -> bool) -> MatchStatus {
        let path = format!("/v1/matches/{id}");
        crate::lab::until("the match gets there", || self.try_get(&path).filter(&wanted))
    }
}

fn operation(line: &str) -> &'static Value {
    let (method, path) = line.split_once(' ').unwrap();
    let parts: Vec<_> = path.split('?').next().unwrap().split('/').collect();
    let fits = |pattern: &str| {
        pattern.split('/').count() == parts.len()
            && pattern
                .split('/')
                .zip(&parts)
                .all(|(wanted, part)| wanted.starts_with('{') || wanted == *part)
    };
    let paths =
        DESCRIPTION["paths"].as_object().unwrap().iter().filter(|(pattern, _)| fits(pattern));
    let mut operations = paths.filter_map(|(_, item)| item.get(method.to_lowercase()));
    operations.next().unwrap_or_else(|| panic!("{line} is not described"))
}

fn conform(message: &Value, body: &[u8]) {
    let Some(reference) = message["content"]["application/json"]["schema"].get("$ref") else {
        return;
    };
    let schema = json!({ "$ref": reference, "components": DESCRIPTION["components"] });
    let value = serde_json::from_slice(body).expect("the body is JSON");
    if let Err(error) = jsonschema::validate(&schema, &value) {
        panic!("{value} is no {reference}: {error}");
    }
}

#[test]
fn every_route_of_the_server_is_described() {
    let source = include_str!("../../../api/src/public.rs");
    let served: BTreeSet<_> = source.split('"').filter(|text| text.starts_with("/v1/")).collect();
    let paths = DESCRIPTION["paths"].as_object().unwrap().keys().map(String::as_str);
    assert_eq!(served, paths.filter(|path| path.starts_with("/v1/")).collect());
}
