namespace Ironfield
{
    /// <summary>How one seat's player is doing. It is renewed every 5 s.</summary>
    public struct SeatStats
    {
        private readonly NativeSeatStats native;

        internal SeatStats(NativeSeatStats native) => this.native = native;

        /// <summary>The round trip between that player and its edge, or 0 if it is not connected.</summary>
        public uint PingMs => native.ping_ms;

        /// <summary>How far its game is behind the match. It is 0 for a game that keeps up.</summary>
        public uint LagMs => native.lag_ms;
    }
}
