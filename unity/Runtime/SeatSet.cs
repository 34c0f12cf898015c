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

        private readonly ulong from0, from64, from128, from192;

        /// <summary>Whether the set has no seats.</summary>
        public bool IsEmpty => (from0 | from64 | from128 | from192) == 0;

        /// <summary>Whether <paramref name="seat"/> is in the set.</summary>
        public bool Contains(int seat)
        {
            ulong word = seat < 64 ? from0 : seat < 128 ? from64 : seat < 192 ? from128 : from192;
            return seat >= 0 && seat < Capacity && (word >> (seat % 64) & 1) != 0;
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
