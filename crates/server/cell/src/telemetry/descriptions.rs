//! The help text of every metric. A new metric needs an entry here and a row in `docs/operating/metrics.md`.

use metrics::{describe_counter, describe_gauge, describe_histogram};

/// Gives the installed recorder the help text of every metric that goes through it.
pub fn register() {
    COUNTERS.iter().for_each(|&(name, help)| describe_counter!(name, help));
    GAUGES.iter().for_each(|&(name, help)| describe_gauge!(name, help));
    HISTOGRAMS.iter().for_each(|&(name, help)| describe_histogram!(name, help));
}

/// A metric's name and its help text.
pub type Description = (&'static str, &'static str);

// These count fractions of a second, so they do not go through the recorder.
pub const CPU_SECONDS: Description =
    ("process_cpu_seconds_total", "Processor time used, in user and system mode");
pub const COMMIT_SECONDS: Description = (
    "ironfield_commit_seconds_total",
    "Time from proposing those entries until a quorum had synced them",
);
pub const TIME_LOST_SECONDS: Description = (
    "ironfield_time_lost_seconds_total",
    "Time by which groups have fallen behind the clock after stalls",
);

pub const MATCHES_STANDING: Description = (
    "ironfield_matches_standing",
    "Running matches for which this replica has seen no turn for 2 s, by group; the least of a group's replicas holds",
);

pub const FROZEN_SECONDS: Description = (
    "ironfield_frozen_seconds_total",
    "Time in which the process did not run at all, in pieces of 25 ms or more",
);
pub const STOLEN_SECONDS: Description = (
    "ironfield_stolen_seconds_total",
    "Time that a hypervisor took from the machine's average core",
);
pub const THREAD_RUNNING_SECONDS: Description = (
    "ironfield_thread_running_seconds_total",
    "Time on a core, for each thread that turns pass through",
);
pub const THREAD_WAITING_SECONDS: Description =
    ("ironfield_thread_waiting_seconds_total", "Time that those threads waited for a core");
pub const DISK_STALLED_SECONDS: Description = (
    "ironfield_disk_stalled_seconds_total",
    "Time that writes of the log took beyond 50 ms each, including one that still hangs",
);
pub const MATCHES_LIVE: Description = (
    "ironfield_matches_live",
    "Matches that are not over, by group; the greatest of a group's replicas holds",
);

const COUNTERS: &[Description] = &[
    (
        "ironfield_edge_players_silent_total",
        "Players who had fallen silent when their connection ended",
    ),
    ("ironfield_peer_packets_total", "Packets with data sent to other nodes"),
    ("ironfield_peer_packets_resent_total", "Packets to other nodes that TCP sent again"),
    (
        "ironfield_playerminutes_total",
        "Minutes that players have begun, in the matches that this host leads",
    ),
    ("ironfield_playerminutes_rough_total", "Player-minutes with a stall"),
    (
        "ironfield_playerminutes_rough_by_servers_total",
        "Player-minutes with a stall that the room or an edge caused, and not the player's line or device",
    ),
    (
        "ironfield_edge_player_turns_late_total",
        "Turns that left for a player over a period and over_ms after the one before: 30, 75, 150, 500 or 2000",
    ),
    (
        "ironfield_edge_player_packets_total",
        "Players' packets, by transport: both ways for UDP, and otherwise those sent",
    ),
    (
        "ironfield_edge_player_packets_lost_total",
        "Players' packets that were lost, or that TCP sent again",
    ),
    (
        "ironfield_admission_refusals_total",
        "Requests for a match or for spectators that a cell had no room for, by kind",
    ),
    ("ironfield_api_requests_total", "Requests under /v1, by status"),
    ("ironfield_broadcast_requests_total", "Requests for the files of broadcasts, by status"),
    ("ironfield_broadcast_bytes_total", "Bytes in the answers to those requests"),
    (
        "ironfield_edge_turns_overdue_total",
        "Writes of turns that began after their deadline; if it keeps rising, add cores or gateways",
    ),
    (
        "ironfield_edge_evicted_total",
        "Connections without a ticket that were closed to make room for others",
    ),
    (
        "ironfield_edge_standby_fetches_total",
        "Times that a player asked its standby here for a turn that was late elsewhere",
    ),
    (
        "ironfield_edge_standby_pushes_total",
        "Times that a standby here was pushed turns because the hosts suspected its player's edge",
    ),
    (
        "ironfield_edge_players_rehomed_total",
        "Players that were given another edge, to even out the load",
    ),
    ("ironfield_edge_standby_turns_total", "Turns sent to standbys"),
    (
        "ironfield_edge_reads_throttled_total",
        "Times that a connection was left unread because it had sent too much",
    ),
    ("ironfield_edge_turns_received_total", "Turns received from leaders"),
    (
        "ironfield_edge_relays_sought_total",
        "Times that followers were asked to relay a turn, because the leader was silent",
    ),
    (
        "ironfield_edge_turns_relayed_total",
        "Turns that arrived from a follower first; if it rises, a path between servers is stalling",
    ),
    ("ironfield_edge_inputs_taken_total", "Inputs accepted from players"),
    ("ironfield_edge_inputs_refused_total", "Inputs refused"),
    ("ironfield_edge_pages_received_total", "Pages of old turns fetched from leaders"),
    ("ironfield_edge_snapshots_received_total", "Snapshots fetched from leaders"),
    (
        "ironfield_edge_feeds_opened_total",
        "Subscriptions to rooms that were opened, including again after a failover",
    ),
    ("ironfield_edge_welcomed_total", "Clients admitted with a valid ticket"),
    (
        "ironfield_edge_unreachable_total",
        "Clients disconnected because this edge could not reach their match's leader",
    ),
    ("ironfield_edge_overloaded_total", "Clients turned away because this edge was full or behind"),
    (
        "ironfield_edge_rejected_total",
        "Clients disconnected for a bad ticket, a bad message or silence",
    ),
    (
        "ironfield_edge_accept_errors_total",
        "Failures to accept a connection, such as for lack of descriptors",
    ),
    (
        "ironfield_edge_webtransport_offers_total",
        "Offers of a WebTransport session; if they bring none, its UDP port is blocked",
    ),
    (
        "ironfield_edge_webtransport_calls_ignored_total",
        "QUIC handshakes for which there was no room, or no offer",
    ),
    ("ironfield_edge_raw_datagrams_total", "UDP packets that the raw sender took from the socket"),
    ("ironfield_edge_xdp_datagrams_total", "UDP packets that were received through XDP"),
    (
        "ironfield_edge_datagrams_unsent_total",
        "UDP packets that the kernel refused, as when its buffer is full",
    ),
    (
        "ironfield_edge_egress_bytes_total",
        "Bytes sent to clients on every transport, with IP headers; TCP's are counted up to 5 s late",
    ),
    ("ironfield_edge_player_turns_total", "Turns sent to players, counted once for each player"),
    (
        "ironfield_peer_sent_bytes_total",
        "Bytes sent to other nodes on peer and upstream connections, with IP headers",
    ),
    ("ironfield_turns_saved_total", "Turns saved in the matches that this host leads"),
    (
        "ironfield_commits_total",
        "Raft entries committed; each holds one turn of every match in a group",
    ),
    ("ironfield_elections_total", "Elections that this host won after a leader was lost"),
    (
        "ironfield_shunnings_total",
        "Times that this host learnt that a node of its cell had become shunned",
    ),
    ("ironfield_suspicions_total", "Times that another host was silent for the failure timeout"),
    ("ironfield_handovers_total", "Times that another leader handed a group to this host"),
    ("ironfield_replicas_replaced_total", "Replicas rebuilt on another host"),
    (
        "ironfield_replicas_moved_total",
        "Replicas of this host's groups that moved, to even out the load",
    ),
    (
        "ironfield_leaders_moved_total",
        "Groups that this host gave another leader, to even out the load",
    ),
    ("ironfield_divergences_total", "Divergences flagged"),
    (
        "ironfield_snapshots_accepted_total",
        "Uploaded snapshots whose bytes were those that the seats had vouched for",
    ),
    (
        "ironfield_snapshots_rejected_total",
        "Uploaded snapshots whose bytes were not those that the seats had vouched for",
    ),
    ("ironfield_log_bytes_total", "Bytes written to the write-ahead log"),
    (
        "ironfield_segments_repaired_total",
        "Damaged or absent segments that were fetched from a peer",
    ),
    ("ironfield_matches_archived_total", "Matches put in the archive"),
    ("ironfield_matches_cut_off_total", "Matches that were cut off at the end of a hold"),
    (
        "ironfield_archive_objects_damaged_total",
        "Objects in the archive that failed their checksum",
    ),
    (
        "ironfield_archive_expiry_failures_total",
        "Sweeps that could not delete all that had expired",
    ),
    (
        "ironfield_archive_failures_total",
        "Attempts to archive a match that failed and will be repeated",
    ),
    (
        "ironfield_archive_requests_total",
        "Requests to the store, by `kind`: `read`, `write`, `list` or `delete`",
    ),
    ("ironfield_live_copy_bytes_total", "Bytes of live matches that were copied to the store"),
    (
        "ironfield_archive_requests_resent_total",
        "Requests to the store that were sent again, because only later ones were answered",
    ),
    (
        "ironfield_witness_failures_total",
        "Failed reads and writes of the bucket's record of this host's disk",
    ),
    ("ironfield_frames_malformed_total", "Frames from other servers that could not be read"),
];

const GAUGES: &[Description] = &[
    ("ironfield_disk_failing", "Above 0 while the disk refuses writes or is out of room"),
    ("ironfield_hosts_expected", "The cell's hosts, except those whose loss was accepted"),
    ("ironfield_hosts_heard", "Hosts that this one hears, itself included"),
    ("ironfield_ready", "1 if the node is connected to its cell, caught up and not draining"),
    ("ironfield_build_info", "Always 1; its label `build` is the program's version and commit"),
    ("ironfield_format_newest", "The newest format that the node speaks"),
    (
        "ironfield_format_in_use",
        "The format that its cell uses; a build that does not speak it cannot join",
    ),
    ("ironfield_registry_up", "1 if the node is following etcd; absent with a static peer list"),
    (
        "ironfield_certificate_expiry_timestamp_seconds",
        "When the public certificate expires, as Unix time; infinite if there is none",
    ),
    (
        "ironfield_clock_skew_seconds",
        "How far the system's wall clock has moved from the node's monotonic clock since the start",
    ),
    ("process_resident_memory_bytes", "Resident memory"),
    ("ironfield_edge_players", "Players connected here"),
    ("ironfield_edge_spectators", "Spectators connected here"),
    (
        "ironfield_edge_socket_clients",
        "Players and spectators here that have a socket of their own, as all but UDP clients do",
    ),
    (
        "ironfield_cell_clients",
        "Seats of the cell's live matches, plus its spectators, connected or just admitted",
    ),
    (
        "ironfield_cell_clients_max",
        "Clients that the cell could carry without one machine or zone; matches stop at 95%, spectators at 85%",
    ),
    ("ironfield_cell_rooms", "Rooms in the cell"),
    (
        "ironfield_cell_spectators_ratio",
        "The share of the cell's capacity for spectators that is in use or reserved by passes. Passes stop at 1, and at 0.5 for other cells' matches",
    ),
    (
        "ironfield_cell_busy_ratio",
        "The share of its scarcest resource that the cell would use with one machine or zone gone, were every node as busy as the busiest of its kind. New matches stop at 0.8",
    ),
    (
        "ironfield_cell_skew_ratio",
        "The processor time that the busiest host spends on matches, over the hosts' mean. It is 1 in an even cell",
    ),
    ("ironfield_cell_rooms_max", "Rooms that the cell could hold with one machine or zone gone"),
    ("ironfield_edge_standbys", "Players' idle second connections here"),
    ("ironfield_edge_unauthenticated", "Connections that have not shown a ticket yet"),
    (
        "ironfield_edge_feeds",
        "Subscriptions to rooms; each edge thread has one for each match that it has clients in",
    ),
    ("ironfield_edge_upstreams", "Connections from edge threads to hosts"),
    (
        "ironfield_edge_threads_shunned",
        "Edge threads that send their clients elsewhere, because this node is shunned",
    ),
    (
        "ironfield_edge_threads_in_touch",
        "Edge threads that are connected to a working host of their cell",
    ),
    ("ironfield_edge_cache_bytes", "Old turns and snapshots cached for joiners"),
    (
        "ironfield_edge_egress_bytes_per_player_turn",
        "Bytes sent to clients for each turn sent to a player, by thread, over 10 s",
    ),
    ("ironfield_edge_packet_rate", "UDP packets sent to clients in a second"),
    (
        "ironfield_edge_packet_limit",
        "The most UDP packets a second that the pacers allow, or 0 while they know of no bottleneck",
    ),
    (
        "ironfield_edge_limited_packet_demand",
        "The UDP packets a second that the clients under that limit need to get each turn on time",
    ),
    (
        "ironfield_edge_congested_threads",
        "Edge threads that are short of packets or of time, and tell their UDP clients so",
    ),
    (
        "ironfield_edge_datagram_connections",
        "Clients connected over UDP; if it is low, they may be falling back to TLS",
    ),
    ("ironfield_edge_webtransport_sessions", "Open WebTransport sessions"),
    ("ironfield_rooms_led", "Matches whose leader is this host"),
    ("ironfield_rooms_followed", "Matches of which this host is a follower"),
    ("ironfield_rooms_unarchived", "Ended matches that the archive does not have yet"),
    (
        "ironfield_unarchived_snapshot_bytes",
        "Memory for snapshots on their way to the archive, of 256 MiB",
    ),
    (
        "ironfield_oldest_result_wait_seconds",
        "How long the oldest ended match has waited for the archive",
    ),
    (
        "ironfield_oldest_live_copy_wait_seconds",
        "How long the store's live copy of some group that this host leads has been overdue",
    ),
    (
        "ironfield_oldest_upload_wait_seconds",
        "How long the oldest ended match, snapshot or piece of evidence has waited for the archive",
    ),
    (
        "ironfield_nodes_shunned",
        "Hosts and gateways that the cell does without, because they are slow",
    ),
    (
        "ironfield_hosts_parted",
        "Pairs of a host that is given up and another host that has shown that no group is on both",
    ),
    (
        "ironfield_rooms_on_hold",
        "Matches that this host leads and that are held until their players have been heard",
    ),
    ("ironfield_groups_led", "Groups whose leader is this host"),
    ("ironfield_groups_followed", "Groups of which this host is a follower"),
    (
        "ironfield_groups_recovering",
        "Groups in which this host cannot vote until it has heard from the other replicas",
    ),
    (
        "ironfield_groups_degraded",
        "Groups that this host leads in which fewer than three replicas keep up",
    ),
    ("ironfield_snapshot_cache_bytes", "Snapshots held for joiners"),
    ("ironfield_disk_free_bytes", "Free space under the data directory"),
    (
        "ironfield_segments_missing",
        "Segments that are damaged or absent, and wait to be fetched from a peer",
    ),
];

const HISTOGRAMS: &[Description] = &[
    ("ironfield_edge_round_trip_seconds", "Each player's round trip, every 5 s, by transport"),
    ("ironfield_api_request_seconds", "Time to answer a request under /v1"),
    (
        "ironfield_edge_longest_pass_seconds",
        "The longest iteration of an edge thread's event loop in each short interval",
    ),
    ("ironfield_fsync_seconds", "Time taken to sync the write-ahead log"),
];

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn the_documented_metrics_are_the_described_ones() {
        let page = include_str!("../../../../../docs/operating/metrics.md");
        let documented: BTreeSet<_> =
            page.lines().filter_map(|row| row.strip_prefix("| `")?.split('`').next()).collect();
        let others = [
            CPU_SECONDS,
            COMMIT_SECONDS,
            TIME_LOST_SECONDS,
            MATCHES_STANDING,
            FROZEN_SECONDS,
            STOLEN_SECONDS,
            THREAD_RUNNING_SECONDS,
            THREAD_WAITING_SECONDS,
            DISK_STALLED_SECONDS,
            MATCHES_LIVE,
        ];
        let described: BTreeSet<_> =
            [COUNTERS, GAUGES, HISTOGRAMS, &others].into_iter().flatten().map(|it| it.0).collect();
        let in_only_one: Vec<_> = documented.symmetric_difference(&described).collect();
        assert!(in_only_one.is_empty(), "only documented or only described: {in_only_one:?}");
    }
}
