//! The TypeScript SDK, in a Node process that takes one line of JSON and answers with another.

use crate::sdk::{Action, Event, Sdk};
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

pub struct TypeScript {
    node: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

impl TypeScript {
    pub fn start() -> TypeScript {
        let mut node = Command::new("node")
            .args(["--import", "tsx", "test/support/driven.ts"])
            .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../web"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("node is installed");
        TypeScript { answers: BufReader::new(node.stdout.take().unwrap()).lines(), node }
    }
}

impl Sdk for TypeScript {
    fn name(&self) -> &'static str {
        "typescript"
    }

    fn tick_ms(&self) -> u64 {
        20
    }

    fn handle(&mut self, event: Event) -> (u64, Vec<Action>) {
        let line = serde_json::to_string(&event).unwrap() + "\n";
        self.node.stdin.as_mut().unwrap().write_all(line.as_bytes()).unwrap();
        serde_json::from_str(&self.answers.next().expect("node has not died").unwrap()).unwrap()
    }
}

impl Drop for TypeScript {
    fn drop(&mut self) {
        // This closes its input first, at which it ends.
        _ = self.node.wait();
    }
}
