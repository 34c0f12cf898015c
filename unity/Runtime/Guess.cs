using System.Collections.Generic;

namespace Ironfield
{
    /// <summary>
    /// Something that a predicting game must do to its shown world, which is only drawn. Requests are for the saved world,
    /// which alone gives hashes, snapshots and outcomes.
    /// </summary>
    public sealed class Guess
    {
        internal unsafe Guess(NativeGuess native)
        {
            Kind = native.kind;
            Turn = native.turn;
            Items = Item.CopyAll(native.items, native.item_count);
        }

        /// <summary>What the game must do.</summary>
        public GuessKind Kind { get; }

        /// <summary>The number of the guessed turn, for <c>Play</c>.</summary>
        public uint Turn { get; }

        /// <summary>This player's own inputs in that turn.</summary>
        public IReadOnlyList<Item> Items { get; }
    }

    /// <summary>Measurements of prediction, for a network display.</summary>
    public struct PredictionStats
    {
        private readonly NativePredictionStats native;

        internal PredictionStats(NativePredictionStats native) => this.native = native;

        /// <summary>How many guessed turns the shown world has played beyond the saved one.</summary>
        public uint TurnsAhead => native.turns_ahead;

        /// <summary>How many inputs were saved in the turn in which they were first shown.</summary>
        public uint InputsOnTarget => native.inputs_on_target;

        /// <summary>How many were saved in another, so that the player saw their effect jump.</summary>
        public uint InputsMisplaced => native.inputs_misplaced;
    }

    public sealed unsafe partial class Client
    {
        /// <summary>How well prediction is doing.</summary>
        public PredictionStats PredictionStats => new PredictionStats(Native.ironfield_prediction_stats(handle));

        /// <summary>
        /// Gets the next thing that a predicting game must do to its shown world. Once a frame, after the requests and that
        /// frame's inputs, call it until it returns false. The first call turns prediction on.
        /// </summary>
        public bool TryNextGuess(out Guess guess)
        {
            NativeGuess native;
            bool found = Native.ironfield_next_guess(handle, &native);
            guess = found ? new Guess(native) : null;
            return Native.KeepAlive(found, handle);
        }
    }
}
