using System;

namespace Ironfield
{
    /// <summary>Network I/O that a game with <see cref="Options.OwnSockets"/> must do for its client.</summary>
    public sealed class Effect
    {
        internal unsafe Effect(NativeEffect native)
        {
            Kind = native.kind;
            Id = native.id;
            Tcp = Native.FromCString(native.tcp);
            Tls = Native.FromCString(native.tls);
            Url = Native.FromCString(native.url);
            Bytes = Native.Copy(native.bytes, native.len);
        }

        /// <summary>What the game must do.</summary>
        public EffectKind Kind { get; }

        /// <summary>The stream or the HTTP request. A client never uses an id for two.</summary>
        public ulong Id { get; }

        /// <summary>The edge's <c>host:port</c> for unencrypted TCP, or null.</summary>
        public string Tcp { get; }

        /// <summary>The edge's <c>host:port</c> for TLS, or null.</summary>
        public string Tls { get; }

        /// <summary>The edge's URL for WebSocket, or what to fetch, or null.</summary>
        public string Url { get; }

        /// <summary>What to send.</summary>
        public byte[] Bytes { get; }
    }

    public sealed unsafe partial class Client
    {
        /// <summary>Whether the game should read from its own sockets. While it is far behind, turns wait at the server.</summary>
        public bool WantsBytes => Native.ironfield_wants_bytes(handle);

        /// <summary>
        /// Gets the next network I/O of a client with <see cref="Options.OwnSockets"/>. On every frame, pass in what has
        /// arrived, then carry out the requests, and then the effects.
        /// </summary>
        public bool TryNextEffect(out Effect effect)
        {
            NativeEffect native;
            bool found = Native.ironfield_next_effect(handle, &native);
            effect = found ? new Effect(native) : null;
            return Native.KeepAlive(found, handle);
        }

        /// <summary>Reports that a stream has been opened. This is optional, and gives the attempt a longer timeout.</summary>
        public void StreamOpened(ulong id) => Native.ironfield_stream_opened(handle, id);

        /// <summary>Passes in bytes that a stream has received. They may begin and end anywhere in a message.</summary>
        public void StreamReceived(ulong id, ArraySegment<byte> bytes)
        {
            fixed (byte* array = bytes.Array)
                Native.ironfield_stream_received(handle, id, array + bytes.Offset, (UIntPtr)bytes.Count);
        }

        /// <summary>Reports that a stream has ended, or could not be opened.</summary>
        public void StreamClosed(ulong id) => Native.ironfield_stream_closed(handle, id);

        /// <summary>Reports that some of an HTTP response has come. Without that, a long one on a slow link is given up.</summary>
        public void FetchProgressed(ulong id) => Native.ironfield_fetch_progressed(handle, id);

        /// <summary>Reports that an HTTP request has got no whole response.</summary>
        public void FetchFailed(ulong id) => Fetched(id, 0, Array.Empty<byte>());

        /// <summary>Passes in a whole HTTP response, whatever its status.</summary>
        public void Fetched(ulong id, ushort status, byte[] body)
        {
            fixed (byte* bytes = body) Native.ironfield_fetched(handle, id, status, bytes, (UIntPtr)body.Length);
        }
    }
}
