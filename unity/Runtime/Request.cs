using System;
using System.Collections.Generic;

namespace Ironfield
{
    /// <summary>Something that the game must do. It owns its data, so the game may keep it.</summary>
    public sealed class Request
    {
        internal unsafe Request(NativeRequest native)
        {
            Kind = native.kind;
            Turn = native.turn;
            Seed = native.seed;
            Seats = native.seats;
            TurnHz = native.turn_hz;
            Suspends = native.suspends != 0;
            Bytes = Native.Copy(native.bytes, native.len);
            Items = Item.CopyAll(native.items, native.item_count);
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

        /// <summary>Whether the turn holds the <c>Ending</c> of a match that was suspended, and so is meant to go on as a fork.</summary>
        public bool Suspends { get; }

        /// <summary>The match's setup as UTF-8 for <c>Begin</c>, the state for <c>Restore</c>, or the encoded turn for <c>Play</c>.</summary>
        public byte[] Bytes { get; }

        /// <summary>The turn's inputs and events, for <c>Play</c>.</summary>
        public IReadOnlyList<Item> Items { get; }
    }

    /// <summary>One input or event in a turn. Properties that its kind does not use are 0.</summary>
    public struct Item
    {
        internal unsafe Item(NativeItem native)
        {
            Kind = native.kind;
            Seat = native.seat;
            Seats = new SeatSet(native.seats);
            Number = native.number;
            Payload = Native.Copy(native.payload, native.len);
        }

        internal static unsafe Item[] CopyAll(NativeItem* native, UIntPtr count)
        {
            var items = new Item[(int)count];
            for (int at = 0; at < items.Length; at++) items[at] = new Item(native[at]);
            return items;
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
