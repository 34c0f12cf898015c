# shellcheck shell=bash disable=SC2034,SC2154 # The script that sources this sets `machines`, and uses the rest.
# Works out which machine does what. The list of machines is cut into cells where `ironfield league --cells` cuts it.
: "${CELL_SIZE:=5}" "${HOSTS_PER_STORE:=100}" "${DURATION_S:=210}"
cells=$((machines < CELL_SIZE ? 1 : machines / CELL_SIZE))
stores=$((machines < HOSTS_PER_STORE ? 1 : machines / HOSTS_PER_STORE))

# machine_at CELL RANK
machine_at() { echo $(($1 % cells * machines / cells + $2)); }
# store_machine STORE: each store serves a run of cells, from the first machine of the first.
store_machine() { machine_at $((($1 * cells + stores - 1) / stores)) 0; }

etcd_machine=$((machines - 1))
unpowered=$(machine_at 0 1) cut_off=$(machine_at 1 1) frozen=$(machine_at 2 2) dying_leader=$(machine_at 3 2)
one_percent=$(for ((n = 0; n < machines; n += 100)); do machine_at $((4 + n * cells / machines)) 3; done | paste -sd ,)
