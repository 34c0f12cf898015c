# A public certificate beside the cluster's own

**The problem.** Once an operator had installed a certificate for browsers, every TLS client was shown it. A game that had
shipped with `trust.pem` did not know its issuer, and was locked out. The runbook said to ship that issuer too, but a
public authority changes its intermediates, so a renewal locked the game out again. Nothing watched the expiry date.

| Option | Why not, or why |
|---|---|
| Tell operators to ship the root | It does nothing for games that have shipped, and ties them to one authority. |
| Show only the cluster's certificate on the TLS port | It locks out games that ship no `trust.pem` and rely on public authorities. |
| Have the SDK send `node.ironfield.invalid` as the server name | A proxy that routes by server name could no longer route it. |
| **The client names its authority in the handshake** | TLS 1.3 has an extension for that, `certificate_authorities`, and it works on every port. |

The API already chose its certificate by the name that was dialled. That rule now serves all three listeners, with one
addition: a caller that names the cluster's authority gets the cluster's certificate. A client without the SDK gets the
same by asking for `node.ironfield.invalid`. The SDK names only a cluster's own authorities, since a bundle of public
ones would add kilobytes to each handshake.

An expired certificate fails the health check, because such a node can take over no browser. One that is about to expire
does not, or it would hold up a rolling restart for no reason. That is left to the alerts.

A desktop game with the first `trust.pem` was tried on real hosts before and after a public certificate was installed, and
others after a renewal by another intermediate and after the expiry. All joined over TLS.
