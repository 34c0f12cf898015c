# Deploying by the runbook

## The problem

An independent review followed the runbook on a fresh machine, and it failed three times.

- The systemd unit did not start, because no step created its user. The container could not read its keys, for a
  similar reason.
- After a host was added, nothing could add its name to the certificate, so `curl` refused it.
- A node could advertise only the port that it had bound. That ruled out port mappings and proxies.

The steps were prose, and nothing ran them.

## Running the runbook

| Option | Verdict |
|---|---|
| Ship an install script, and have the runbook call it | Rejected: operators need to see the steps to put them in their own tools |
| Keep a copy of the steps in a test | Rejected: the copy would pass while the runbook drifted |
| **Write the steps as commands, and run them out of the document** | Chosen |

`scripts/rehearse-runbook` takes the command blocks from the runbook and runs them on a minimal Debian 12 under
`systemd-nspawn`. It needs root and a system image, so it is not part of `scripts/test`.

It passed with the production builds of `703b378` and `354a53a`. With one of three hosts dead, a match resumed after
`systemctl restart`, after a SIGKILL, and after a reboot of the container. To see that it can fail, we took
`RuntimeDirectoryPreserve` out of the unit. It then failed at the first restart, which found no restart marker.

Only one host runs under systemd there, and the others are plain processes in network namespaces. The reboot is of a
container, so the kernel and its page cache stay up.

## The container image

The Dockerfile built with `buildah` 1.28 on a busy machine, in 5 min 5 s at `703b378` and 4 min 37 s at `354a53a`.
No image registry could be
reached, so its two base images were stand-ins, made with `debootstrap` and the machine's own Rust.

Under `buildah run`, as user 7000, the image joined a cell and stopped cleanly on SIGTERM. With `/dev/shm` mounted
as the Dockerfile says, its next run proved its disk current. It refused to start until the keys belonged to that user.

Docker itself was not run. So the entry point, the ownership of a new volume, and stopping as process 1 are untested.

## Advertised ports

The review asked for `--advertise-clients host:443`. That alone is not enough, because TLS and WebSocket are two TCP
listeners and one port cannot lead to both. So each listener has its own flag, and a port on `--advertise-clients` is
refused when it would be ambiguous. The WebSocket flag takes a whole URL, since a proxy may change the scheme and add a
path.

## A bug that the rewrite found

The old runbook said that an operator's own certificate "must bear the names in `advertise`". Writing that out as a step
showed that it often cannot: those are private addresses, which no public authority certifies. The API showed that
certificate to every caller, so nodes could not call each other, and the cell never became healthy. Our Prometheus
configuration would have been refused too. No test had started a cluster with such a certificate.

| Option | Verdict |
|---|---|
| Never show the operator's certificate at the API | Rejected: a browser needs it for the console |
| Show the node's certificate only to callers that ask for the nodes' name | Rejected: callers that dial an address send no name |
| **Show the operator's certificate only to callers that dialled one of its names** | Chosen |

A caller that dials an IP address is judged by the connection's local address. So behind a NAT, a caller that dials a
public IP address in the operator's certificate now gets the node's certificate, and needs the cluster's `trust.pem`.
