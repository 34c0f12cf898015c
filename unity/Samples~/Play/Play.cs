// A whole game in C#. Its world is a running hash of every turn and every input.
//
//   mono Play.exe PASS_JSON INPUTS [TRANSPORT [TRUST_PEM [--no-standby]]]
//
// A player sends INPUTS inputs, one in each turn, and then keeps playing until the match is ended.
// In Unity, call Frame from a MonoBehaviour's Update and leave out Main.

using System;
using System.Linq;
using System.Text;

namespace Ironfield.Samples
{
    internal sealed class Play
    {
        private readonly Client client;
        private int inputsLeft;
        private ulong world;
        private bool hadStandby;
        private uint pingMs;

        public Play(Client client, int inputs)
        {
            this.client = client;
            inputsLeft = inputs;
        }

        public void Frame()
        {
            while (client.TryNextRequest(out Request request)) Perform(request);
            while (client.TryNextNotice(out Notice notice)) Show(notice);
            while (client.TryNextSignal(out Signal signal))
                Console.WriteLine($"signal {signal.From} {Encoding.UTF8.GetString(signal.Payload)}");
            if (client.HasStandby && !hadStandby) Console.WriteLine("standby");
            hadStandby = client.HasStandby;
            SeatStats first = client.GetSeatStats(0);
            if (first.PingMs != pingMs) Console.WriteLine($"ping {first.PingMs} lag {first.LagMs}");
            pingMs = first.PingMs;
        }

        private void Perform(Request request)
        {
            switch (request.Kind)
            {
                case RequestKind.Begin:
                    world = request.Seed;
                    break;
                case RequestKind.Restore:
                    world = request.Bytes.Aggregate(0UL, (value, next) => value << 8 | next);
                    client.Restored(request.Bytes.Length == 8 ? world : (ulong?)null);
                    Console.WriteLine($"restored {request.Turn}");
                    break;
                case RequestKind.Play:
                    Step(request);
                    SendNextInput();
                    break;
                case RequestKind.Hash:
                    client.Report(request.Turn, world);
                    ReportParts(request.Turn);
                    break;
                case RequestKind.Save:
                    // The bytes are written one by one, so that every platform saves the same ones.
                    var state = Enumerable.Range(0, 8).Select(at => (byte)(world >> (56 - 8 * at)));
                    client.Save(request.Turn, world, state.ToArray());
                    ReportParts(request.Turn);
                    break;
            }
        }

        // This is optional. After a divergence, the API names the first part that differs.
        private void ReportParts(uint turn) =>
            client.ReportParts(turn, world, new[] { "high half", "low half" }, new[] { world >> 32, world & uint.MaxValue });

        private void Step(Request turn)
        {
            Absorb(0xff); // The world has a clock, so it changes even in a turn with no input.
            foreach (Item input in turn.Items.Where(item => item.Kind == ItemKind.Input))
            {
                Absorb(input.Seat);
                foreach (byte next in input.Payload) Absorb(next);
            }
            foreach (Item item in turn.Items)
            {
                if (item.Kind == ItemKind.Assigned)
                    Console.WriteLine($"assigned {item.Seat} {Encoding.UTF8.GetString(item.Payload)}");
                if (item.Kind == ItemKind.BackendInput)
                    Console.WriteLine($"backend {Encoding.UTF8.GetString(item.Payload)}");
            }
            Console.WriteLine($"turn {turn.Turn}");
        }

        private void Absorb(byte next) => world = unchecked((world ^ next) * 0x100000001b3);

        private void SendNextInput()
        {
            if (inputsLeft == 0) return;
            byte[] payload = Encoding.ASCII.GetBytes(inputsLeft.ToString());
            if (client.Send(payload, out uint sequence) == SendResult.Queued) inputsLeft--;
        }

        private void Show(Notice notice)
        {
            switch (notice.Kind)
            {
                case NoticeKind.Connected: Console.WriteLine("connected"); break;
                case NoticeKind.CaughtUp: client.Signal(new byte[] { 0, 1 }, Encoding.UTF8.GetBytes("hello")); break;
                case NoticeKind.InputSaved: Console.WriteLine($"saved {notice.Number}"); break;
                case NoticeKind.InputLost: Console.WriteLine($"lost {notice.Number}"); break;
                case NoticeKind.OutOfSync: Console.WriteLine($"out of sync {notice.Number}"); break;
                case NoticeKind.Ended: Console.WriteLine($"ended {client.FinalHash:x16}"); break;
                case NoticeKind.Failed: Console.Error.WriteLine(client.Failure); break;
            }
        }

        private static int Main(string[] args)
        {
            var options = new Options { TrustPem = args.ElementAtOrDefault(3) };
            if (args.Contains("--no-standby")) options.Standby = false;
            if (args.Length > 2) options.Transport = (Transport)Enum.Parse(typeof(Transport), args[2], true);
            using (var client = new Client(args[0], options))
            {
                var game = new Play(client, int.Parse(args[1]));
                while (!client.Status.IsOver)
                {
                    client.Wait(16); // An engine would draw a frame here instead.
                    game.Frame();
                }
                return client.Failure == null ? 0 : 1;
            }
        }
    }
}
