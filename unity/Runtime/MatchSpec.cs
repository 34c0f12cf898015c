using System.Text;

namespace Ironfield
{
    /// <summary>A match's settings, fixed when it is created.</summary>
    public sealed unsafe class MatchSpec
    {
        /// <summary>Everything but the setup and the build, whose bytes belong to the library.</summary>
        internal readonly NativeSpec Numbers;

        internal MatchSpec(NativeSpec native)
        {
            Setup = Encoding.UTF8.GetString(Native.Copy(native.setup, native.setup_len));
            Build = native.build == null ? null : Encoding.UTF8.GetString(Native.Copy(native.build, native.build_len));
            Numbers = native;
            Numbers.setup = Numbers.build = null;
        }

        /// <summary>The build of the game that the match needs, or null if it names none.</summary>
        public string Build { get; }

        /// <summary>How many players the match has.</summary>
        public int Seats => Numbers.seats;

        /// <summary>How many turns close each second.</summary>
        public int TurnHz => Numbers.turn_hz;

        /// <summary>The seed for the game's random numbers.</summary>
        public ulong Seed => Numbers.seed;

        /// <summary>The game's own description of the match.</summary>
        public string Setup { get; }

        /// <summary>How many turns behind the players the spectators are kept.</summary>
        public uint SpectatorDelayTurns => Numbers.spectator_delay_turns;

        /// <summary>Players report their state hash after each turn whose number is a multiple of this.</summary>
        public uint HashEveryTurns => Numbers.hash_every_turns;

        /// <summary>How often players are asked to vouch for a snapshot, or 0 for never.</summary>
        public uint SnapshotEveryTurns => Numbers.snapshot_every_turns;

        /// <summary>The largest game state that can be a snapshot.</summary>
        public uint SnapshotBytesMax => Numbers.snapshot_bytes_max;

        /// <summary>The rate at which a seat's inputs go into turns. Inputs beyond that rate wait, in order.</summary>
        public uint SeatBytesPerS => Numbers.seat_bytes_per_s;

        /// <summary>The match starts this long after it was created, even if someone is missing.</summary>
        public uint StartTimeoutS => Numbers.start_timeout_s;

        /// <summary>A seat that has been away this long is dropped. It may still rejoin.</summary>
        public uint DropAfterS => Numbers.drop_after_s;

        /// <summary>The match ends once every seat has been away this long.</summary>
        public uint AbandonAfterS => Numbers.abandon_after_s;

        /// <summary>The total time that the players may keep the match paused.</summary>
        public uint PauseLimitS => Numbers.pause_limit_s;
    }
}
