//! Generates the schemas at the end of `docs/openapi.json` from the API's types. `BLESS=1` writes them. The routes
//! before them are written by hand.

use crate::public::Key;
use crate::routes::OPENAPI;
use ironfield_protocol::api::*;
use ironfield_protocol::timeline::TimelineReport;
use ironfield_server_matches::passes::BroadcastRequest;
use ironfield_server_matches::saves::request::ForkRequest;
use ironfield_server_matches::search::SearchPage;
use schemars::Schema;
use schemars::generate::SchemaSettings;
use schemars::transform::{RecursiveTransform, Transform};
use serde_json::{Map, Value, json};
use std::collections::HashSet;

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
        .with_transform(RecursiveTransform(tighten))
        .with_transform(RecursiveTransform(size_integers))
        .with_transform(RecursiveTransform(type_tuples));
    let no_default = RecursiveTransform(|schema: &mut Schema| _ = schema.remove("default"));
    let mut all = schemas! { settings.clone().for_serialize().with_transform(no_default);
        Assigned Cells Cluster Created Decommission DivergenceReport FeedPage Forks InputSaved Joined Key MatchPage Passes
        Problem Reissued SearchPage TimelineReport
    };
    // A type that goes both ways is described as a request has it, where its fields may be left out.
    all.extend(schemas! { settings.for_deserialize();
        AddNode AssignRequest BroadcastRequest CreateMatch EndPauseRequest ForkRequest InputRequest JoinRequest
        PassRequest PauseRequest ReissueRequest RemoveRequest
    });
    inline_enums(all)
}

/// Puts each enum where it is used, but for `Phase`, which a route names. Go's generator makes a constant of each value of a
/// named enum, and two with one name do not compile.
fn inline_enums(all: Map<String, Value>) -> Map<String, Value> {
    let (enums, mut rest): (Map<_, _>, Map<_, _>) =
        all.into_iter().partition(|(name, it)| it["enum"].is_array() && name != "Phase");
    let mut inline = RecursiveTransform(|schema: &mut Schema| {
        let name = schema.get("$ref").and_then(|it| it.as_str()?.rsplit('/').next());
        let Some(named) = name.and_then(|name| enums.get(name)) else { return };
        let said = [&schema.as_value()["description"], &named["description"]];
        let description = Vec::from_iter(said.into_iter().filter_map(Value::as_str)).join(" ");
        *schema = schemars::json_schema!({ "type": "string", "enum": named["enum"], "description": description });
    });
    rest.values_mut().for_each(|it| inline.transform(it.try_into().unwrap()));
    rest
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

/// Gives an integer one of OpenAPI's two formats. A generator takes any other, or none, for 32 bits with a sign.
fn size_integers(schema: &mut Schema) {
    let Some(format) = schema.get("format").and_then(Value::as_str) else { return };
    if format.contains("int") {
        let fits = schema.get("maximum").and_then(Value::as_u64).is_some_and(|max| max < 1 << 31);
        schema.insert("format".into(), if fits { "int32" } else { "int64" }.into());
    }
}

/// Says what a tuple lists, for the generators that do not know `prefixItems`. It allows no more members than those.
fn type_tuples(schema: &mut Schema) {
    let Some(Value::Array(members)) = schema.get("prefixItems") else { return };
    let are_integers = members.iter().all(|it| it["type"] == "integer");
    let items =
        if are_integers { json!({ "type": "integer", "format": "int64" }) } else { json!({}) };
    schema.insert("items".into(), items);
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
    assert!(generated == OPENAPI, "run again with BLESS=1");
}

/// Calls `check` with every object in `value`, and a pointer to it.
fn visit(value: &Value, at: &str, check: &mut impl FnMut(&Value, &str)) {
    check(value, at);
    match value {
        Value::Object(all) => {
            all.iter().for_each(|(key, it)| visit(it, &format!("{at}/{key}"), check))
        }
        Value::Array(all) => all.iter().for_each(|it| visit(it, at, check)),
        _ => {}
    }
}

/// Each of these rules was broken once, and a generated client failed for it.
#[test]
fn generators_of_clients_can_read_the_description() {
    let description: Value = serde_json::from_str(OPENAPI).unwrap();
    let schemas = description["components"]["schemas"].as_object().unwrap().values();
    let constants = Vec::from_iter(schemas.filter_map(|it| it["enum"].as_array()).flatten());
    assert_eq!(
        constants.len(),
        HashSet::<_>::from_iter(&constants).len(),
        "two constants have one name"
    );
    let seed = &description["components"]["schemas"]["MatchSpec"]["properties"]["seed"];
    assert_eq!(seed["anyOf"][1]["format"], "double", "a seed above 2^63 would overflow");
    visit(&description, "", &mut |it, at| {
        let is = |name: &str| it["type"] == name || it["type"][0] == name;
        if is("integer") {
            let fits = it["maximum"].as_u64().is_some_and(|max| max < 1 << 31);
            assert!(
                it["format"] == "int64" || it["format"] == "int32" && fits,
                "{at} may overflow"
            );
        }
        assert!(!is("number") || it["format"] == "double", "{at} would lose digits");
        assert!(!is("array") || it["items"].is_object(), "{at} does not say what it lists");
        let has_comma = it["pattern"].as_str().is_some_and(|pattern| pattern.contains(','));
        assert!(!has_comma, "{at} has a pattern that would split a Go struct's tag");
        if let Some(reference) = it["$ref"].as_str() {
            assert_eq!(reference.matches('/').count(), 3, "{at} refers to a part of a schema");
        }
        for (media_type, body) in it["content"].as_object().into_iter().flatten() {
            let is_text = ["application/json", "text/plain"].contains(&media_type.as_str());
            let is_binary =
                media_type == "application/octet-stream" && body["schema"]["format"] == "binary";
            assert!(is_text || is_binary, "{at} has a body that generators skip");
        }
    });
}
