//! Watches for a lifecycle rule by which the bucket would delete the archive's objects.
//!
//! A rule goes by each object's date. So it deletes the mark first, and a match's snapshots and forks before the match.

use crate::Archive;
use crate::layout::{CELLS, FEED, INDEX, LIVE, REPLAYS};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::time::Duration;

const READ_EVERY: Duration = Duration::from_secs(10);

/// Hosts need not be allowed to read the rules, and each refusal may be audited.
const READ_EVERY_IF_REFUSED: Duration = Duration::from_secs(3600);

#[derive(Deserialize)]
struct Configuration {
    #[serde(default, rename = "Rule")]
    rules: Vec<Rule>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Rule {
    #[serde(default, rename = "ID")]
    id: String,
    status: String,
    /// Older rules have this in place of a filter.
    prefix: Option<String>,
    #[serde(default)]
    filter: Filter,
    expiration: Option<Expiration>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Filter {
    prefix: Option<String>,
    #[serde(default)]
    tag: Vec<IgnoredAny>,
    and: Option<Box<Filter>>,
}

/// With neither of these, it deletes only the markers of objects that are gone.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Expiration {
    days: Option<u32>,
    date: Option<String>,
}

impl Rule {
    /// Whether it deletes objects of an archive under `prefix`. Those have no tags.
    fn expires(&self, prefix: &str) -> bool {
        let filter = self.filter.and.as_deref().unwrap_or(&self.filter);
        let covered = filter.prefix.as_ref().or(self.prefix.as_ref()).map_or("", |it| it);
        let overlaps = |section| {
            let ours = format!("{prefix}/{section}/");
            let ours = ours.trim_start_matches('/');
            ours.starts_with(covered) || covered.starts_with(ours)
        };
        let deletes = |it: &Expiration| it.days > Some(0) || it.date.is_some();
        self.status == "Enabled"
            && self.expiration.as_ref().is_some_and(deletes)
            && filter.tag.is_empty()
            && [REPLAYS, FEED, INDEX, CELLS, LIVE, "witness"].into_iter().any(overlaps)
    }
}

/// The id of a rule in this configuration that deletes objects of an archive under `prefix`.
fn harmful_rule(xml: &str, prefix: &str) -> Option<String> {
    let Configuration { rules } = quick_xml::de::from_str(xml).ok()?;
    rules.into_iter().find(|rule| rule.expires(prefix)).map(|rule| rule.id)
}

impl Archive {
    /// The end of a sentence that begins "Host 1".
    pub(crate) fn lifecycle_problem(&self) -> Option<String> {
        let id = self.harmful_rule.lock().expect("no holder panics").clone()?;
        Some(format!(
            "finds that the bucket's lifecycle rule {id:?} deletes the archive's objects. Remove that \
             rule, and set `retention_days` instead"
        ))
    }

    pub(crate) async fn keep_reading_lifecycle_rules(&self) {
        // An `ironfield store` has no rules.
        let Some(place) = self.store.place.strip_prefix("s3://") else { return };
        let prefix = place.split_once('/').map_or("", |it| it.1);
        loop {
            let mut gap = READ_EVERY;
            // A request that fails changes nothing of what was known.
            if let Ok(xml) = self.store.lifecycle_rules().await {
                gap = if xml.is_some() { gap } else { READ_EVERY_IF_REFUSED };
                *self.harmful_rule.lock().expect("no holder panics") =
                    xml.and_then(|xml| harmful_rule(&xml, prefix));
            }
            tokio::time::sleep(gap).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPIRES: &str = "<Status>Enabled</Status><Expiration><Days>30</Days></Expiration>";

    fn is_harmful(rule: &str, prefix: &str) -> bool {
        let xml = format!(
            r#"<?xml version="1.0" encoding="UTF-8"?>
            <LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
            <Rule><ID>logs</ID><Filter><Prefix>logs/</Prefix></Filter>{EXPIRES}</Rule>
            <Rule><ID>meant</ID>{rule}</Rule></LifecycleConfiguration>"#
        );
        let rules = quick_xml::de::from_str::<Configuration>(&xml).unwrap().rules;
        assert_eq!(rules.len(), 2);
        harmful_rule(&xml, prefix).inspect(|id| assert_eq!(id, "meant")).is_some()
    }

    #[test]
    fn a_rule_is_harmful_if_its_prefix_overlaps_the_archives_objects() {
        for (covered, prefix, expected) in [
            ("", "", true),
            ("feed/", "", true),
            ("lea", "league", true),
            ("league/replays/7/", "league", true),
            ("league/cells", "league", true),
            ("feed/", "league", false),
            ("league-2/", "league", false),
            ("league/exports/", "league", false),
        ] {
            let covered = format!("<Prefix>{covered}</Prefix>");
            let sized = format!("<And>{covered}<ObjectSizeLessThan>9</ObjectSizeLessThan></And>");
            for filter in [
                format!("<Filter>{covered}</Filter>"),
                format!("<Filter>{sized}</Filter>"),
                covered,
            ] {
                assert_eq!(is_harmful(&format!("{filter}{EXPIRES}"), prefix), expected, "{filter}");
            }
        }
        let on_a_date = "<Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>";
        assert!(is_harmful(&format!("<Filter/><Status>Enabled</Status>{on_a_date}"), "league"));
    }

    #[test]
    fn a_rule_that_deletes_no_current_untagged_object_is_harmless() {
        let tag = "<Tag><Key>a</Key><Value>b</Value></Tag>";
        let enabled = |action: &str| format!("<Filter></Filter><Status>Enabled</Status>{action}");
        for rule in [
            EXPIRES.replace("Enabled", "Disabled"),
            format!("<Filter>{tag}</Filter>{EXPIRES}"),
            format!("<Filter><And>{tag}<Prefix/>{tag}</And></Filter>{EXPIRES}"),
            enabled(
                "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
            ),
            enabled(
                "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
            ),
            enabled(
                "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
            ),
        ] {
            assert!(!is_harmful(&rule, ""), "{rule}");
        }
    }
}
