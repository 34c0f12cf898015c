using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>How one seat's player is doing. It is renewed every 5 s.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct SeatStats
    {
        /// <summary>The round trip between that player and its edge, or 0 if it is not connected.</summary>
        public readonly uint PingMs;

        /// <summary>How far its game is behind the match. It is 0 for a game that keeps up.</summary>
        public readonly uint LagMs;
    }
}
