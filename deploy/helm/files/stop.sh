#!/bin/sh
# shellcheck disable=SC2154
# Holds a pod back until its cell can do without it. Only its StatefulSet shows whether it will return.
: >/scratch/stopping
while :; do
    case $(kubernetes "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/${POD_NAME%-*}" -o /scratch/set.json -w '%{http_code}') in
        200) break ;;
        401 | 403 | 404) exit 0 ;; # The release is being uninstalled.
        *) sleep 1 ;;
    esac
done
replicas=$(jq 'if .metadata.deletionTimestamp then 0 else .spec.replicas end' /scratch/set.json)
[ "$replicas" -gt 0 ] || exit 0
if [ "$ROLE" = host ] && [ "${POD_NAME##*-}" -ge "$replicas" ] && ironfield admin decommission "$id"; then
    exit 0
fi
exec ironfield admin drain "$id" --wait
