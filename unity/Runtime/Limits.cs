namespace Ironfield
{
    /// <summary>The limits that a game must keep to.</summary>
    public static class Limits
    {
        /// <summary>The fewest seats of a match.</summary>
        public const int SeatsMin = Native.IRONFIELD_SEATS_MIN;

        /// <summary>The most seats of a match.</summary>
        public const int SeatsMax = Native.IRONFIELD_SEATS_MAX;

        /// <summary>The most turns a second.</summary>
        public const int TurnHzMax = Native.IRONFIELD_TURN_HZ_MAX;

        /// <summary>The longest input.</summary>
        public const int InputBytesMax = Native.IRONFIELD_INPUT_BYTES_MAX;

        /// <summary>The longest outcome.</summary>
        public const int OutcomeBytesMax = Native.IRONFIELD_OUTCOME_BYTES_MAX;

        /// <summary>The longest setup of a match.</summary>
        public const int SetupBytesMax = Native.IRONFIELD_SETUP_BYTES_MAX;

        /// <summary>The longest signal.</summary>
        public const int SignalBytesMax = Native.IRONFIELD_SIGNAL_BYTES_MAX;

        /// <summary>The most parts of a world.</summary>
        public const int PartsMax = Native.IRONFIELD_PARTS_MAX;

        /// <summary>The longest name of a part.</summary>
        public const int PartNameBytesMax = Native.IRONFIELD_PART_NAME_BYTES_MAX;
    }
}
