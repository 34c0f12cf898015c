//! Bodies as other languages' libraries write them.

use crate::lab::Lab;
use ironfield_protocol::Pass;
use ironfield_protocol::api::{Created, Problem};

#[test]
fn json_is_taken_in_any_spelling_and_a_refusal_names_its_field() {
    let lab = Lab::new(false).with_cell("");
    let post = |path: &str, body: &str| {
        let request =
            reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let request = request.post(lab.url(1) + path).bearer_auth(lab.keys.api_key());
        request.body(body.to_owned()).send().unwrap().text().unwrap()
    };
    lab.api(1).create_running("the cell is ready");
    let create = |body| serde_json::from_str::<Created>(&post("/v1/matches", body)).expect(body);

    let spec = create(r#"{"spec": {"seats": 3.0, "turn_hz": 2e1, "seed": 9007199254740991.0}}"#)
        .status
        .spec;
    assert_eq!((spec.seats, spec.turn_hz, spec.seed), (3, 20, (1 << 53) - 1));
    assert_eq!(create(r#"{"spec": {"seed": 18446744073709551615}}"#).status.spec.seed, u64::MAX);
    let unset = r#"{"label": null, "players": null, "policy": null, "spec": {"seed": null, "seats": null}}"#;
    let [one, other] = [unset, unset].map(create);
    assert_ne!(one.status.spec.seed, other.status.spec.seed, "a seed that is left out is drawn");
    ["\u{feff}{}", "null", " \r\n"].into_iter().for_each(|body| drop(create(body)));

    let passes = format!("/v1/matches/{}/passes", one.status.id);
    assert!(post(&passes, r#"{"seat": 1.0, "spectators": null}"#).contains("ticket"));
    for (path, body, words) in [
        ("/v1/matches", r#"{"spec": {"turn_hz": 12.5}}"#, "`spec.turn_hz`"),
        ("/v1/matches", r#"{"spec": {"seed": 9007199254740993.0}}"#, "`spec.seed`"),
        ("/v1/matches", r#"{"spec": {"seed": 1e999}}"#, "`spec.seed`"),
        ("/v1/matches", r#"{"spec": {"seats": "2"}}"#, "`spec.seats`"),
        ("/v1/matches", r#"{"spec": {"seats": 2, "seats": 3}}"#, "`seats`"),
        ("/v1/matches", r#"{"players": ["ann", 7]}"#, "`players[1]`"),
        ("/v1/matches", r#"{"players": ["ann", ""]}"#, "`players`"),
        ("/v1/matches", r#"{"policy": {"end_on_no_show": 1}}"#, "`policy.end_on_no_show`"),
        ("/v1/matches", "{} {}", "trailing"),
        ("/v1/matches", "{\0}\0", "UTF-16"),
        (&passes, r#"{"seat": -1}"#, "`seat`"),
        (&passes, r#"{"seat": 7}"#, "`seat`"),
    ] {
        let problem: Problem = serde_json::from_str(&post(path, body)).expect(body);
        assert!(problem.message.contains(words), "{body}: {}", problem.message);
    }

    let pass =
        serde_json::to_string(&one.passes[1]).unwrap().replace(r#""seat":1"#, r#""seat":1.0"#);
    assert_eq!(ironfield_json::from_slice::<Pass>(pass.as_bytes()).unwrap(), one.passes[1]);
}
