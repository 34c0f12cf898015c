// The structs in this file are filled in by the native library, so they must match ironfield.h.

using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>The kinds of news that a client has for the game's user interface.</summary>
    public enum NoticeKind
    {
        /// <summary>The edge with node id <c>Number</c> has accepted the client.</summary>
        Connected,
        /// <summary>The connection was lost, or cannot be made. The client keeps trying.</summary>
        Interrupted,
        /// <summary>The game has played every turn that the match had when it joined.</summary>
        CaughtUp,
        /// <summary>A turn that holds input <c>Number</c> has arrived.</summary>
        InputSaved,
        /// <summary>One copy of input <c>Number</c> was refused. It will still be saved or lost.</summary>
        InputRefused,
        /// <summary>Input <c>Number</c> is in no turn, and never will be.</summary>
        InputLost,
        /// <summary>The snapshot of turn <c>Number</c> was wrong, so an older one will be used.</summary>
        SnapshotRejected,
        /// <summary>The state after turn <c>Number</c> is too large to be a snapshot.</summary>
        StateTooLarge,
        /// <summary>Most seats in play contradict the hash after turn <c>Number</c>, or all have reported and are evenly split.</summary>
        OutOfSync,
        /// <summary>The last turn has been played, or this client has left.</summary>
        Ended,
        /// <summary>The client has stopped trying, and <see cref="Client.Failure"/> says why.</summary>
        Failed,
        /// <summary>The rivals came back before <c>Leave</c> reached the room. Play on, or leave again.</summary>
        LeaveRefused,
        /// <summary>The match was cut off with <c>Number</c> turns, and has no result. <c>Failed</c> follows.</summary>
        CutOff,
        /// <summary>The backend has suspended the match, and can give out passes for a fork of it. <c>Ended</c> follows.</summary>
        Suspended,
        /// <summary>Follows <c>OutOfSync</c> if a majority has another hash. Play on: the client will load their world, and give <c>CaughtUp</c>.</summary>
        Resyncing,
        /// <summary>Some seats contradict the hash after turn <c>Number</c>, and others have yet to report. Play on.</summary>
        Disputed,
    }

    /// <summary>News for the game's user interface.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Notice
    {
        /// <summary>What has happened.</summary>
        public readonly NoticeKind Kind;

        /// <summary>A number whose meaning depends on the kind.</summary>
        public readonly uint Number;
    }

    /// <summary>The result of <see cref="Client.Send"/>. Only <c>Queued</c> is a success.</summary>
    public enum SendResult
    {
        /// <summary>The input will appear in at most one turn, after all earlier inputs.</summary>
        Queued,
        /// <summary>The match has not been joined yet. Wait for the notice <c>Connected</c>.</summary>
        NotJoined,
        /// <summary>A spectator cannot send inputs.</summary>
        Spectator,
        /// <summary>The input is over 1,024 bytes.</summary>
        TooLarge,
        /// <summary>Too many inputs are already waiting for a turn.</summary>
        Backlog,
        /// <summary>The match is over for this client.</summary>
        Over,
    }

    /// <summary>A client's state, and measurements for a network display.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Status
    {
        /// <summary>This client's seat, or -1 for a spectator.</summary>
        public readonly int Seat;

        /// <summary>How many turns the match is known to have.</summary>
        public readonly uint Head;

        /// <summary>How many turns the game has played.</summary>
        public readonly uint Played;

        /// <summary>The round-trip time to the edge.</summary>
        public readonly uint RoundTripMs;

        /// <summary>The mean difference between the turn period and the gap between two turns.</summary>
        public readonly uint JitterMs;

        /// <summary>How many times the client has connected again since it first joined.</summary>
        public readonly uint Reconnects;

        /// <summary>How many inputs have been queued and have not come back in a turn yet.</summary>
        public readonly uint InputsWaiting;

        /// <summary>The seats that are away or far behind.</summary>
        public readonly SeatSet Lagging;

        private readonly byte connected;
        private readonly byte over;

        /// <summary>Whether the client has a connection to an edge.</summary>
        public bool IsConnected => connected != 0;

        /// <summary>Whether the client has ended or failed.</summary>
        public bool IsOver => over != 0;
    }
}
