// What the classes share when they call the generated declarations of Native.g.cs.

using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Ironfield
{
    /// <summary>Owns a native client, and frees it even if the game forgets to.</summary>
    internal sealed class ClientHandle : SafeHandle
    {
        [Preserve]
        public ClientHandle() : base(IntPtr.Zero, ownsHandle: true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.ironfield_close(handle);
            return true;
        }
    }

    /// <summary>The same for a replay.</summary>
    internal sealed class ReplayHandle : SafeHandle
    {
        [Preserve]
        public ReplayHandle() : base(IntPtr.Zero, ownsHandle: true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.ironfield_close_replay(handle);
            return true;
        }
    }

    // Unity knows the next two attributes by their names, so this assembly needs nothing of Unity's.

    /// <summary>Keeps Unity from stripping what only the marshaller calls.</summary>
    internal sealed class PreserveAttribute : Attribute { }

    /// <summary>Under IL2CPP, native code can call only static methods that have this.</summary>
    internal sealed class MonoPInvokeCallbackAttribute : Attribute
    {
        public MonoPInvokeCallbackAttribute(Type signature) { }
    }

    internal static unsafe partial class Native
    {
        public static byte ToByte(bool value) => value ? (byte)1 : (byte)0;

        public static byte[] ToCString(string text) => text == null ? null : Encoding.UTF8.GetBytes(text + "\0");

        public static string FromCString(byte* text)
        {
            if (text == null) return null;
            int length = 0;
            while (text[length] != 0) length++;
            return Encoding.UTF8.GetString(text, length);
        }

        public static string LastError() => FromCString(Native.ironfield_error());

        /// <summary>Throws the library's last error, unless its call has succeeded.</summary>
        public static void Check(bool succeeded)
        {
            if (!succeeded) throw new IronfieldException(LastError());
        }

        /// <summary>Returns a copy of native data, and keeps the finaliser from freeing that data until it has been made.</summary>
        public static T KeepAlive<T>(T copy, SafeHandle owner)
        {
            GC.KeepAlive(owner);
            return copy;
        }

        /// <summary>Copies native bytes, which are valid only for a while.</summary>
        public static byte[] Copy(byte* source, UIntPtr length)
        {
            if (length == UIntPtr.Zero) return Array.Empty<byte>();
            var bytes = new byte[(int)length];
            Marshal.Copy((IntPtr)source, bytes, 0, bytes.Length);
            return bytes;
        }
    }
}
