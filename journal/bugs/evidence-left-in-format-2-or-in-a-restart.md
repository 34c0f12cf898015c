# `decommission` still dropped a desync's evidence

**State:** fixed. The rule for silent hosts has since been [replaced](a-stopped-host-took-the-evidence.md). **Found by:** an independent test of an earlier fix.

## How it showed

In an outage of the bucket, a host with the only copy of a postmortem's states was removed in format 2, or by a host of a02fbb64. In format 3, two leaving hosts that
restarted in turn were each removed while down.

## Cause

The wait needed a field of format 3, in the report of the host itself.

## Fix

A host with such files reports that it is not vacated, which every build obeys. A silent host is not removed while another has unarchived evidence, unless its loss is accepted.

That does not reach holders that are all stopped. The register could name them, but nothing would withdraw a dead host's entry once the other copy was archived. That was not built.

## Test

`a_running_host_is_kept_for_its_evidence_in_format_2` and `a_leaving_host_with_evidence_is_not_removed_while_it_restarts`.

## Cost

While one host has unarchived evidence, the removal of any dead host waits for the archive or for `accept-loss`.
