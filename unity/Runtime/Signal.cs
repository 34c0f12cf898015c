namespace Ironfield
{
    /// <summary>A player's message for this seat. It is in no turn, so it must not change the game's world.</summary>
    public struct Signal
    {
        internal Signal(Native.Signal native)
        {
            From = native.From;
            Payload = Native.Copy(native.Payload, native.Length);
        }

        /// <summary>The seat that sent it.</summary>
        public byte From { get; }

        /// <summary>The message. The server does not check it, so the game must.</summary>
        public byte[] Payload { get; }
    }
}
