using System.Collections;
using System.Collections.Generic;
using System.Runtime.InteropServices;

namespace Ironfield
{
    /// <summary>A set of a match's seats. It lists them lowest first.</summary>
    // Packed, because the C struct is 32 bytes with no alignment.
    [StructLayout(LayoutKind.Sequential, Pack = 1)]
    public struct SeatSet : IEnumerable<int>
    {
        private const int Capacity = 256;

        private readonly ulong a, b, c, d;

        /// <summary>Whether the set has no seats.</summary>
        public bool IsEmpty => (a | b | c | d) == 0;

        /// <summary>Whether <paramref name="seat"/> is in the set.</summary>
        public bool Contains(int seat)
        {
            return seat >= 0 && seat < Capacity && Native.ironfield_has_seat(ref this, (byte)seat) != 0;
        }

        /// <inheritdoc/>
        public IEnumerator<int> GetEnumerator()
        {
            for (int seat = 0; seat < Capacity; seat++)
            {
                if (Contains(seat)) yield return seat;
            }
        }

        IEnumerator IEnumerable.GetEnumerator() => GetEnumerator();
    }
}
