#!/bin/sh
# shellcheck disable=SC2154
# A cell that grows again gets its old volumes back. The cell has all that a removed host had.
if [ -e /var/lib/ironfield/data/removed ]; then
    mv /var/lib/ironfield/data /var/lib/ironfield/removed
fi
rm -rf /var/lib/ironfield/removed
zone=$(jq -r '.metadata.labels["topology.kubernetes.io/zone"] // ""' /scratch/node.json)
external=$(jq -r '[.status.addresses[] | select(.type == "ExternalIP").address][0] // ""' /scratch/node.json)
rm -f /scratch/stopping
ironfield "$ROLE" --id "$id" --zone "$zone" --advertise-clients "${CLIENT_ADDRESS:-${external:-$HOST_IP}}" "$@" &
node=$! status=0
trap 'kill $node 2>/dev/null || exit 0; wait $node; exit' TERM
wait $node || status=$?
# A host exits once it is removed. If the container did too, Kubernetes would report that the hook which asked for that had failed.
while [ -e /scratch/stopping ]; do sleep 1; done
exit $status
