// The declarations of ironfield.h, for P/Invoke. The structs must match it field for field.

using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Ironfield
{
    /// <summary>Owns a native client, and frees it even if the game forgets to.</summary>
    internal sealed class ClientHandle : SafeHandle
    {
        public ClientHandle() : base(IntPtr.Zero, ownsHandle: true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.ironfield_close(handle);
            return true;
        }
    }

    internal static class Native
    {
        private const string Library = "ironfield_c";

        public const uint NoStandby = 1;
        public const uint NoResync = 2;

        // A C `bool` is one byte, but .NET marshals `bool` as four, so this file uses `byte`.

        [StructLayout(LayoutKind.Sequential)]
        public struct Options
        {
            [MarshalAs(UnmanagedType.LPUTF8Str)] public string Transport;
            [MarshalAs(UnmanagedType.LPUTF8Str)] public string TrustPem;
            public byte NoJitterBuffer;
            public byte FromSeed;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct Request
        {
            public RequestKind Kind;
            public uint Turn;
            public ulong Seed;
            public byte Seats;
            public byte TurnHz;
            public IntPtr Bytes;
            public UIntPtr Length;
            public IntPtr Items;
            public UIntPtr ItemCount;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct Item
        {
            public ItemKind Kind;
            public byte Seat;
            public SeatSet Seats;
            public uint Number;
            public IntPtr Payload;
            public UIntPtr Length;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct Signal
        {
            public byte From;
            public IntPtr Payload;
            public UIntPtr Length;
        }

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern ClientHandle ironfield_connect_as_build(
            byte[] pass, ref Options options, uint flags, byte[] build);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_close(IntPtr client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern IntPtr ironfield_error();

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_has_seat(ref SeatSet seats, byte seat);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern IntPtr ironfield_connection_error(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_next_request(ClientHandle client, out Request request);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_next_notice(ClientHandle client, out Notice notice);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_wait(ClientHandle client, uint timeoutMs);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern SendResult ironfield_send(
            ClientHandle client, byte[] payload, UIntPtr length, out uint sequence);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern SendResult ironfield_signal(
            ClientHandle client, byte[] seats, UIntPtr seatCount, byte[] payload, UIntPtr length);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_next_signal(ClientHandle client, out Signal signal);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_report(ClientHandle client, uint turn, ulong hash);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_report_parts(
            ClientHandle client, uint turn, ulong hash, IntPtr[] names, ulong[] hashes, UIntPtr count);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_save(
            ClientHandle client, uint turn, ulong hash, byte[] state, UIntPtr length);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_restored(ClientHandle client, byte loaded, ulong hash);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_want_pause(ClientHandle client, byte paused);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_finish(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern SendResult ironfield_finish_with(
            ClientHandle client, byte[] outcome, UIntPtr length);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void ironfield_leave(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_renew(ClientHandle client, byte[] pass);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_final_hash(ClientHandle client, out ulong hash);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern byte ironfield_has_standby(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern SeatStats ironfield_seat_stats(ClientHandle client, byte seat);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern Status ironfield_status(ClientHandle client);

        public static byte ToByte(bool value) => value ? (byte)1 : (byte)0;

        /// <summary>Encodes a C string. The default marshalling would not be UTF-8 on Windows.</summary>
        public static byte[] ToCString(string text) => Encoding.UTF8.GetBytes(text + "\0");

        public static string FromCString(IntPtr text)
        {
            int length = 0;
            while (Marshal.ReadByte(text, length) != 0) length++;
            return Encoding.UTF8.GetString(Copy(text, (UIntPtr)length));
        }

        public static string LastError() => FromCString(ironfield_error());

        /// <summary>Copies native bytes, which are valid only until the next request.</summary>
        public static byte[] Copy(IntPtr source, UIntPtr length)
        {
            var bytes = new byte[(int)length];
            if (bytes.Length > 0) Marshal.Copy(source, bytes, 0, bytes.Length);
            return bytes;
        }
    }
}
