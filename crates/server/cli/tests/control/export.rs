//! `ironfield export`, into a real PostgreSQL.

use crate::archive::HASTY;
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, tool, until};
use crate::retirement::two_cells;
use axum::extract::Query;
use axum::{Json, Router, routing::get};
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::MatchStatus;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

mod rotation;

struct Postgres {
    port: u16,
    process: Option<ChildGuard>,
}

/// One of PostgreSQL's programs. They refuse to run as root, so root runs them as another user of a new namespace.
fn program(name: &str) -> Command {
    let server = Path::new(tool("postgres").get_program()).canonicalize().unwrap();
    // SAFETY: This call has no preconditions.
    if unsafe { libc::geteuid() } != 0 {
        return Command::new(server.with_file_name(name));
    }
    let mut command = Command::new("unshare");
    command.arg("--map-user=65534").arg(server.with_file_name(name));
    command
}

impl Postgres {
    fn start(lab: &mut Lab) -> Postgres {
        let mut initdb = program("initdb");
        initdb.args(["--username=league", "--encoding=UTF8", "--locale=C", "--no-sync"]);
        let made = initdb.arg(lab.path("postgres")).output().unwrap();
        assert!(made.status.success(), "{}", text(&made));
        let mut postgres = Postgres { port: lab.ports.claim().unwrap().port(), process: None };
        postgres.restart(lab);
        postgres
    }

    /// Kills the server, which then recovers from its log.
    fn restart(&mut self, lab: &Lab) {
        self.process = None;
        until("PostgreSQL answers", || {
            // It refuses to start until the former one's processes have ended.
            if self.process.as_mut().is_none_or(|it| !it.is_running()) {
                let mut server = program("postgres");
                server.args([
                    "-D",
                    "postgres",
                    "-h",
                    "127.0.0.1",
                    "-k",
                    "",
                    "-p",
                    &self.port.to_string(),
                ]);
                self.process = Some(lab.spawn(server, "postgres"));
            }
            self.try_ask("SELECT 1")
        });
    }

    fn url(&self) -> String {
        format!("postgres://league@127.0.0.1:{}/postgres", self.port)
    }

    fn try_ask(&self, query: &str) -> Option<String> {
        let output = program("psql").args([&self.url(), "-XAtc", query]).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().into())
    }

    #[track_caller]
    fn ask(&self, query: &str) -> String {
        self.try_ask(query).expect(query)
    }

    #[track_caller]
    fn await_answer(&self, query: &str, answer: &str) {
        until(query, || self.try_ask(query).filter(|it| it == answer));
    }

    fn export(&self, lab: &Lab, api: &str) -> ChildGuard {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ironfield"));
        let key = lab.keys.scoped_api_key(ironfield_server_net::keys::Scope::ReadOnly).unwrap();
        command.args(["export", "--url", api, "--key", &key, "--postgres", &self.url()]);
        lab.spawn(command, "export")
    }
}

#[test]
fn every_match_of_every_cell_is_exported_once_through_crashes_and_a_retirement() {
    let (mut lab, _etcd) = two_cells("");
    let (mut postgres, api) = (Postgres::start(&mut lab), lab.api(11));
    let mut ids = Vec::new();
    let mut exports = [11, 12].map(|host| postgres.export(&lab, &lab.url(host)));
    for round in 0..12 {
        for cell in [1, 2] {
            let body = json!({ "cell": cell, "players": ["ann", format!("rival-{round}")] });
            let id = api.create(&format!("{round}-{cell}"), body).status.id;
            api.call(&format!("POST /v1/matches/{id}/end")).bytes();
            ids.push(id.to_string());
        }
        std::thread::sleep(Duration::from_millis(37 * round as u64));
        if round == 5 {
            postgres.await_answer("SELECT count(*) > 0 FROM ironfield_matches", "t");
            postgres.restart(&lab);
        }
        exports[round % 2] = postgres.export(&lab, &lab.url(11));
    }
    ids.sort();
    let check = |ids: &[String]| {
        postgres.await_answer("SELECT id FROM ironfield_matches ORDER BY id", &ids.join("\n"));
        let seats =
            "SELECT count(*), count(*) FILTER (WHERE player = 'ann') FROM ironfield_players";
        assert_eq!(postgres.ask(seats), format!("{}|{}", 2 * ids.len(), ids.len()));
    };
    check(&ids);
    let versions = "SELECT xmin FROM ironfield_matches WHERE label = '' ORDER BY id";
    let before = postgres.ask(versions);

    // The heir's feed repeats the retired cell's events, and has one that no export has seen.
    drop(exports);
    let last = api.create("last", json!({ "cell": 2, "label": "last", "players": ["ann", "bob"] }));
    api.call(&format!("POST /v1/matches/{}/end", last.status.id)).bytes();
    crate::retirement::close_and_stop(&mut lab);
    until("it is retired", || lab.run(11, "admin retire-cell 2").status.success().then_some(()));
    let _export = postgres.export(&lab, &lab.url(11));
    ids.push(last.status.id.to_string());
    ids.sort();
    check(&ids);
    assert_eq!(postgres.ask(versions), before, "a repeated event has changed a row");
}

/// Serves a cluster of one cell whose feed has these pages. A cursor is the number of the next one.
fn serve_feed(pages: Vec<Value>) -> String {
    let pages = std::sync::Arc::new(pages);
    let feed = async move |Query(query): Query<BTreeMap<String, String>>| {
        let next: usize = query["cursor"].parse().unwrap_or(0);
        let Some(events) = pages.get(next) else { return std::future::pending().await };
        Json(json!({ "events": events, "cursor": (next + 1).to_string() }))
    };
    let routes =
        Router::new().route("/v1/cluster", get(async || Json(json!({ "cells": [0] })))).route(
            "/v1/feed",
            get(move |query| {
                let feed = feed.clone();
                async move { feed(query).await }
            }),
        );
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || runtime.block_on(axum::serve(listener, routes).into_future()));
    url
}

#[test]
fn the_best_version_of_a_match_prevails_and_no_cursor_passes_an_event_that_was_not_saved() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let postgres = Postgres::start(&mut lab);
    let status: MatchStatus = lab.api(1).status_once(archive_a_match(&lab, "real"), |_| true);
    let event = |number: u8, turns: Option<u32>, player: &str| {
        let mut status = json!(status);
        status["id"] = json!(format!("{number:032x}"));
        status["label"] = json!("nul\0 '); DROP TABLE \\u0000 Ёж");
        status["result"]["seats"][0]["player"] = json!(player);
        let Some(turns) = turns else { return json!({ "kind": "result", "status": status }) };
        status["cut_off"] =
            json!({ "turns": turns, "reason": "sealed", "ahead": [], "confirming": [] });
        json!({ "kind": "cut_off", "status": status })
    };
    let sealed = json!({ "kind": "sealed", "group": status.id.group(), "id_prefix": "0000abc" });
    let divergence = json!({
        "kind": "divergence", "match_id": status.id, "label": "", "divergence": { "turn": 7, "minority": [], "hashes": [] },
    });
    let url = serve_feed(vec![
        json!([
            event(1, Some(10), "a"),
            event(2, Some(10), "b"),
            event(2, Some(5), "c"),
            sealed,
            divergence
        ]),
        json!([
            event(1, None, "d\0{\"},"),
            event(2, Some(9), "e"),
            event(3, Some(1), "f"),
            sealed,
            divergence
        ]),
        json!([event(1, Some(99), "g"), event(3, Some(2), "h")]),
        json!([event(4, None, "refused")]),
        json!([event(5, None, "i"), { "kind": "of_a_later_release" }]),
    ]);
    let schema = include_str!("../../../export/src/schema.sql");
    postgres.ask(&format!("SELECT 1; {schema} ALTER TABLE ironfield_players ADD CONSTRAINT no CHECK (player <> 'refused')"));
    let _export = postgres.export(&lab, &url);
    let logged = |words: &str| {
        until(words, || {
            std::fs::read_to_string(lab.path("export.log")).ok()?.contains(words).then_some(())
        });
    };
    let state = "SELECT cursor, string_agg(concat(cut_off_turns, ':', player), ' ' ORDER BY id)
                 FROM ironfield_cursors, ironfield_matches LEFT JOIN ironfield_players ON id = match_id GROUP BY cursor";
    logged("violates check constraint");
    assert_eq!(postgres.ask(state), "3|:d␀{\"}, 10:b 2:h");
    postgres.ask("ALTER TABLE ironfield_players DROP CONSTRAINT no");
    logged("upgrade this program");
    assert_eq!(postgres.ask(state), "4|:d␀{\"}, 10:b 2:h :refused");
    assert_eq!(
        postgres.ask("SELECT DISTINCT label FROM ironfield_matches"),
        "nul␀ '); DROP TABLE \\u0000 Ёж"
    );
    assert_eq!(
        postgres.ask("SELECT id_prefix, turn FROM ironfield_seals, ironfield_divergences"),
        "0000abc|7"
    );
}

#[test]
fn tables_that_are_emptied_while_the_export_waits_are_filled_again() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let postgres = Postgres::start(&mut lab);
    let _export = postgres.export(&lab, &lab.url(1));
    archive_a_match(&lab, "before");
    postgres.await_answer("SELECT count(*) FROM ironfield_matches", "1");
    let has_read_its_cursor = "SELECT count(*) FROM pg_stat_activity
                               WHERE state = 'idle' AND query LIKE 'SELECT cursor FROM%'";
    postgres.await_answer(has_read_its_cursor, "1");
    postgres.ask("TRUNCATE ironfield_cursors, ironfield_matches, ironfield_players");
    archive_a_match(&lab, "after");
    postgres.await_answer("SELECT count(*) FROM ironfield_matches", "2");
}

#[test]
fn a_page_that_is_too_large_for_one_statement_is_saved() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let postgres = Postgres::start(&mut lab);
    let status: MatchStatus = lab.api(1).status_once(archive_a_match(&lab, "real"), |_| true);
    let event = |number: u32| {
        let mut status = json!(status);
        status["id"] = json!(format!("{number:032x}"));
        status["result"]["seats"][0]["player"] = json!("ann");
        status["history"] = json!("x".repeat(1 << 20));
        json!({ "kind": "result", "status": status })
    };
    let _export = postgres.export(&lab, &serve_feed(vec![(0..260).map(event).collect()]));
    postgres.await_answer("SELECT count(*) FROM ironfield_players WHERE player = 'ann'", "260");
}
