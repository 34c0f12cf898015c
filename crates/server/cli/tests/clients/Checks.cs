// The parts of the C# SDK that its samples do not use. engines.rs runs this.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;

namespace Ironfield.Samples
{
    internal static class Checks
    {
        private static readonly Rope Game = new Rope();

        private static void Expect(bool holds, string what)
        {
            if (!holds) throw new Exception($"expected {what}");
        }

        private static T Throws<T>(string message, Action action) where T : Exception
        {
            // A filter sees an exception before any `finally` can replace it. By then .NET has called it unhandled.
            Exception first = null;
            try { action(); }
            catch (Exception thrown) when ((first = first ?? thrown) is T && first.Message.Contains(message)) { return (T)first; }
            throw new Exception($"expected {typeof(T)}: {message}");
        }

        private static void DoNetworkIo(Client client, Dictionary<ulong, Socket> sockets)
        {
            while (client.TryNextEffect(out Effect effect))
            {
                if (effect.Kind == EffectKind.Dial)
                {
                    string[] address = effect.Tcp.Split(':');
                    sockets[effect.Id] = new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp);
                    sockets[effect.Id].Connect(address[0], int.Parse(address[1]));
                    client.StreamOpened(effect.Id);
                }
                else if (effect.Kind == EffectKind.Fetch)
                {
                    try { client.Fetched(effect.Id, 200, new WebClient { Proxy = null }.DownloadData(effect.Url)); }
                    catch (WebException) { client.FetchFailed(effect.Id); }
                }
                else if (!sockets.TryGetValue(effect.Id, out Socket socket)) continue;
                else if (effect.Kind == EffectKind.Send) socket.Send(effect.Bytes, 0, effect.Bytes.Length, 0, out SocketError unsent);
                else if (sockets.Remove(effect.Id)) socket.Close();
            }
            var buffer = new byte[4096];
            foreach (var pair in sockets.Where(it => client.WantsBytes && it.Value.Poll(0, SelectMode.SelectRead)).ToList())
            {
                int count = pair.Value.Receive(buffer, 3, buffer.Length - 3, 0, out SocketError unread);
                if (count > 0) client.StreamReceived(pair.Key, new ArraySegment<byte>(buffer, 3, count));
                else if (sockets.Remove(pair.Key)) client.StreamClosed(pair.Key);
            }
        }

        private static byte[] Record(Client client)
        {
            var sockets = new Dictionary<ulong, Socket>();
            Replay replay = null;
            byte[] world = null;
            bool plays = client.Status.Seat >= 0;
            int encoded = 0, connections = 0;
            Expect(client.Spec == null, "no settings before joining");
            for (DateTime end = DateTime.UtcNow.AddMinutes(1); !client.Status.IsOver; client.Wait(5))
            {
                Expect(DateTime.UtcNow < end, "the match to end");
                DoNetworkIo(client, sockets);
                while (client.TryNextRequest(out Request request))
                {
                    byte[] copy = world?.ToArray();
                    if (request.Kind == RequestKind.Begin) world = Game.Begin((replay = new Replay(client.Spec)).Spec);
                    if (request.Kind == RequestKind.Hash) client.Report(request.Turn, Game.Hash(world));
                    if (request.Kind == RequestKind.Save) client.SaveLazily(request.Turn, Game.Hash(world), () => { encoded++; return copy; });
                    if (request.Kind != RequestKind.Play) continue;
                    replay.Push(request.Bytes);
                    Game.Step(world, replay.GetTurn(request.Turn));
                    GC.Collect();
                    if (!plays) continue;
                    if (request.Turn == 20) client.Reconnect();
                    if (Rope.Outcome(world) != null) client.FinishWith(Rope.Outcome(world));
                    else client.Send(new byte[0], out uint sequence);
                }
                while (client.TryNextNotice(out Notice notice)) connections += notice.Kind == NoticeKind.Connected ? 1 : 0;
            }
            Expect(client.Failure == null && replay.IsComplete, $"a whole match, not {client.Failure}");
            Expect(!plays || connections > 1 && encoded > 0, "a second connection and a saved state");
            return replay.ToFile(plays);
        }

        /// <summary>A world is a counter, its hash, and a number that is different in every world.</summary>
        private sealed class Faulty : IGame<ulong[]>
        {
            public DeterminismKind Fault;
            public Action InStep = () => { };
            private ulong worlds;

            public ulong[] Begin(MatchSpec spec) => new ulong[] { 0, 0, ++worlds };

            public void Step(ulong[] world, Request turn)
            {
                InStep();
                world[1] += ++world[0] + (Fault == DeterminismKind.RunsDiffer && turn.Turn == 7 ? world[2] : 0);
            }

            public ulong Hash(ulong[] world) => world[1];

            public byte[] Save(ulong[] world) =>
                world.Take(Fault == DeterminismKind.BytesDiffer ? 3 : 2).SelectMany(BitConverter.GetBytes).ToArray();

            public ulong[] Load(byte[] state)
            {
                ulong counter = Fault == DeterminismKind.StateMissing && state[0] > 1 ? 0 : BitConverter.ToUInt64(state, 0);
                return Fault == DeterminismKind.LoadDiffers ? null : new[] { counter, BitConverter.ToUInt64(state, 8), ++worlds };
            }
        }

        private const string Build = "1.2";

        private static void CheckGames(Replay replay)
        {
            replay.CheckDeterminism(new Faulty { InStep = GC.Collect });
            var found = new[] { DeterminismKind.RunsDiffer, DeterminismKind.BytesDiffer, DeterminismKind.LoadDiffers, DeterminismKind.StateMissing }
                .Select(fault => Throws<NondeterminismException>("after turn", () => replay.CheckDeterminism(new Faulty { Fault = fault })));
            string all = string.Join(", ", found.Select(it => $"{it.Kind} {it.Saved} {it.Turn}"));
            Expect(all == "RunsDiffer 0 7, BytesDiffer 0 0, LoadDiffers 0 0, StateMissing 13 14", $"other faults than {all}");

            var throwing = new Faulty { InStep = () => { throw new IOException("planted"); } };
            Throws<IOException>("planted", () => replay.CheckDeterminism(throwing));
            Throws<IOException>("planted", () => replay.Adjudicate(throwing, world => null, Build));
            Throws<InvalidOperationException>("may not use", () => replay.CheckDeterminism(new Faulty { InStep = () => replay.SetResult(null, null) }));
        }

        private static void CheckRulings(Replay replay, Replay recorded)
        {
            Throws<IronfieldException>("?version=2", () => recorded.Adjudicate(Game, Rope.Outcome, Build));
            Throws<IronfieldException>("the result is not valid", () => recorded.SetResult("{\"seats\": 1}", null));
            recorded.SetResult(replay.ResultJson, replay.RemarksJson);
            Throws<IronfieldException>("needs build 1.2", () => recorded.Adjudicate(Game, Rope.Outcome, "1.3"));
            Throws<IronfieldException>("matches no seat", () => recorded.Adjudicate(new Faulty(), world => null, Build));
            Expect(!recorded.Adjudicate(new Faulty(), world => null, Build, regardless: true).Dishonest.IsEmpty, "a ruling regardless");
            Ruling ruling = recorded.Adjudicate(Game, Rope.Outcome, Build);
            Expect(ruling.Honest.SequenceEqual(new[] { 0, 1 }) && ruling.Forfeits.IsEmpty && ruling.ResumeFrom == null, "a clean match");
            FormerOccupant former = ruling.FormerOccupants.Single();
            Expect(former.Seat == 1 && former.Player == "zo\u00eb" && !former.Forfeits, "the removed player");
            Expect(recorded.Adjudicate(Game, world => null, Build).Outcome == null, "no outcome");
            Ruling empty = recorded.Adjudicate(Game, world => new byte[0], Build);
            Expect(empty.Outcome.Length == 0 && !empty.Dishonest.IsEmpty, "an empty outcome");
        }

        private static void CheckReading(byte[] file, Replay replay)
        {
            Expect(replay.Spec.Seed == ulong.MaxValue && replay.Spec.Setup == "\u00e9" && replay.Spec.PauseLimitS == 300, "the settings");
            Expect(replay.Spec.Build == Build, "the build");
            Throws<ArgumentOutOfRangeException>("turn", () => replay.GetTurn(replay.TurnCount));
            Throws<IronfieldException>("turn 0 is missing", () => new Replay(replay.Spec).Push(replay.GetTurn(1).Bytes));
            Throws<IronfieldException>("hexadecimal", () => new Replay(replay.Spec, "final"));
            Throws<IronfieldException>("not a replay", () => new Replay(new byte[0]));
            Throws<IronfieldException>("cut short", () => new Replay(file.Take(file.Length - 1).ToArray()));
            Throws<IronfieldException>("more than 10 bytes", () => new Replay(file, 10));
            replay.Dispose();
            Throws<ObjectDisposedException>("", () => replay.GetTurn(0));
        }

        private static void Main(string[] args)
        {
            if (args[0] == "record")
            {
                using (var client = new Client(args[1], new Options { OwnSockets = true, FromSeed = true, Build = Build }))
                    File.WriteAllBytes(args[2], Record(client));
                return;
            }
            byte[] file = File.ReadAllBytes(args[1]);
            var replay = new Replay(file);
            CheckGames(replay);
            CheckRulings(replay, new Replay(File.ReadAllBytes(args[2])));
            CheckReading(file, replay);
            var lost = new Client($"{{\"match_id\": \"{replay.MatchId}\", \"ticket\": \"\", \"edges\": []}}");
            Expect(lost.TryNextNotice(out Notice failed) && failed.Reason == Reason.NoEdges, "a reason for the failure");
            Console.WriteLine(replay.MatchId);
        }
    }
}
