using System.Collections.Generic;
using System.Text;

namespace Ironfield
{
    /// <summary>
    /// What really happened in a match, and which seats said so. A seat of which the replay shows no outcome and no hash
    /// is neither honest nor dishonest. The sets are about each seat's last occupant.
    /// </summary>
    public sealed class Ruling
    {
        internal unsafe Ruling(NativeRuling native)
        {
            Outcome = native.outcome == null ? null : Native.Copy(native.outcome, native.outcome_len);
            Honest = new SeatSet(native.honest);
            Dishonest = new SeatSet(native.dishonest);
            Recovered = new SeatSet(native.recovered);
            Forfeits = new SeatSet(native.forfeits);
            ResumeFrom = native.resume != 0 ? native.resume_from : (uint?)null;
            var former = new FormerOccupant[(int)native.former_occupant_count];
            for (int at = 0; at < former.Length; at++) former[at] = new FormerOccupant(native.former_occupants[at]);
            FormerOccupants = former;
        }

        /// <summary>The true outcome, or null if the match ended before the game was decided.</summary>
        public byte[] Outcome { get; }

        /// <summary>The seats whose outcome and hashes were all true.</summary>
        public SeatSet Honest { get; }

        /// <summary>The seats that gave a false outcome or a false hash. That may be a bug in the game, and no lie.</summary>
        public SeatSet Dishonest { get; }

        /// <summary>Those of them whose final hash was true, and whose outcome was not false. They still forfeit.</summary>
        public SeatSet Recovered { get; }

        /// <summary>
        /// The seats that lose whatever the outcome says: the dishonest ones, the no-shows and, if the game was never
        /// decided, those that quit it.
        /// </summary>
        public SeatSet Forfeits { get; }

        /// <summary>If the match has no result, the turns to resume it from. It is no draw, since a loser can bring that about.</summary>
        public uint? ResumeFrom { get; }

        /// <summary>The players whose seat was assigned to another, in the order of seats and then of time.</summary>
        public IReadOnlyList<FormerOccupant> FormerOccupants { get; }
    }

    /// <summary>The ruling on a player whose seat was assigned to another. Neither answers for the other.</summary>
    public sealed class FormerOccupant
    {
        internal unsafe FormerOccupant(NativeFormerOccupant native)
        {
            Seat = native.seat;
            Player = native.player == null ? null : Encoding.UTF8.GetString(native.player, (int)native.player_len);
            IsDishonest = native.dishonest != 0;
            Forfeits = native.forfeits != 0;
        }

        /// <summary>The seat that it had.</summary>
        public byte Seat { get; }

        /// <summary>The backend's id for it, or null.</summary>
        public string Player { get; }

        /// <summary>Whether it gave a false hash.</summary>
        public bool IsDishonest { get; }

        /// <summary>Whether it loses whatever the outcome is, for the same reasons as a seat does.</summary>
        public bool Forfeits { get; }
    }

    /// <summary>A game has failed the check for determinism. The message names the likely causes.</summary>
    public sealed class NondeterminismException : IronfieldException
    {
        internal NondeterminismException(NativeDeterminism native) : base(Native.LastError())
        {
            Kind = native.kind;
            Turn = native.turn;
            Saved = native.saved;
        }

        /// <summary>How it has failed.</summary>
        public DeterminismKind Kind { get; }

        /// <summary>The first turn after which the fault shows.</summary>
        public uint Turn { get; }

        /// <summary>For <c>StateMissing</c>, the turn after which the world was saved and loaded.</summary>
        public uint Saved { get; }
    }
}
