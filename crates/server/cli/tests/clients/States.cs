// A player whose edge is a folder of messages. states.rs runs this, and reads what it has sent.

using System;
using System.IO;

namespace Ironfield.Samples
{
    internal static class States
    {
        private const string Pass = "{\"match_id\": \"00000000000000000000000000000000\", \"seat\": 0, \"ticket\": \"T\", \"edges\": [{\"node\": 1}]}";
        private static readonly Client client = new Client(Pass, new Options { OwnSockets = true, Standby = false });
        private static string folder;
        private static Stream sent;
        private static ulong stream;

        private static void Expect(bool holds, string what)
        {
            if (!holds) throw new Exception($"expected {what}");
        }

        private static void Throws<T>(Action action) where T : Exception
        {
            try { action(); }
            catch (T) { return; }
            throw new Exception($"expected {typeof(T)}");
        }

        /// <summary>Returns whether the client had anything to send.</summary>
        private static bool DoEffects()
        {
            long before = sent.Position;
            while (client.TryNextEffect(out Effect effect))
            {
                if (effect.Kind == EffectKind.Dial) stream = effect.Id;
                if (effect.Kind != EffectKind.Send) continue;
                Expect(effect.Bytes.Length <= 128 << 10, $"one WebSocket message, not {effect.Bytes.Length} bytes");
                sent.Write(effect.Bytes, 0, effect.Bytes.Length);
            }
            return sent.Position > before;
        }

        private static bool Hear(string name)
        {
            client.StreamReceived(stream, new ArraySegment<byte>(File.ReadAllBytes(Path.Combine(folder, name))));
            return DoEffects();
        }

        private static void FailToSerialise()
        {
            Throws<IOException>(() => client.SaveLazily(1, 0, () => { throw new IOException(); }));
            Throws<InvalidOperationException>(() => client.SaveLazily(2, 0, () => null));
            int calls = 0;
            client.SaveLazily(3, 0, () => { if (++calls > 1) throw new IOException(); return new byte[8]; });
            Hear("wanted");
            client.SaveLazily(4, 0, () => new byte[9]);
            DoEffects();
            Throws<IOException>(() => client.TryNextRequest(out Request request));
        }

        private static void Main(string[] args)
        {
            folder = args[0];
            var state = new byte[int.Parse(args[2])];
            new Random(1).NextBytes(state);
            using (client)
            using (sent = File.Create(Path.Combine(folder, "sent")))
            {
                DoEffects();
                Hear(args[1] == "download" ? "snapshot" : "welcome");
                if (args[1] == "throw") FailToSerialise();
                if (args[1] == "upload")
                {
                    client.SaveLazily(3, 0, () => state);
                    for (Hear("wanted"); Hear("pongs");) { }
                }
                if (args[1] != "download") return;
                Expect(client.TryNextRequest(out Request request) && request.Kind == RequestKind.Restore, "a snapshot");
                byte[] restored = request.Bytes;
                int same = 0;
                while (same < state.Length && restored[same] == state[same]) same++;
                Expect(same == state.Length && restored.Length == same, "the state that was saved");
            }
        }
    }
}
