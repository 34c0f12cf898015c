-- The tables that `ironfield export` fills. It runs this at each start.

-- Two exports that start together must not both create a table.
SELECT pg_advisory_xact_lock(hashtext('ironfield export'));

-- One row for each match that has ended. A result replaces a cut-off, and so does a cut-off with more turns.
CREATE TABLE IF NOT EXISTS ironfield_matches (
    id text COLLATE "C" PRIMARY KEY,
    ended_at timestamptz NOT NULL,
    label text NOT NULL,
    -- How many turns were kept, if the match was cut off. It is null for a result.
    cut_off_turns bigint,
    status jsonb NOT NULL
);
CREATE INDEX IF NOT EXISTS ironfield_matches_by_time ON ironfield_matches (ended_at);

-- One row for each player who had a seat in such a match.
CREATE TABLE IF NOT EXISTS ironfield_players (
    match_id text COLLATE "C" NOT NULL REFERENCES ironfield_matches ON DELETE CASCADE,
    player text COLLATE "C" NOT NULL,
    ended_at timestamptz NOT NULL,
    PRIMARY KEY (match_id, player)
);
CREATE INDEX IF NOT EXISTS ironfield_players_by_time ON ironfield_players (player, ended_at);

CREATE TABLE IF NOT EXISTS ironfield_divergences (
    match_id text COLLATE "C" NOT NULL,
    turn bigint NOT NULL,
    divergence jsonb NOT NULL,
    PRIMARY KEY (match_id, turn)
);

-- The groups whose matches may be lost without an event of their own.
CREATE TABLE IF NOT EXISTS ironfield_seals (
    id_prefix text COLLATE "C" PRIMARY KEY,
    exported_at timestamptz NOT NULL DEFAULT now()
);

-- How far each cell's feed has been copied, and when that was last confirmed.
CREATE TABLE IF NOT EXISTS ironfield_cursors (
    cell integer PRIMARY KEY,
    cursor text NOT NULL,
    read_at timestamptz NOT NULL DEFAULT now()
);
