// A match with no server, through C# and so through the C interface. engines.rs runs this.

using System;
using System.IO;
using System.Linq;

namespace Ironfield.Samples
{
    internal static class Local
    {
        private static void Frame(Client client)
        {
            client.Wait(5);
            while (client.TryNextRequest(out Request request))
            {
                if (request.Kind == RequestKind.Hash) client.Report(request.Turn, 7);
                if (request.Kind != RequestKind.Play || request.Turn != 0) continue;
                client.Send(new byte[] { 1 }, out uint sequence);
                client.FinishWith(new byte[] { 2 });
                Console.WriteLine(client.Status.RoundTripMs >= 80 ? "far" : "near");
            }
        }

        private static void Main(string[] args)
        {
            try { Client.Local("{\"turn_hz\": 0}"); }
            catch (IronfieldException refusal) { Console.WriteLine(refusal.Message); }
            Client first = Client.Local("{\"seats\": 2, \"turn_hz\": 50, \"snapshot_every_turns\": 0}");
            Client[] clients = { first, first.JoinLocal(1) };
            try { first.JoinLocal(1); }
            catch (IronfieldException refusal) { Console.WriteLine(refusal.Message); }
            clients[1].Imitate(80);
            while (clients.Any(it => !it.Status.IsOver)) Array.ForEach(clients, Frame);
            File.WriteAllBytes(args[0], first.LocalReplay().ToFile());
        }
    }
}
