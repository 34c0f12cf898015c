# Generating the API's schemas

**The problem.** `docs/openapi.json` was written by hand. It validated, and tests checked answers against it. But no client that was generated from it could create a match.
In Go and C# the answer's `seed` overflowed, since no integer had a format. In Python, 23 references into other schemas' properties broke 18 operations.

## The options

| Option | Why not, or why |
|---|---|
| Mend the document by hand | Each field would still be written twice, and nothing would check a limit against the server's |
| utoipa or aide, for the routes too | Their words would only move into attributes. Tests already hold the routes and the server together |
| **schemars, with the protocol crate's feature `internal`** | The limits come from the constants that the server checks, and games do not get the dependency |

A script compared the old schemas with the new, keyword by keyword. Five optional fields now allow `null`, which the server takes. A cell's `busy_ratio` no longer does.
The members of `reissued_at` have their limits under `prefixItems`. A fork's `spec` and `policy` have lost their defaults, because Python's generator sends those, and so would undo the parent's settings.

## What the generators needed

These were tried with OpenAPI Generator 7.29 for Go and C#, and with openapi-python-client. The test `generators_of_clients_can_read_the_description` keeps the rules, and needs none of those tools.

- **Enums are inlined.** schemars names each one. Go's generator then makes a constant of each value, and `LEFT`, `PLAYER` and three more were declared twice.
- **An integer is `int32` or `int64`.** Go's generator takes `uint64` for `int32`.
- **No pattern has a comma.** It goes into a Go struct's tag, where Debian's validator takes it for a separator. No result could then be read from the feed.
- **A replay is `application/octet-stream`,** since Python's generator skips a media type that it does not know.

A seed has 64 bits and no sign, which OpenAPI cannot say:

| Its schema | Go | C# |
|---|---|---|
| `uint64` | `int32` | `int`, or `long` with a maximum |
| `int64`, with a maximum of 2^64 - 1 | `int64`, so a seed above 2^63 fails the whole answer | `long`, likewise |
| `int64`, with `x-unsigned` | A type that Go does not have | `ulong` |
| **Any of `int64` and `double`** | Reads every seed, but tries `double` first, so it rounds above 2^53 | Exact up to 2^63 |

Python is exact. The seeds that the server draws are below 2^53.

## What it costs

Every core now links `serde_json`, whose `Value` compares with numbers. So a test can no longer compare a list of numbers with a bare `[]`, and writes `[0u32; 0]`.
A field with `serde(with)` names its type a second time. Properties are in alphabetical order, since Rust's order would need `preserve_order` in `serde_json` for the whole server.

An answer's schema requires every field and allows no other. So a generated client that checks this fits one release, and should be generated again after an upgrade.
