namespace Ironfield
{
    // Trying a game out with no server, or on a worse network than the real one.
    public sealed unsafe partial class Client
    {
        private Client(ClientHandle made)
        {
            handle = made;
            Native.Check(!handle.IsInvalid);
        }

        /// <summary>
        /// Starts a match that needs no server, for a tutorial or offline play, and takes its first seat. The settings are
        /// like <c>spec</c> in the HTTP API, such as <c>{"seats": 1, "turn_hz": 30}</c>. The match starts as soon as its
        /// clients have loaded, with its other seats empty. It runs only while a client is polled.
        /// </summary>
        /// <exception cref="IronfieldException">The settings are not valid.</exception>
        public static Client Local(string specJson)
        {
            fixed (byte* spec = Native.ToCString(specJson)) return new Client(Native.ironfield_local(spec));
        }

        /// <summary>Returns a client for another seat of this local match, for a bot or a second player at this screen.</summary>
        /// <exception cref="IronfieldException">The match is not local, or the seat is not free.</exception>
        public Client JoinLocal(byte seat) => new Client(Native.ironfield_join_local(handle, seat));

        /// <summary>Returns the replay of this local match so far. Once the match has ended, that has its result too.</summary>
        /// <exception cref="IronfieldException">The match is not local.</exception>
        public Replay LocalReplay() => new Replay(Native.ironfield_local_replay(handle));

        /// <summary>
        /// Imitates a worse network from now on, for trying a game out. Every round trip gets longer, and by up to the
        /// jitter more at random. A lost packet comes a round trip late, and holds up those behind it. The client
        /// connects again, as it would on another network. Zeros end the imitation.
        /// </summary>
        public void Imitate(uint roundTripMs, uint jitterMs = 0, byte lossPercent = 0) =>
            Native.ironfield_imitate(handle, roundTripMs, jitterMs, lossPercent);
    }
}
