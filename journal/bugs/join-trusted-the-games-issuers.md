# A joining node sent the operator's key to a server outside the cluster

**State:** fixed. **Found by:** an independent test of the guards.

## How it showed

The keys folder had a `public-authority.pem`. A server at the address of `--join`, with a certificate from that issuer, was sent
the operator's key. The new host saved the id, the archive and the retention of 1 ms that this server named.

## Cause

`--join` was written with the tools' client, which trusts `trust.pem` and follows redirects. So
[an earlier bug](servers-key-sent-to-any-address.md) came back, whose fix was only in the client for calls between nodes.

## Fix

`Keys::http_client` is the one place where a node gets a client for its cluster's servers. Calls between nodes, calls to
`ironfield store` and `--join` all start from it. It trusts only `authority.pem`, and follows no redirect. The store's client used to follow
them. So did etcd's, which sends a password in a body, and the tools'.

A joining node still sends the operator's key, once the other end has shown the cluster's certificate. A cell of 0.4 takes a join in no other way.
So a thief who holds `node.pem`, and sits at the address of `--join`, can learn a new operator's key until `authority` is retired.

## Test

`a_new_node_joins_only_those_who_show_the_clusters_certificate`, `a_new_node_follows_no_redirect`.

## Cost

`--join` cannot go through a proxy that ends TLS. No other call between nodes could.
