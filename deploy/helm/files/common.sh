#!/bin/sh
# What the scripts of a pod share. The chart puts this before each of them.
set -eu
# shellcheck disable=SC2034
id=$((FIRST_ID + ${POD_NAME##*-}))

kubernetes() {
    account=/var/run/secrets/kubernetes.io/serviceaccount path=$1
    shift
    printf 'Authorization: Bearer %s' "$(cat $account/token)" |
        curl -sS --max-time 10 --cacert $account/ca.crt -H @- "$@" "https://$KUBERNETES_SERVICE_HOST:$KUBERNETES_SERVICE_PORT$path"
}
