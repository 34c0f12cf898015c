// A duel from start to ruling. The first seat to pull the rope 60 times wins. It is the game of the C SDK's duel.c.
//
//   Duel play PASS_JSON    plays, and reports the true winner
//   Duel cheat PASS_JSON   never pulls, and claims to have won
//   Duel show FILE         shows a replay, and seeks in it
//   Duel rule FILE         checks the game against a replay from `?version=2`, and says who lied

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text;

namespace Ironfield.Samples
{
    /// <summary>The rules. A world is the number of pulls of each seat.</summary>
    internal sealed class Rope : IGame<byte[]>
    {
        private const byte Goal = 60;

        public static byte[] Win(int seat) => Encoding.ASCII.GetBytes($"seat {seat} won");

        public static byte[] Outcome(byte[] pulls) => pulls.Contains(Goal) ? Win(Array.IndexOf(pulls, Goal)) : null;

        public byte[] Begin(MatchSpec spec) => new byte[2];

        public void Step(byte[] pulls, Request turn) => Apply(pulls, turn.Items);

        public static void Apply(byte[] pulls, IEnumerable<Item> items)
        {
            foreach (Item item in items)
            {
                if (item.Kind == ItemKind.Input && item.Seat < 2 && !pulls.Contains(Goal)) pulls[item.Seat]++;
            }
        }

        public ulong Hash(byte[] pulls) => (ulong)(pulls[0] << 8 | pulls[1]);

        public byte[] Save(byte[] pulls) => pulls.ToArray();

        public byte[] Load(byte[] state) => state.Length == 2 ? state : null;
    }

    internal static class Duel
    {
        private static readonly Rope Game = new Rope();

        /// <summary>A match and a replay change the world with the same requests.</summary>
        private static byte[] Advance(byte[] world, MatchSpec spec, Request request)
        {
            if (request.Kind == RequestKind.Begin) return Game.Begin(spec);
            if (request.Kind == RequestKind.Restore) return Game.Load(request.Bytes);
            if (request.Kind == RequestKind.Play) Game.Step(world, request);
            return world;
        }

        private static void Play(Client client, bool cheats)
        {
            // A real game would draw `shown`, which has this player's pulls before they are saved.
            byte[] world = null, shown = null;
            bool wasAhead = false;
            while (!client.Status.IsOver)
            {
                client.Wait(16);
                while (client.TryNextRequest(out Request request))
                {
                    world = Advance(world, client.Spec, request);
                    if (request.Kind == RequestKind.Restore) client.Restored(world == null ? (ulong?)null : Game.Hash(world));
                    else if (request.Kind == RequestKind.Hash) client.Report(request.Turn, Game.Hash(world));
                    else if (request.Kind == RequestKind.Save) client.Save(request.Turn, Game.Hash(world), Game.Save(world));
                    else if (Rope.Outcome(world) != null) client.FinishWith(cheats ? Rope.Win(client.Status.Seat) : Rope.Outcome(world));
                    else if (!cheats) client.Send(new byte[] { 1 }, out uint sequence);
                }
                while (client.TryNextGuess(out Guess guess))
                {
                    if (guess.Kind == GuessKind.RollBack) shown = world.ToArray();
                    else Rope.Apply(shown, guess.Items);
                }
                wasAhead |= shown != null && !shown.SequenceEqual(world);
                while (client.TryNextNotice(out Notice notice))
                {
                    if (notice.Kind == NoticeKind.Failed) throw new IOException(client.Failure);
                }
            }
            Console.WriteLine($"final hash {client.FinalHash:x16}");
            Console.WriteLine($"shown {Game.Hash(shown):x16}, which was {(wasAhead ? "sometimes" : "never")} ahead");
        }

        private static void Show(Replay replay)
        {
            byte[] world = null;
            // An engine would raise `turns` on every frame, or take it from a slider.
            foreach (uint turns in new[] { replay.TurnCount / 2, replay.TurnCount, replay.TurnCount / 2 })
            {
                while (replay.TryNextRequest(turns, out Request request))
                {
                    world = Advance(world, replay.Spec, request);
                    if (request.Kind == RequestKind.Save) replay.Save(request.Turn, Game.Save(world));
                }
                Console.WriteLine($"{replay.Label} after {turns} turns: {world[0]} to {world[1]}");
            }
        }

        private static void Rule(Replay replay)
        {
            Console.WriteLine($"final hash {replay.CheckDeterminism(Game):x16}");
            Ruling ruling = replay.Adjudicate(Game, Rope.Outcome);
            if (ruling.Outcome != null) Console.WriteLine(Encoding.ASCII.GetString(ruling.Outcome));
            if (ruling.ResumeFrom != null) Console.WriteLine($"resume from turn {ruling.ResumeFrom}");
            for (int seat = 0; seat < replay.Spec.Seats; seat++)
            {
                if (ruling.Honest.Contains(seat)) Console.WriteLine($"seat {seat} was honest");
                if (ruling.Dishonest.Contains(seat)) Console.WriteLine($"seat {seat} lied");
                if (ruling.Forfeits.Contains(seat)) Console.WriteLine($"seat {seat} forfeits");
            }
        }

        private static int Main(string[] args)
        {
            switch (args.Length == 2 ? args[0] : null)
            {
                case "play":
                case "cheat":
                    using (var client = new Client(args[1])) Play(client, args[0] == "cheat");
                    return 0;
                case "show":
                    using (var replay = new Replay(File.ReadAllBytes(args[1]))) Show(replay);
                    return 0;
                case "rule":
                    using (var replay = new Replay(File.ReadAllBytes(args[1]))) Rule(replay);
                    return 0;
                default:
                    Console.Error.WriteLine("usage: Duel play|cheat PASS_JSON, or Duel show|rule FILE");
                    return 2;
            }
        }
    }
}
