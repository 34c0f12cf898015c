# Sourced by the scripts beside it. Works out this machine's place from ADDRESSES and INDEX.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
: "${IRONFIELD:=$root/target/release/ironfield}" "${KEYS:?set KEYS to the folder made by: ironfield keys new}"
: "${STATE:?set STATE to a folder on the disk that is under test}"
: "${PORT:=7000}" "${TRANSPORT:=udp}" "${ETCD:=}" "${PLAINTEXT:=}"

mapfile -t addresses < <(grep -v '^\s*$' "${1:?give a file with one address to a line}")
index=${2:?give the place of this machine in that list, from 0}
machines=${#addresses[@]}
((index < machines)) || { echo "There is no machine $index among $machines." >&2; exit 2; }

source "$root/deploy/league/layout.sh"
cell=$((((index + 1) * cells - 1) / machines))
peer_port=$PORT api_port=$((PORT + 1)) edge_port=$((PORT + 2))
mkdir -p "$STATE"
