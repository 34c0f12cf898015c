using System;
using System.Collections.Generic;
using System.Text;

namespace Ironfield
{
    /// <summary>A match's settings and turns, in memory. Only one thread may use a replay at a time.</summary>
    public sealed class Replay : IDisposable
    {
        private readonly ReplayHandle handle;
        private bool isCallingGame;

        /// <summary>
        /// Reads a replay file, and verifies its checksum and the hash chain of all its turns. It unpacks no more
        /// than <paramref name="bodyBytesMax"/>, or 512 MiB if that is 0.
        /// </summary>
        /// <exception cref="IronfieldException">The file is not valid.</exception>
        public unsafe Replay(byte[] file, uint bodyBytesMax = 0)
        {
            fixed (byte* bytes = file)
                handle = Native.ironfield_open_replay(bytes, (UIntPtr)file.Length, (UIntPtr)bodyBytesMax);
            Native.Check(!handle.IsInvalid);
            ReadInfo();
        }

        /// <summary>Makes a replay with no turns yet, for a game that records its own.</summary>
        /// <exception cref="IronfieldException">The id is not valid.</exception>
        public unsafe Replay(MatchSpec spec, string matchId = null, string label = null)
        {
            NativeSpec native = spec.Numbers;
            fixed (byte* setup = Encoding.UTF8.GetBytes(spec.Setup), id = Native.ToCString(matchId), name = Native.ToCString(label), build = Native.ToCString(spec.Build))
            {
                native.setup = setup;
                native.build = build;
                handle = Native.ironfield_new_replay(&native, id, name);
            }
            Native.Check(!handle.IsInvalid);
            ReadInfo();
        }

        internal Replay(ReplayHandle made)
        {
            handle = made;
            Native.Check(!handle.IsInvalid);
            ReadInfo();
        }

        /// <summary>The match's id, in hexadecimal.</summary>
        public string MatchId { get; private set; }

        /// <summary>The matchmaker's own name for the match.</summary>
        public string Label { get; private set; }

        /// <summary>The match's settings.</summary>
        public MatchSpec Spec { get; private set; }

        /// <summary>
        /// The players, times and outcomes, like <c>result</c> in the match's status. It is null unless the file was
        /// downloaded with <c>?version=2</c>.
        /// </summary>
        public string ResultJson { get; private set; }

        /// <summary>What a referee needs besides, like <c>remarks</c> in the match's status.</summary>
        public string RemarksJson { get; private set; }

        /// <summary>How many turns the replay has.</summary>
        public uint TurnCount => Native.ironfield_replay_info(handle).turn_count;

        /// <summary>Whether it reaches the match's last turn.</summary>
        public bool IsComplete => Native.ironfield_replay_info(handle).complete != 0;

        /// <summary>Every turn from turn 0, as a <c>Play</c> request.</summary>
        public IEnumerable<Request> Turns
        {
            get
            {
                for (uint turn = 0; turn < TurnCount; turn++) yield return GetTurn(turn);
            }
        }

        private ReplayHandle Handle =>
            isCallingGame ? throw new InvalidOperationException("a game may not use the replay that is calling it") : handle;

        /// <summary>Returns any one turn as a <c>Play</c> request. It does not move the playback.</summary>
        public unsafe Request GetTurn(uint turn)
        {
            NativeRequest native;
            if (!Native.ironfield_replay_turn(Handle, turn, &native)) throw new ArgumentOutOfRangeException(nameof(turn));
            return Native.KeepAlive(new Request(native), handle);
        }

        /// <summary>
        /// Shows the replay. It gets the next thing that the game must do before its world has played exactly
        /// <paramref name="turns"/> turns, or all that there are. To play, raise that as time passes. To seek, give any
        /// other number. The requests are <c>Begin</c>, <c>Play</c>, <c>Save</c> and <c>Restore</c>, and none needs an answer.
        /// </summary>
        public unsafe bool TryNextRequest(uint turns, out Request request)
        {
            NativeRequest native;
            bool found = Native.ironfield_replay_next_request(Handle, turns, &native);
            request = found ? new Request(native) : null;
            return Native.KeepAlive(found, handle);
        }

        /// <summary>Answers a <c>Save</c> request with its turn and the world's bytes. Without those, a seek back plays from the start.</summary>
        public unsafe void Save(uint turn, byte[] state)
        {
            fixed (byte* bytes = state) Native.ironfield_replay_save(Handle, turn, bytes, (UIntPtr)state.Length);
        }

        /// <summary>
        /// Plays the replay in three worlds: two from the seed, and one that keeps being saved and loaded, as a late
        /// joiner's is. Returns the final hash, to compare with the server's <c>final_hashes</c> and between platforms.
        /// </summary>
        /// <exception cref="NondeterminismException">The game has a bug that would make players' worlds differ.</exception>
        public unsafe ulong CheckDeterminism<TWorld>(IGame<TWorld> game) where TWorld : class =>
            WithGame(Callbacks.Of(game), (replay, native) =>
            {
                NativeDeterminism found = Native.ironfield_check_determinism(replay, &native);
                Native.Check(found.kind != DeterminismKind.NotChecked);
                return found.kind == DeterminismKind.Deterministic ? found.final_hash : throw new NondeterminismException(found);
            });

        /// <summary>
        /// Plays the replay from its seed, and compares what each seat said with what really happened.
        /// <paramref name="outcomeOf"/> gives what players pass to <c>FinishWith</c>, or null while the game is undecided.
        /// Download the replay with <c>?version=2</c> from your own cluster: a player can write a valid one too.
        /// A match that names a build of the game needs that name in <paramref name="build"/>. No seat is blamed unless some
        /// seat's hashes match this referee's. Once a person has made sure that it is the players' build, <paramref name="regardless"/> lifts that rule.
        /// </summary>
        /// <exception cref="IronfieldException">The replay cannot settle its match. The message says why.</exception>
        public unsafe Ruling Adjudicate<TWorld>(IGame<TWorld> game, Func<TWorld, byte[]> outcomeOf, string build = null, bool regardless = false) where TWorld : class
        {
            Callbacks callbacks = Callbacks.Of(game);
            callbacks.Outcome = world => outcomeOf((TWorld)world);
            return WithGame(callbacks, (replay, native) =>
            {
                NativeRuling* made;
                fixed (byte* name = Native.ToCString(build))
                {
                    native.build = name;
                    made = Native.ironfield_adjudicate(replay, &native, regardless);
                }
                Native.Check(made != null);
                var ruling = new Ruling(*made);
                Native.ironfield_free_ruling(made);
                return ruling;
            });
        }

        /// <summary>Adds the next turn, from the bytes of its <c>Play</c> request.</summary>
        /// <exception cref="IronfieldException">It does not follow the replay's last turn.</exception>
        public unsafe void Push(byte[] turn)
        {
            fixed (byte* bytes = turn) Native.Check(Native.ironfield_replay_push(Handle, bytes, (UIntPtr)turn.Length));
        }

        /// <summary>Gives the replay the <c>result</c> and the <c>remarks</c> of its match's status. Null takes either away.</summary>
        /// <exception cref="IronfieldException">One of them is not valid.</exception>
        public unsafe void SetResult(string resultJson, string remarksJson)
        {
            fixed (byte* result = Native.ToCString(resultJson), remarks = Native.ToCString(remarksJson))
                Native.Check(Native.ironfield_replay_set_result(Handle, result, remarks));
            ReadInfo();
        }

        /// <summary>Returns the replay as a file. A browser can read it only if it is not compressed.</summary>
        public unsafe byte[] ToFile(bool compressed = true)
        {
            UIntPtr length;
            byte* file = Native.ironfield_replay_file(Handle, compressed, &length);
            return Native.KeepAlive(Native.Copy(file, length), handle);
        }

        /// <summary>Frees the replay's memory.</summary>
        public void Dispose() => handle.Dispose();

        private unsafe void ReadInfo()
        {
            NativeReplayInfo info = Native.ironfield_replay_info(handle);
            MatchId = Native.FromCString(info.match_id);
            Label = Native.FromCString(info.label);
            Spec = new MatchSpec(info.spec);
            ResultJson = Native.FromCString(info.result_json);
            RemarksJson = Native.FromCString(info.remarks_json);
            GC.KeepAlive(handle);
        }

        private unsafe T WithGame<T>(Callbacks callbacks, Func<ReplayHandle, NativeGame, T> work)
        {
            ReplayHandle replay = Handle;
            NativeGame native = callbacks.ToNative();
            isCallingGame = true;
            try
            {
                T found = work(replay, native);
                callbacks.Rethrow();
                return found;
            }
            catch (IronfieldException)
            {
                // Whatever the library has found in a game that threw means nothing.
                callbacks.Rethrow();
                throw;
            }
            finally
            {
                isCallingGame = false;
                Callbacks.DestroyWorld(native.context);
            }
        }
    }
}
