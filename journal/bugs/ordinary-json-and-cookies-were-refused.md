# Ordinary JSON and large cookies were refused

**State:** fixed. **Found by:** an independent review.

## How it showed

`2.0` and `null` got a 400 that named no field. A browser with over 8 KiB of cookies got no answer at all.

## Cause

The parser's rules were those of Rust's types, and the edge hung up on a long request.

## Fix

JSON is put in a plain form before it is given a type. That was first tried in `ironfield-protocol`, where linking `serde_json` broke type inference in code that uses the SDK, so it has a crate of its own.
The edge takes 16 KiB, and answers a longer request with a 431.

## Test

`json_is_taken_in_any_spelling_and_a_refusal_names_its_field`, `a_browsers_headers_are_taken_up_to_the_limit_and_a_refusal_says_why`.
