using System.Collections.Generic;
using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>The kinds of thing that a game must do to stay in sync.</summary>
    public enum RequestKind
    {
        /// <summary>Create the world from the seed and the setup, replacing any earlier world.</summary>
        Begin,
        /// <summary>Load the world from the bytes, and answer with <see cref="Client.Restored"/>.</summary>
        Restore,
        /// <summary>Apply the items in order, and advance the world by one turn.</summary>
        Play,
        /// <summary>Answer with <see cref="Client.Report"/>.</summary>
        Hash,
        /// <summary>Answer with <see cref="Client.Save"/>. Equal worlds must give equal bytes.</summary>
        Save,
    }

    /// <summary>Something that the game must do. It owns its data, so the game may keep it.</summary>
    public sealed class Request
    {
        internal Request(Native.Request native)
        {
            Kind = native.Kind;
            Turn = native.Turn;
            Seed = native.Seed;
            Seats = native.Seats;
            TurnHz = native.TurnHz;
            Bytes = Native.Copy(native.Bytes, native.Length);
            var items = new Item[(int)native.ItemCount];
            for (int index = 0; index < items.Length; index++)
            {
                var address = native.Items + index * Marshal.SizeOf<Native.Item>();
                items[index] = new Item(Marshal.PtrToStructure<Native.Item>(address));
            }
            Items = items;
        }

        /// <summary>What the game must do.</summary>
        public RequestKind Kind { get; }

        /// <summary>The turn to play, or the turn after which the world is hashed, saved or loaded.</summary>
        public uint Turn { get; }

        /// <summary>The seed for the game's random numbers.</summary>
        public ulong Seed { get; }

        /// <summary>How many players the match has.</summary>
        public int Seats { get; }

        /// <summary>How many turns the match has in a second.</summary>
        public int TurnHz { get; }

        /// <summary>The match's setup as UTF-8 for <c>Begin</c>, or the state for <c>Restore</c>.</summary>
        public byte[] Bytes { get; }

        /// <summary>The turn's inputs and events, for <c>Play</c>.</summary>
        public IReadOnlyList<Item> Items { get; }
    }

    /// <summary>The kinds of input and event that a turn can hold.</summary>
    public enum ItemKind
    {
        /// <summary><c>Seat</c> sent <c>Payload</c>. <c>Number</c> is its sequence number.</summary>
        Input,
        /// <summary>Play begins, with <c>Seats</c> connected.</summary>
        Started,
        /// <summary><c>Seat</c> has joined late, or has come back after being dropped.</summary>
        Joined,
        /// <summary>The player of <c>Seat</c> has left for good.</summary>
        Left,
        /// <summary><c>Seat</c> has been away for too long. It may still come back.</summary>
        Dropped,
        /// <summary><c>Seats</c> are now the ones that are away or far behind.</summary>
        Lagging,
        /// <summary><c>Seats</c> are now the ones that vote for a pause, or for its end.</summary>
        PauseAsked,
        /// <summary>The match is paused.</summary>
        Paused,
        /// <summary>The pause is over.</summary>
        Resumed,
        /// <summary>A <c>Save</c> request follows, if this client's state is wanted.</summary>
        SnapshotDue,
        /// <summary>Hashes after turn <c>Number</c> differ. <c>Seats</c> are outside the majority.</summary>
        Diverged,
        /// <summary>
        /// No later turn has inputs. <c>Number</c> is 0 if the matchmaker ended the match, 1 if its
        /// players did, and 2 if it was abandoned.
        /// </summary>
        Ending,
        /// <summary>This is the match's last turn.</summary>
        Ended,
        /// <summary>The backend has given <c>Seat</c> to a new player, whom <c>Payload</c> describes.</summary>
        Assigned,
        /// <summary>The backend sent <c>Payload</c>. No player can forge this.</summary>
        BackendInput,
    }

    /// <summary>One input or event in a turn. Properties that its kind does not use are 0.</summary>
    public struct Item
    {
        internal Item(Native.Item native)
        {
            Kind = native.Kind;
            Seat = native.Seat;
            Seats = native.Seats;
            Number = native.Number;
            Payload = Native.Copy(native.Payload, native.Length);
        }

        /// <summary>What this item is.</summary>
        public ItemKind Kind { get; }

        /// <summary>The seat that it concerns.</summary>
        public byte Seat { get; }

        /// <summary>The seats that it concerns.</summary>
        public SeatSet Seats { get; }

        /// <summary>A number whose meaning depends on the kind.</summary>
        public uint Number { get; }

        /// <summary>An input's bytes. The server does not check them, so the game must.</summary>
        public byte[] Payload { get; }
    }
}
