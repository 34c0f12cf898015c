namespace Ironfield
{
    /// <summary>News for the game's user interface.</summary>
    public struct Notice
    {
        private readonly NativeNotice native;

        internal Notice(NativeNotice native, Reason reason)
        {
            this.native = native;
            Reason = reason;
        }

        /// <summary>What has happened.</summary>
        public NoticeKind Kind => native.kind;

        /// <summary>A number whose meaning depends on the kind.</summary>
        public uint Number => native.number;

        /// <summary>The reason for <c>Failed</c>, <c>CutOff</c> or <c>InputRefused</c>.</summary>
        public Reason Reason { get; }
    }

    /// <summary>A client's state, and measurements for a network display.</summary>
    public struct Status
    {
        private readonly NativeStatus native;

        internal Status(NativeStatus native) => this.native = native;

        /// <summary>This client's seat, or -1 for a spectator.</summary>
        public int Seat => native.seat;

        /// <summary>How many turns the match is known to have.</summary>
        public uint Head => native.head;

        /// <summary>How many turns the game has played.</summary>
        public uint Played => native.played;

        /// <summary>The round-trip time to the edge.</summary>
        public uint RoundTripMs => native.round_trip_ms;

        /// <summary>The mean difference between the turn period and the gap between two turns.</summary>
        public uint JitterMs => native.jitter_ms;

        /// <summary>How many times the client has connected again since it first joined.</summary>
        public uint Reconnects => native.reconnects;

        /// <summary>How many inputs have been queued and have not come back in a turn yet.</summary>
        public uint InputsWaiting => native.inputs_waiting;

        /// <summary>The seats that are away or far behind.</summary>
        public SeatSet Lagging => new SeatSet(native.lagging);

        /// <summary>Whether the client has a connection to an edge.</summary>
        public bool IsConnected => native.connected != 0;

        /// <summary>Whether the client has ended or failed.</summary>
        public bool IsOver => native.over != 0;
    }
}
