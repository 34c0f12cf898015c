# Logging in to etcd

Nodes used etcd's JSON gateway. An independent review found three ordinary setups in which that fails: authentication by a certificate's common name,
a server certificate that is not also a client's, and a configuration file, which turns the gateway off. There was no login either, and the reason for a refusal was dropped.

| Option | Why not, or why |
|---|---|
| A login through the gateway, and better errors | It mends none of the three |
| The `etcd-client` crate | Every build machine would need `protoc` |
| **gRPC over our HTTP client, with the few messages written for `prost`** | It mends all three, and keeps our resolver and our reading of PEM files |

A node logs in only when etcd refuses a call. So the user can be set before authentication is turned on, and an expired token needs no timer.
