# A node sent the servers' own key to any address that it was given

**State:** fixed. **Found by:** an independent review (X3).

## How it showed

`admin add http://…` made a host send its key, unencrypted, to a stranger. That key then ended a match, with no
audit line. Anybody with a certificate from `public-authority.pem` was sent it too.

## Cause

Every call between nodes carried the key in a bearer header, whatever its URL, and the receiver asked for nothing
else.

## Fix

With TLS no key is sent at all. A node says in its ALPN list that it is one, is then asked for the cluster's
certificate, and only such a connection reaches `/internal`. It is closed when that certificate's authority is
retired. Nodes call only `https://`, trust only the cluster's authority, and follow no redirect.

Sending the key to certified nodes alone would not have done. A thief is a certified node until `retire`, and would
have been sent the new key after `use`.

## Test

`a_node_calls_only_those_who_show_the_clusters_certificate`, `no_secret_in_a_header_opens_the_calls_between_nodes`,
`a_node_that_is_left_with_a_retired_certificate_is_put_out`.

## Cost

A proxy that ends TLS can no longer stand between nodes' APIs. It never could between their peer ports. Each
connection between APIs costs one more signature. With `--plaintext` the key is sent as before.
