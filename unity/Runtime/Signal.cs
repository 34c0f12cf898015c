namespace Ironfield
{
    /// <summary>A player's message for this seat. It is in no turn, so it must not change the game's world.</summary>
    public struct Signal
    {
        internal unsafe Signal(NativeSignal native)
        {
            From = native.from;
            Payload = Native.Copy(native.payload, native.len);
        }

        /// <summary>The seat that sent it.</summary>
        public byte From { get; }

        /// <summary>The message. The server does not check it, so the game must.</summary>
        public byte[] Payload { get; }
    }
}
