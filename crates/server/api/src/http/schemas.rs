//! Generates the schemas at the end of `docs/openapi.json` from the API's types. `BLESS=1` writes them. The routes
//! before them are written by hand.

use super::OPENAPI;
use super::public::Key;
use crate::passes::BroadcastRequest;
use crate::saves::ForkRequest;
use crate::search::SearchPage;
use crate::timeline::json::Timeline;
use ironfield_protocol::api::*;
use schemars::Schema;
use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use serde_json::{Map, Value};

/// The schemas of these types, and of all that they contain.
macro_rules! schemas {
    ($settings:expr; $($body:ident)*) => {{
        let mut generator = $settings.into_generator();
        $(generator.subschema_for::<$body>();)*
        generator.take_definitions(true)
    }};
}

fn schemas() -> Map<String, Value> {
    let settings = SchemaSettings::draft2020_12()
        .with(|settings| settings.definitions_path = "/components/schemas".into())
        .with_transform(RecursiveTransform(reword))
        .with_transform(RecursiveTransform(list_constants))
        .with_transform(RecursiveTransform(tighten));
    let no_default = RecursiveTransform(|schema: &mut Schema| _ = schema.remove("default"));
    let mut all = schemas! { settings.clone().for_serialize().with_transform(no_default);
        Assigned Cells Cluster Created Decommission DivergenceReport FeedPage Forks InputSaved Key MatchPage Passes
        Problem Reissued SearchPage Timeline
    };
    // A type that goes both ways is described as a request has it, where its fields may be left out.
    all.extend(schemas! { settings.for_deserialize();
        AddNode AssignRequest BroadcastRequest CreateMatch EndPauseRequest ForkRequest InputRequest PassRequest
        PauseRequest ReissueRequest RemoveRequest
    });
    all
}

/// Takes the line breaks, the links and the `None` of Rust out of a comment.
fn reword(schema: &mut Schema) {
    let Some(Value::String(text)) = schema.get_mut("description") else { return };
    let unlink = |word: &str| match word.strip_prefix('[').and_then(|link| link.split_once(']')) {
        Some((name, rest)) => name.to_owned() + rest.split_once(')').map_or(rest, |it| it.1),
        None => word.replace("`None`", "`null`"),
    };
    *text = Vec::from_iter(text.split_whitespace().map(unlink)).join(" ");
}

/// Turns a choice of constants into an `enum`, which more generators of clients understand.
fn list_constants(schema: &mut Schema) {
    let Some(Value::Array(choices)) = schema.get("oneOf") else { return };
    let Some(values) =
        Option::<Value>::from_iter(choices.iter().map(|it| it.get("const").cloned()))
    else {
        return;
    };
    let text = |of: &Value, key| of[key].as_str().unwrap_or_default().to_owned();
    let lines =
        choices.iter().map(|it| format!("\n- `{}` {}", text(it, "const"), text(it, "description")));
    let description = text(schema.as_value(), "description") + &String::from_iter(lines);
    *schema =
        schemars::json_schema!({ "type": "string", "enum": values, "description": description });
}

/// Allows no unknown field, and drops the defaults that only stand for one that was left out.
fn tighten(schema: &mut Schema) {
    if schema.get("properties").is_some() {
        schema.insert("additionalProperties".into(), false.into());
    }
    if matches!(schema.get("default"), Some(Value::Null | Value::Object(_))) {
        schema.remove("default");
    }
}

/// Writes an object's members on lines of their own, down to the properties of a schema.
fn indented(value: &Value, depth: usize) -> String {
    let Some(members) = value.as_object().filter(|_| depth < 5) else { return value.to_string() };
    let margin = "  ".repeat(depth);
    let line = |(key, value)| format!("{margin}  \"{key}\": {}", indented(value, depth + 1));
    format!("{{\n{}\n{margin}}}", Vec::from_iter(members.iter().map(line)).join(",\n"))
}

#[test]
fn the_schemas_are_what_the_types_generate() {
    let (by_hand, _) = OPENAPI.split_once("\"schemas\": ").unwrap();
    let generated = format!("{by_hand}\"schemas\": {}\n  }}\n}}\n", indented(&schemas().into(), 2));
    let description: Value = serde_json::from_str(&generated).unwrap();
    for reference in generated.split('"').filter(|text| text.starts_with("#/")) {
        assert!(description.pointer(&reference[1..]).is_some(), "nothing is at {reference}");
    }
    if std::env::var_os("BLESS").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/openapi.json");
        return std::fs::write(path, generated).unwrap();
    }
    assert!(generated == OPENAPI, "run again with BLESS=1, and then `npm run build` in web/");
}
