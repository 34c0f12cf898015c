#!/bin/sh
# shellcheck disable=SC2154
# A cell that grows again gets its old volumes back. The cell has all that a removed host had.
if [ -e /var/lib/ironfield/data/removed ]; then
    mv /var/lib/ironfield/data /var/lib/ironfield/removed
fi
rm -rf /var/lib/ironfield/removed
zone=$(jq -r '.metadata.labels["topology.kubernetes.io/zone"] // ""' /scratch/node.json)
external=$(jq -r '[.status.addresses[] | select(.type == "ExternalIP").address][0] // ""' /scratch/node.json)
exec ironfield "$ROLE" --id "$id" --zone "$zone" --advertise-clients "${CLIENT_ADDRESS:-${external:-$HOST_IP}}" "$@"
