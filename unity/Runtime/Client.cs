using System;
using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>
    /// A player's or a spectator's connection to one match. It connects, fails over and resends by
    /// itself. It has no thread, so call <see cref="TryNextRequest"/> on every
    /// frame, in menus and pauses too. Only one thread may use a client at a time.
    /// </summary>
    public sealed unsafe partial class Client : IDisposable
    {
        private readonly ClientHandle handle;
        private readonly Callbacks lazyStates = new Callbacks { Save = encode => ((Func<byte[]>)encode)(), CallsAreIndependent = true };

        /// <summary>Starts joining a match, with a pass exactly as the HTTP API gave it.</summary>
        /// <exception cref="IronfieldException">The pass or the options are not valid.</exception>
        public Client(string passJson, Options options = null)
        {
            options = options ?? new Options();
            string name = options.Transport == Transport.Auto ? null : options.Transport.ToString().ToLowerInvariant();
            fixed (byte* pass = Native.ToCString(passJson), transport = Native.ToCString(name), trust = Native.ToCString(options.TrustPem), build = Native.ToCString(options.Build))
            {
                var native = new NativeOptions
                {
                    transport = transport,
                    trust_pem = trust,
                    no_jitter_buffer = Native.ToByte(!options.JitterBuffer),
                    from_seed = Native.ToByte(options.FromSeed),
                };
                handle = Native.ironfield_connect_as_build(pass, &native, options.Flags, build);
            }
            Native.Check(!handle.IsInvalid);
        }

        /// <summary>The client's current state and measurements.</summary>
        public Status Status => new Status(Native.ironfield_status(handle));

        /// <summary>The match's settings, or null until the match has been joined.</summary>
        public MatchSpec Spec
        {
            get
            {
                NativeSpec native;
                return Native.KeepAlive(Native.ironfield_spec(handle, &native) ? new MatchSpec(native) : null, handle);
            }
        }

        /// <summary>Whether the client has a standby connection, to use if a turn is late.</summary>
        public bool HasStandby => Native.ironfield_has_standby(handle);

        /// <summary>The ping and lag of a seat, this client's own included. A spectator is told of none.</summary>
        public SeatStats GetSeatStats(byte seat) => new SeatStats(Native.ironfield_seat_stats(handle, seat));

        /// <summary>Why the client last stopped trying. The notice <c>Failed</c> sets it.</summary>
        public string Failure { get; private set; }

        /// <summary>Why a connection last failed. Look here when a client never joins.</summary>
        public string ConnectionError => Native.FromCString(Native.ironfield_connection_error(handle));

        /// <summary>
        /// The game's hash after the turn that held <c>Ending</c>, or null until that turn has been
        /// played. This is the hash that the server records in <c>final_hashes</c>.
        /// </summary>
        public ulong? FinalHash
        {
            get
            {
                ulong hash;
                return Native.ironfield_final_hash(handle, &hash) ? hash : (ulong?)null;
            }
        }

        /// <summary>
        /// Does the pending network I/O, and gets the next thing that the game must do. Call it until
        /// it returns false, and carry out each request before asking for the next.
        /// </summary>
        public bool TryNextRequest(out Request request)
        {
            lazyStates.Rethrow();
            NativeRequest native;
            bool found = Native.ironfield_next_request(handle, &native);
            request = found ? new Request(native) : null;
            return Native.KeepAlive(found, handle);
        }

        /// <summary>Gets the oldest unread notice. A game may ignore them and stay in sync.</summary>
        public bool TryNextNotice(out Notice notice)
        {
            var native = default(NativeNotice);
            bool found = Native.ironfield_next_notice(handle, &native);
            notice = new Notice(native, Native.ironfield_reason(handle));
            if (found && notice.Kind == NoticeKind.Failed) Failure = Native.LastError();
            return found;
        }

        /// <summary>Blocks until there may be a request or a notice. It is for loops without frames.</summary>
        public void Wait(uint timeoutMs) => Native.ironfield_wait(handle, timeoutMs);

        /// <summary>
        /// Queues an input of up to 1,024 bytes, and gives the sequence number by which notices will
        /// name it. Do not apply it yet: it comes back in a turn, like everyone else's.
        /// </summary>
        public SendResult Send(byte[] payload, out uint sequence)
        {
            sequence = 0;
            fixed (byte* bytes = payload)
            fixed (uint* number = &sequence)
                return Native.ironfield_send(handle, bytes, (UIntPtr)payload.Length, number);
        }

        /// <summary>
        /// Sends up to 256 bytes to the players who now hold these seats, even in a pause or before the
        /// start. A signal may be lost. The result is <c>Backlog</c> if this seat has sent over ten a
        /// second, and <c>NotJoined</c> between connections.
        /// </summary>
        public SendResult Signal(byte[] seats, byte[] payload)
        {
            fixed (byte* to = seats, bytes = payload)
                return Native.ironfield_signal(handle, to, (UIntPtr)seats.Length, bytes, (UIntPtr)payload.Length);
        }

        /// <summary>Gets the oldest unread signal.</summary>
        public bool TryNextSignal(out Signal signal)
        {
            NativeSignal native;
            bool found = Native.ironfield_next_signal(handle, &native);
            signal = found ? new Signal(native) : default(Signal);
            return Native.KeepAlive(found, handle);
        }

        /// <summary>Answers a <c>Hash</c> request with the world's hash after that turn.</summary>
        public void Report(uint turn, ulong hash) => Native.ironfield_report(handle, turn, hash);

        /// <summary>
        /// Adds named hashes for the parts of the world that has this hash, beside <see cref="Report"/> or
        /// <see cref="Save"/>. This is optional. They are sent only after a divergence, and the HTTP API then
        /// names the first that differs. There may be 200, with different names of 1 to 64 bytes.
        /// </summary>
        /// <exception cref="IronfieldException">The parts are not valid.</exception>
        public void ReportParts(uint turn, ulong hash, string[] names, ulong[] hashes)
        {
            if (names.Length != hashes.Length) throw new IronfieldException("each part needs one name and one hash");
            IntPtr[] texts = Array.ConvertAll(names, Marshal.StringToCoTaskMemUTF8);
            bool kept;
            fixed (IntPtr* firstName = texts)
            fixed (ulong* firstHash = hashes)
                kept = Native.ironfield_report_parts(handle, turn, hash, (byte**)firstName, firstHash, (UIntPtr)texts.Length);
            Array.ForEach(texts, Marshal.FreeCoTaskMem);
            Native.Check(kept || Status.IsOver);
        }

        /// <summary>Answers a <c>Save</c> request with the world's hash and bytes.</summary>
        public void Save(uint turn, ulong hash, byte[] state)
        {
            fixed (byte* bytes = state) Native.ironfield_save(handle, turn, hash, bytes, (UIntPtr)state.Length);
        }

        /// <summary>
        /// The same, but the client keeps a function instead of the bytes. That saves memory if a world is much smaller
        /// than its bytes. It must return the same bytes every time, and not use the client. If it throws in this call,
        /// nothing is saved. If it throws in a later one, the room asks another player, and <see cref="TryNextRequest"/> passes that on.
        /// </summary>
        public void SaveLazily(uint turn, ulong hash, Func<byte[]> encode)
        {
            if (encode == null) throw new ArgumentNullException(nameof(encode));
            // The library vouches for whatever its first call gets, so that call must not be able to fail.
            byte[] first = encode() ?? throw new InvalidOperationException("The function given to SaveLazily returned null instead of the world's bytes.");
            Func<byte[]> state = () =>
            {
                byte[] bytes = first ?? encode();
                first = null;
                return bytes;
            };
            Native.ironfield_save_lazily(handle, turn, hash, lazyStates.Lend(state), Callbacks.SaveWorld, Callbacks.DestroyWorld);
        }

        /// <summary>Answers a <c>Restore</c> request with the world's hash, or null if it did not load.</summary>
        public void Restored(ulong? hash) =>
            Native.ironfield_restored(handle, hash.HasValue, hash ?? 0);

        /// <summary>Votes to pause the match, or to resume it. The other players must agree.</summary>
        public void WantPause(bool paused) => Native.ironfield_want_pause(handle, paused);

        /// <summary>Says that the game is over. The match ends when the other players say so too.</summary>
        public void Finish() => Native.ironfield_finish(handle);

        /// <summary>
        /// Says that the whole game is decided, and how. The match's result shows the outcome, which
        /// may be 1,024 bytes long, and whether the other players gave the same bytes.
        /// </summary>
        public SendResult FinishWith(byte[] outcome)
        {
            fixed (byte* bytes = outcome) return Native.ironfield_finish_with(handle, bytes, (UIntPtr)outcome.Length);
        }

        /// <summary>Gives up the seat for good, or stops watching. Keep polling until it is over, or the notice <c>LeaveRefused</c> comes.</summary>
        public void Leave() => Native.ironfield_leave(handle);

        /// <summary>Disconnects and connects again, for example because the device has changed networks.</summary>
        public void Reconnect() => Native.ironfield_reconnect(handle);

        /// <summary>Switches to a new pass for the same seat. A client that has failed tries again.</summary>
        /// <exception cref="IronfieldException">The pass is not valid, or is for another match or seat.</exception>
        public void Renew(string passJson)
        {
            fixed (byte* pass = Native.ToCString(passJson)) Native.Check(Native.ironfield_renew(handle, pass));
        }

        /// <summary>Disconnects but keeps the seat, so a new client with the same pass can rejoin.</summary>
        public void Dispose() => handle.Dispose();
    }

    /// <summary>Settings for a <see cref="Client"/>. Every one has a default.</summary>
    public sealed class Options
    {
        /// <summary>How to connect to an edge.</summary>
        public Transport Transport { get; set; }

        /// <summary>The text of the cluster's trust.pem. If null, the public authorities are trusted.</summary>
        public string TrustPem { get; set; }

        /// <summary>Whether to delay turns slightly on a jittery connection, for an even pace.</summary>
        public bool JitterBuffer { get; set; } = true;

        /// <summary>Whether to play every turn from the start instead of loading a snapshot.</summary>
        // It gives the game every turn, and trusts no other player's snapshot. Off by default,
        // since a late joiner must then play the whole match so far; neither the gain nor that cost
        // was measured. Turn it on for a recorder, or in a game that cannot load snapshots.
        // journal/snapshots.md has what a join from a snapshot takes.
        public bool FromSeed { get; set; }

        /// <summary>
        /// Whether to keep a second, idle connection to another machine, so that a failover goes
        /// unnoticed. Without it a failover takes about a second.
        /// </summary>
        public bool Standby { get; set; } = true;

        /// <summary>Whether to load the majority's snapshot once it has outvoted this game's hash, and play on.</summary>
        public bool Resync { get; set; } = true;

        /// <summary>
        /// The name of this build of the game, such as <c>Application.version</c>. If the match names a
        /// build, a game of another or of none gets the notice <c>Failed</c> at once.
        /// </summary>
        public string Build { get; set; }

        /// <summary>Whether the game does the network I/O itself, as <see cref="Client.TryNextEffect"/> tells it.</summary>
        // It has no gain to measure. Off by default, since the game then does without UDP. Turn it on
        // where a platform allows only its own sockets (journal/engines.md).
        public bool OwnSockets { get; set; }

        internal uint Flags =>
            (Standby ? 0 : Native.IRONFIELD_NO_STANDBY)
            | (Resync ? 0 : Native.IRONFIELD_NO_RESYNC)
            | (OwnSockets ? Native.IRONFIELD_OWN_SOCKETS : 0);
    }

    /// <summary>How a client connects to an edge.</summary>
    public enum Transport
    {
        /// <summary>UDP with TLS as the fallback, or plain TCP at an edge that offers no TLS.</summary>
        Auto,
        /// <summary>Unencrypted TCP, for development.</summary>
        Tcp,
        /// <summary>TLS over TCP.</summary>
        Tls,
        /// <summary>WebSocket, encrypted if the edge's URL begins with <c>wss:</c>.</summary>
        WebSocket,
        /// <summary>Encrypted UDP, with TLS as the fallback where UDP is blocked.</summary>
        Udp,
    }

    /// <summary>Thrown when a pass, an option or a replay is not valid.</summary>
    public class IronfieldException : Exception
    {
        internal IronfieldException(string message) : base(message) { }
    }
}
