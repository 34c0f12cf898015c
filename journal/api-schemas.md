# Generating the API's schemas

## The problem

Each field of the HTTP API was written three times: in Rust, in `docs/openapi.json`, and in the console. Tests checked
answers against the schemas, but nothing checked the limits there, or the console's copy. They had drifted: the schemas
refused a `null` in three fields of a fork that the server takes, and allowed one in a cell's `busy_ratio` that it never sends.

## The options

| Option | Why not, or why |
|---|---|
| utoipa or aide, for the routes too | Their words would only move into attributes. Tests already hold the routes and the server together. |
| schemars, behind a feature that only its test turns on | `cargo build` and `cargo test` would each compile every crate. |
| schemars, with the protocol crate's feature `internal` (chosen) | Games do not get the dependency. |
| openapi-typescript, for the console | It needs the compiler API of TypeScript 5, and we use 7. |
| json-schema-to-typescript (chosen) | It needs no compiler. |

Properties are now in alphabetical order. schemars can keep Rust's, but only by turning on `preserve_order` in `serde_json` for the
whole server, which would change the bytes of all that it writes with `json!`.

The schemas take their limits from the constants that the server checks. The timeline and the key were built with `json!`,
and now have types. A script compared the old schemas with the new, keyword by keyword. No limit was lost. Where an old
description had a fact that the Rust comment lacked, the comment got it.

## What failed

`#[schemars(!with)]` looks as if it would undo serde's `with = "Since::<2>"`, but schemars 1.2 refuses it. So such a field names its type a second time.

We had not foreseen that every core now links `serde_json`, whose `Value` compares with numbers. So a test can no longer
compare a list of numbers with a bare `[]`, and writes `[0u32; 0]`.
