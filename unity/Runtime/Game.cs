using System;
using System.Runtime.ExceptionServices;
using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>
    /// A deterministic game, for checking and ruling on a <see cref="Replay"/>. Playing a match does not need one.
    /// Several worlds exist at once, so they must share nothing that changes.
    /// </summary>
    public interface IGame<TWorld> where TWorld : class
    {
        /// <summary>Creates a world from the match's seed and setup.</summary>
        TWorld Begin(MatchSpec spec);

        /// <summary>Advances the world by the turn of a <c>Play</c> request.</summary>
        void Step(TWorld world, Request turn);

        /// <summary>Returns the world's hash.</summary>
        ulong Hash(TWorld world);

        /// <summary>Serialises the world. Equal worlds must give equal bytes.</summary>
        byte[] Save(TWorld world);

        /// <summary>Deserialises a world. Returns null if <c>Save</c> did not return these bytes.</summary>
        TWorld Load(byte[] state);
    }

    /// <summary>
    /// A game's functions, as the native library calls them. An exception must not pass through native code, so the
    /// first is kept for <see cref="Rethrow"/>, and the game is not called again until then.
    /// </summary>
    internal sealed unsafe class Callbacks
    {
        public Func<MatchSpec, object> Begin;
        public Action<object, Request> Step;
        public Func<object, ulong> Hash;
        public Func<object, byte[]> Save;
        public Func<byte[], object> Load;
        public Func<object, byte[]> Outcome;

        /// <summary>Whether the game is called even while an exception waits for <see cref="Rethrow"/>.</summary>
        public bool CallsAreIndependent;

        private ExceptionDispatchInfo thrown;

        [UnmanagedFunctionPointer(CallingConvention.Cdecl)] private delegate void* BeginFunction(void* context, NativeSpec* spec);
        [UnmanagedFunctionPointer(CallingConvention.Cdecl)] private delegate void StepFunction(void* world, NativeRequest* turn);
        [UnmanagedFunctionPointer(CallingConvention.Cdecl)] private delegate ulong HashFunction(void* world);
        [UnmanagedFunctionPointer(CallingConvention.Cdecl)] private delegate void* LoadFunction(void* context, byte* state, UIntPtr length);
        [UnmanagedFunctionPointer(CallingConvention.Cdecl)] private delegate byte OutcomeFunction(void* world, NativeBuffer* outcome);

        // Static, so that they are never collected while the library has their addresses.
        private static readonly BeginFunction begin = OnBegin;
        private static readonly StepFunction step = OnStep;
        private static readonly HashFunction hash = OnHash;
        private static readonly LoadFunction load = OnLoad;
        private static readonly OutcomeFunction outcome = OnOutcome;
        public static readonly Native.ironfield_save_lazily_save_delegate SaveWorld = OnSave;
        public static readonly Native.ironfield_save_lazily_destroy_delegate DestroyWorld = OnDestroy;

        public static Callbacks Of<TWorld>(IGame<TWorld> game) where TWorld : class => new Callbacks
        {
            Begin = spec => game.Begin(spec),
            Step = (world, turn) => game.Step((TWorld)world, turn),
            Hash = world => game.Hash((TWorld)world),
            Save = world => game.Save((TWorld)world),
            Load = state => game.Load(state),
        };

        /// <summary>Gives the library this game. Afterwards, pass its context to <see cref="DestroyWorld"/>.</summary>
        public NativeGame ToNative() => new NativeGame
        {
            context = Lend(this),
            begin = (void*)Marshal.GetFunctionPointerForDelegate(begin),
            step = (void*)Marshal.GetFunctionPointerForDelegate(step),
            hash = (void*)Marshal.GetFunctionPointerForDelegate(hash),
            save = (void*)Marshal.GetFunctionPointerForDelegate(SaveWorld),
            load = (void*)Marshal.GetFunctionPointerForDelegate(load),
            outcome = (void*)Marshal.GetFunctionPointerForDelegate(outcome),
            destroy = (void*)Marshal.GetFunctionPointerForDelegate(DestroyWorld),
        };

        /// <summary>Returns the pointer by which the library knows a world, until it destroys it.</summary>
        public void* Lend(object world) =>
            world == null ? null : (void*)GCHandle.ToIntPtr(GCHandle.Alloc(Tuple.Create(this, world)));

        public void Rethrow()
        {
            ExceptionDispatchInfo first = thrown;
            thrown = null;
            first?.Throw();
        }

        private static T Call<T>(void* pointer, Func<Callbacks, object, T> function)
        {
            var lent = (Tuple<Callbacks, object>)GCHandle.FromIntPtr((IntPtr)pointer).Target;
            try
            {
                if (lent.Item1.thrown == null || lent.Item1.CallsAreIndependent) return function(lent.Item1, lent.Item2);
            }
            catch (Exception exception)
            {
                lent.Item1.thrown = lent.Item1.thrown ?? ExceptionDispatchInfo.Capture(exception);
            }
            return default(T);
        }

        private static bool Write(NativeBuffer* buffer, byte[] bytes)
        {
            if (bytes == null) return false;
            fixed (byte* start = bytes) Native.ironfield_write(buffer, start, (UIntPtr)bytes.Length);
            return true;
        }

        [MonoPInvokeCallback(typeof(BeginFunction))]
        private static void* OnBegin(void* context, NativeSpec* native)
        {
            var spec = new MatchSpec(*native);
            return (void*)Call(context, (game, _) => (IntPtr)game.Lend(game.Begin(spec)));
        }

        [MonoPInvokeCallback(typeof(StepFunction))]
        private static void OnStep(void* pointer, NativeRequest* native)
        {
            var turn = new Request(*native);
            Call(pointer, (game, world) => { game.Step(world, turn); return world; });
        }

        [MonoPInvokeCallback(typeof(HashFunction))]
        private static ulong OnHash(void* pointer) => Call(pointer, (game, world) => game.Hash(world));

        [MonoPInvokeCallback(typeof(Native.ironfield_save_lazily_save_delegate))]
        private static void OnSave(void* pointer, NativeBuffer* state) =>
            Write(state, Call(pointer, (game, world) => game.Save(world)));

        [MonoPInvokeCallback(typeof(LoadFunction))]
        private static void* OnLoad(void* context, byte* bytes, UIntPtr length)
        {
            byte[] state = Native.Copy(bytes, length);
            return (void*)Call(context, (game, _) => (IntPtr)game.Lend(game.Load(state)));
        }

        [MonoPInvokeCallback(typeof(OutcomeFunction))]
        private static byte OnOutcome(void* pointer, NativeBuffer* buffer) =>
            Native.ToByte(Write(buffer, Call(pointer, (game, world) => game.Outcome(world))));

        [MonoPInvokeCallback(typeof(Native.ironfield_save_lazily_destroy_delegate))]
        private static void OnDestroy(void* pointer) => GCHandle.FromIntPtr((IntPtr)pointer).Free();
    }
}
