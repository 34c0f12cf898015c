//! A timeline is never denied while its match is live.

use crate::lab::{Lab, until};
use serde_json::json;

#[test]
fn a_live_matchs_timeline_is_not_denied_while_its_hosts_restart() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "start_timeout_s": 0, "abandon_after_s": 3600 });
    let id = api.create("live", json!({ "spec": spec })).status.id;
    let line = format!("GET /v1/matches/{id}/timeline");
    for _ in 0..3 {
        (1..=3).for_each(|host| lab.kill(host));
        let (api, line) = (lab.api(1), line.clone());
        let asker = std::thread::spawn(move || {
            let ask = || api.try_send(&line, None, vec![]).filter(|it| it.status != 503);
            // The hosts recover within moments of hearing each other, so this hardly pauses.
            until("the timeline is answered", || (0..200).find_map(|_| ask())).status
        });
        (1..=3).for_each(|host| lab.start(host));
        assert_eq!(asker.join().unwrap(), 200);
    }
}
