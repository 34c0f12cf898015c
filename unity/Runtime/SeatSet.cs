using System.Collections;
using System.Collections.Generic;

namespace Ironfield
{
    /// <summary>A set of a match's seats. It lists them lowest first.</summary>
    public struct SeatSet : IEnumerable<int>
    {
        private const int Capacity = 256;

        private readonly NativeSeats native;

        internal SeatSet(NativeSeats native) => this.native = native;

        /// <summary>Whether the set has no seats.</summary>
        public unsafe bool IsEmpty
        {
            get
            {
                NativeSeats seats = native;
                for (int at = 0; at < Capacity / 8; at++)
                {
                    if (seats.bytes[at] != 0) return false;
                }
                return true;
            }
        }

        /// <summary>Whether <paramref name="seat"/> is in the set.</summary>
        public unsafe bool Contains(int seat)
        {
            NativeSeats seats = native;
            return seat >= 0 && seat < Capacity && Native.ironfield_has_seat(&seats, (byte)seat);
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
