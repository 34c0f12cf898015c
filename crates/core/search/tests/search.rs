//! How texts are compared, and how findings merge into pages.

use ironfield_core_search::{Findings, Key, Text, Version, fold};
use ironfield_protocol::MatchId;
use std::collections::BTreeSet;

#[test]
fn letter_case_and_unicode_form_make_no_difference_but_accents_do() {
    for spellings in [
        &["Siege", "SIEGE", "ＳＩＥＧＥ"][..],
        &["Straße", "STRASSE", "STRAẞE"],
        &["Οδυσσεύς", "ΟΔΥΣΣΕΎΣ"],
        &["ΐ", "Ϊ\u{301}"],
        &["Ёжик", "ёЖИК"],
        &["Zoé", "ZOE\u{301}"],
        &["İzmir", "IZMIR", "izmir"],
        &["Işık", "IŞIK", "ışık"],
        &["ガンダム", "ｶﾞﾝﾀﾞﾑ"],
        &["한", "\u{1112}\u{1161}\u{11ab}"],
    ] {
        spellings.iter().for_each(|it| assert_eq!(fold(it), fold(spellings[0])));
    }
    assert!(Text::new("ΟΔΥΣ").is_in("Οδυσσεύς"));
    assert!(!Text::new("zoe").is_in("Zoe\u{301}") && !Text::new("하").is_in("한"));
}

#[test]
fn pages_give_every_match_once_and_in_order_however_early_each_source_stops() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut key = |_| Key { unix_s: rng.u64(..20), id: MatchId([rng.u8(..5); 16]) };
        let sources = [(); 3].map(|()| Vec::from_iter((0..30).map(&mut key)));
        let (limit, mut paged) = (rng.usize(1..9), Vec::new());
        let mut newest = Some(Key { unix_s: u64::MAX, id: MatchId::default() });
        while let Some(from) = newest {
            let mut page = Findings::default();
            for source in &sources {
                let mut found = Findings::default();
                source
                    .iter()
                    .filter(|&&it| it <= from)
                    .for_each(|&it| found.add(it, Version::Result, limit));
                let stop = rng.choice(source).filter(|&&it| it < from);
                stop.into_iter().for_each(|&it| found.stop_at(it));
                page.merge(found, limit);
            }
            assert!(page.hits.len() <= limit);
            paged.extend(page.hits.into_keys().rev());
            newest = page.next;
        }
        assert_eq!(paged, Vec::from_iter(BTreeSet::from_iter(sources.concat()).into_iter().rev()));
    }
}
