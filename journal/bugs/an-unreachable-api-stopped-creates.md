# One host whose API could not be reached stopped every keyed create

**State:** fixed. **Found by:** an independent review (A5).

## How it showed

A host's API port was blocked while its peer port worked. It led the key group, so no node could make a match with a key, or
control that host's matches.

## Cause

Calls reach a leader through its API, but only the peer port decided whether a host was fit to lead.

## Fix

Hosts gossip over their APIs every 5 s. A host that has peer connections with others, most of which have not called its advertised
API for 8 s, avoids leading until they do, as with `--avoid-leading`.

## Test

`a_host_whose_api_cannot_be_reached_hands_its_groups_over`.

## Cost

Such calls get a 503 for about 10 s. A gossip message has one more field.
