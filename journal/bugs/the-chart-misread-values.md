# The Helm chart misread values, and so shortened a retention

**State:** fixed. **Found by:** an independent test of users' situations (F4).

## How it showed

With `retention_days: 30` for all hosts and `retention-days: 365` for one cell, that cell kept replays for 30 days. `ephemeral: "false"` took the hosts'
volumes away. `host.archive`, for `host.settings.archive`, was ignored. A cell's `retention_days: null` gave a flag with which no host starts.

## Cause

The chart merged the settings before it turned their keys into flags, so both flags were passed. Its schema described only `cells`.

## Fix

One template turns each level's keys into flags and then merges them. It refuses both spellings at one level, and a null takes a setting away.
The schema has every key with its type, and refuses any other.

## Test

`deploy/helm/check/render`.

## Cost

A values file with a key that the chart does not read is now refused.
