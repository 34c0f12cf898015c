"""check.py FOLDER: checks a record against LIST.md, prints the table, and leaves verdict.json in the folder.

history.jsonl goes to audit/check-history, unchanged. calls.jsonl is checked here. A call may have its
effect at any moment between its asking and its answer.
"""

import gc
import json
import re
import runpy
import sys
from collections import Counter, defaultdict
from math import inf
from pathlib import Path

from cut_checks import LossChecks, is_short_replay, stops_where_replay_does
from fork_checks import BranchMatch, check_store_outages
from match_checks import Match, describe, is_done
from together_checks import check_together

HERE = Path(__file__).resolve().parent
CHECKER = HERE.parent / "check-history"
TITLES = {
    "P1": "saved before seen",
    "P2": "identical turns",
    "P3": "no gaps",
    "P4": "exactly once",
    "P5": "order",
    "P6": "only checked inputs",
    "P7": "refusals only in failover",
    "P8": "failover in time",
    "P9": "never faster",
    "P10": "keeps the rate",
    "P11": "a slow player stalls nobody",
    "P12": "no missed deadlines elsewhere",
    "P13": "late joiners catch up",
    "P14": "same hash",
    "P15": "only attested snapshots",
    "P16": "colluders do not win",
    "P17": "divergence flagged",
    "P18": "nothing saved is lost",
    "P19": "stale nodes wait",
    "P20": "league scale",
    "Q1": "recovers by itself",
    "Q2": "no node crashes",
    "Q3": "the table of restarts",
    "Q4": "one key, one match",
    "Q5": "creates with one host out",
    "Q6": "a match is never denied",
    "Q7": "a status is current",
    "Q8": "end waits for the last turn",
    "Q9": "a replay is whole",
    "Q10": "a result never changes",
    "Q11": "the feed misses nothing",
    "Q12": "no error for a right request",
    "Q13": "a revoked pass is dead",
    "Q14": "an official's pause holds",
    "Q15": "a result says what was said",
    "Q16": "the table of endings",
    "Q17": "spectators are kept behind",
    "Q18": "edges keep to the protocol",
    "Q19": "a planned stop is smooth",
    "Q20": "a lost host is replaced",
    "Q21": "audit lines",
    "Q22": "no key shuts another out",
    "Q23": "a match goes on from its replay",
    "Q24": "the Rust SDK over UDP",
    "Q25": "health means that a host can go",
    "Q26": "damage is repaired",
    "Q27": "an order loses only what is gone",
    "Q28": "upgrades need no downtime",
    "Q30": "slow links stop nothing",
    "Q32": "a sick host costs only itself",
    "Q34": "a full disk is not a crash",
    "Q35": "keys are rotated",
    "Q37": "an id has one process",
    "Q38": "a key keeps to its scope",
    "Q44": "a ticket opens what it names",
    "Q46": "bad bytes get a Bye",
    "Q49": "an agreed pause is granted",
    "Q51": "a spectator's standby is idle",
    "Q58": "a wrong request gets its 4xx",
    "Q61": "the runbook's commands work",
    "Q63": "a group that may have lost stops",
    "Q65": "retiring a cell loses nothing",
    "Q66": "moving the archive loses nothing",
    "Q67": "running nodes need no DNS",
    "Q80": "no later turn for a revoked pass",
    "Q89": "etcd admits only the nodes",
    "Q90": "urgent traffic is marked",
    "Q91": "slow transfers are cut off",
    "Q103": "an unsafe drain is refused",
    "Q111": "no cut-off without a loss",
    "Q112": "a cut-off is a prefix, and final",
    "Q113": "a match has one result",
    "Q114": "everyone is told of a cut-off",
    "Q115": "backups are exposed by players",
    "Q116": "a power cut resumes by itself",
    "Q117": "no needless hold",
    "Q118": "the archive outlasts a zone",
    "Q127": "keys outlast changes of cells",
    "Q128": "a cell's trouble stays in it",
    "Q129": "decommissioning needs one command",
    "Q130": "gateways leave by themselves",
    "Q131": "caught up means caught up",
    "Q132": "a search says what it lacks",
    "Q133": "a broadcast is true and private",
    "Q134": "players go to gateways first",
    "Q135": "the backend is heard once",
    "Q136": "a signal reaches only its seats",
    "Q137": "a fork has its parent's turns",
    "Q138": "no order waits for the store",
    "Q139": "results follow the store's return",
    "Q140": "a power cut awaits the store",
    "Q141": "a fork has its ancestor's seats",
    "Q142": "a save is true, and is used",
    "Q143": "a seal is announced",
    "Q150": "a lean turn rebuilds",
    "Q151": "an input waits for its turn",
    "Q152": "a starved machine is shunned",
    "Q153": "a joiner gets an id of its own",
    "Q154": "silence gives up no data",
    "Q155": "load follows the machines",
    "Q156": "a lost cell's matches stay",
}
TIMING = {"P7": 2000, "P8": 2100, "P10": 250, "P11": 250, "P12": 250, "Q19": 300}  # and what each allows, in ms
REFUSED_START = re.compile(r"error: cannot (start the host|use the data directory).*Input/output error")
HUNG_STOP = "error: the disk does not answer"


def lines_of(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


class Verdict:
    def __init__(self, folder):
        self.folder, self.checker = folder, runpy.run_path(str(CHECKER))
        self.results = {promise: {"cases": 0, "breaches": [], "in stalls": []} for promise in TITLES}
        self.of, self.by_room = defaultdict(list), defaultdict(lambda: defaultdict(list))
        for line in lines_of(folder / "calls.jsonl"):
            self.of[line["e"]].append(line)
            self.by_room[line.get("room")][line["e"]].append(line)
        self.record = self.checker["Record"]([folder / "history.jsonl"])

    def expect(self, promise, holds, text):
        self.results[promise]["cases"] += 1
        if not holds:
            self.results[promise]["breaches"].append(text() if callable(text) else text)

    def late(self, promise, text, since, until, by):
        """A late turn is set aside only if it would have been in time but for the stalls of the machine or the
        recorder.
        """
        stalled, reached = 0, since - 100
        for stall in sorted(
            (s for s in self.of["stall"] if s["t"] < until and s["until"] > reached), key=lambda s: s["t"]
        ):
            stalled += max(0, min(stall["until"], until) - max(stall["t"], reached))
            reached = max(reached, stall["until"])
        is_explained = stalled > 0 and by - stalled <= TIMING[promise]
        is_noise = is_explained and not self.of["scenario"][0].get("is_strict")
        text += f" [a stall of {stalled:.0f} ms explains it]" if is_explained else ""
        self.results[promise]["in stalls" if is_noise else "breaches"].append(text)

    def run(self):
        for name, room in self.record.rooms.items():
            loss = LossChecks(self, name, room)
            on_failure = loss.on_failure if loss.has_lost else self.on_failure
            kind = BranchMatch if self.by_room[name]["branch"] else Match
            match = kind(self, name, room, self.audit(room, self.record.faults, on_failure, self.results))
            loss.run(match) if loss.has_lost else match.run()
        for line in self.of["seen"]:
            self.expect(line["promise"], line["holds"], f"{line['text']} (t={line['t']:.0f})")
        self.check_nodes()
        self.check_waits()
        self.check_load()
        check_store_outages(self)
        check_together(self)
        judged = self.of["scenario"][0]["judged"] or TITLES
        return {promise: result for promise, result in self.results.items() if promise in judged}

    def audit(self, room, faults, on_failure, results):
        counts = {promise: self.checker["Result"]() for promise in self.checker["PROMISES"]}
        audit = self.checker["Audit"](room, faults, counts)
        audit.fail = lambda promise, text: on_failure(room, promise, f"room {room.name}: {text}")
        audit.run()
        for promise, count in counts.items():
            results[promise]["cases"] += count.cases
        return audit

    def on_failure(self, room, promise, text):
        if found := re.search(r"was (\d+) ms behind.*t=(\d+)", text):
            by, t = map(int, found.groups())
            return self.late(promise, text, t - by, t, by)
        if promise == "P7" and (found := re.search(r"input \((\d+), (\d+), '(\w+)'\) was left", text)):
            item = room.inputs[int(found[1]), int(found[2]), found[3]]
            sent, saved = item.sends[0].t, item.acks[0].t if item.acks else inf
            # The room forgets what an old connection left waiting, so P7 holds only for a client that resends.
            key = (room.name, int(found[1]), int(found[2]))
            abandoned = (it["t"] for it in self.of["abandoned"] if (it["room"], it["seat"], it["seq"]) == key)
            if saved == inf and any(sent <= t < sent + TIMING["P7"] for t in abandoned):
                return None
            return self.late(promise, f"{text} (t={sent:.0f}, for {saved - sent:.0f} ms)", sent, saved, saved - sent)
        self.results[promise]["breaches"].append(text)

    def is_due_to_its_disk(self, stop):
        """The runbook's two exits with status 2. Each is allowed only if its very fault was injected in that host."""

        def was_injected(how, since, until):
            faults = (f for f in self.of["fault"] if "rule" in f and f["nodes"] == [stop["node"]])
            return any(
                f["rule"]["how"] == how and f["t"] < until and since < f["until"]
                for f in faults
            )

        if stop["code"] != 2:
            return False
        if stop["asked"] == "SIGTERM" and stop["words"].startswith(HUNG_STOP):
            # A host whose disk answered again must have finished within a second.
            has_waited = stop["until"] - stop["t"] >= 10_000
            return has_waited and was_injected("hang", stop["until"] - 1000, stop["until"])
        return bool(REFUSED_START.match(stop["words"])) and was_injected("fail", stop["started"], stop["until"])

    def check_nodes(self):
        for stop in self.of["exit"]:
            # A process that has only just begun has no handler for SIGTERM yet.
            fine = {"SIGKILL": (-9,), "SIGTERM": (0, -15), None: ()}[stop["asked"]]
            self.expect(
                "Q2",
                stop["code"] in fine or self.is_due_to_its_disk(stop),
                f"node {stop['node']}, asked by {stop['asked']}, ended with status "
                f"{stop['code']} (t={stop['t']:.0f}) {stop.get('words', '')}",
            )
        orders = Counter((call["node"], call["path"]) for call in self.of["call"] if "path" in call and is_done(call))
        for log in self.of["log"]:
            self.expect("Q2", not log["panics"], f"node {log['node']} {log['panics']}")
            for (node, path), count in orders.items():
                if node == log["node"]:
                    self.expect(
                        "Q21", log["audited"].get(path, 0) >= count, f"node {node} answered {path} with no audit line"
                    )

    def check_waits(self):
        def faults(call, node=None):
            return any(
                f["t"] < call["until"] and call["t"] < f["until"] + 5000 and (node is None or node in f["nodes"])
                for f in self.of["fault"]
            )

        for call in self.of["call"]:
            if call["until"] is not None and not faults(call, call["node"]) and not self.of["scenario"][0]["judged"]:
                self.expect(
                    "Q12",
                    call["until"] - call["t"] < 30_000,
                    lambda: f"{describe(call)}, from a node that had no fault",
                )
            for crowd in self.of["crowd"]:
                if call["until"] is not None and crowd["t"] < call["t"] < crowd["until"] and not faults(call):
                    self.expect("Q22", call["code"] not in (None, 503), lambda: f"beside the crowd, {describe(call)}")

    def check_load(self):
        """The load tester's own record, less the promises about time, of which its bots know nothing."""
        for said in self.of["load said"]:
            for violation in said["violations"]:
                self.expect("Q24", False, f"the load tester says: {violation}")
        packed = self.folder / "league" / "history.jsonl.zst"
        if not self.of["load ended"] or self.of["load ended"][0]["code"] is None or not packed.exists():
            return
        import zstandard

        plain = self.folder / "league" / "history.jsonl"
        with open(packed, "rb") as source, open(plain, "wb") as target:
            target.write(zstandard.ZstdDecompressor().stream_reader(source, read_across_frames=True).read())
        try:
            record = self.checker["Record"]([plain])
            with open(plain) as lines:
                ids = {it["room"]: it["id"] for it in (json.loads(line) for line in lines if '"id":' in line)}
        except self.checker["Malformed"] as problem:
            return print(f"the load tester's record cannot be used: {problem}", file=sys.stderr)
        finally:
            plain.unlink()
        safety, counts = ("P2", "P3", "P4", "P5", "P6", "P9", "P14", "P15", "P18"), defaultdict(lambda: {"cases": 0})

        cut_offs = {match for call in self.of["call"] for match in call.get("cut_offs", [])}

        def on_failure(room, promise, text):
            is_cut_off = is_short_replay(promise, text) or stops_where_replay_does(room, promise, text)
            if promise in safety and not (self.of["at stake"] and is_cut_off and ids[room.name] in cut_offs):
                self.expect("Q24", False, f"{promise} in the load's {text}")

        for room in record.rooms.values():
            self.audit(room, [], on_failure, counts)
        self.results["Q24"]["cases"] += sum(counts[promise]["cases"] for promise in safety)


def show(verdicts):
    print()
    for promise, title in TITLES.items():
        results = {name: verdict[promise] for name, verdict in verdicts.items() if promise in verdict}
        cases, noise = sum(r["cases"] for r in results.values()), sum(len(r["in stalls"]) for r in results.values())
        broken = {name: r["breaches"] for name, r in results.items() if r["breaches"]}
        print(
            f"{promise:<5}{'BROKEN' if broken else 'held' if cases else 'not exercised':<14}{cases:>9} cases  {title}"
            + (f" ({noise} were late during a stall of the machine, and are not counted)" if noise else "")
        )
        for name, breaches in broken.items():
            print(
                *(f"       {name}, {n + 1} of {len(breaches)}: {text[:330]}" for n, text in enumerate(breaches[:2])),
                sep="\n",
            )
    print("From Q25 on, the record checks only these promises, and only in part; see LIST.md")


def main():
    gc.disable()
    folder = Path(sys.argv[1])
    verdict = Verdict(folder)
    results = verdict.run()
    (folder / "verdict.json").write_text(json.dumps(results, indent=1))
    show({verdict.of["scenario"][0]["name"]: results})
    if any(result["breaches"] for result in results.values()):
        return 1
    return 2 if verdict.of["troubles"][0]["count"] else 0


if __name__ == "__main__":
    sys.exit(main())
