"""The checks of one match: what the API and the edges said about it, against what its clients got."""

from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from math import inf
from typing import Any

REASONS = "requested", "finished", "abandoned"


def closed(call):
    """When its caller had an answer, or had waited for over 30 s. A later order must not be undone by it."""
    return call["until"] if call["until"] is not None and (call["code"] or call["until"] - call["t"] > 30_000) else inf


def is_done(call):
    return call["code"] in (200, 201)


def describe(call):
    return (
        f"{call['op']} of {call['room']} at node {call['node']} (t={call['t']:.0f} to {call['until']:.0f}) "
        f"got {call['code']} {call.get('error', '')}"
    ).strip()


class Match:
    """Everything that was asked and said about one match."""

    def __init__(self, verdict, name, room, audit):
        self.verdict, self.name, self.room, self.audit = verdict, name, room, audit
        self.of = verdict.by_room[name]
        self.calls = [call for call in self.of["call"] if call["until"] is not None]
        self.spec, self.preloaded = self.of["room"][0]["spec"], self.of["room"][0]["preloaded"]
        self.created = min((call for call in self.tries("create") if is_done(call)), key=lambda call: call["until"])
        self.ending_at = min((line["t"] for line in self.of["ending"]), default=inf)
        self.replay = next((file for file in self.of["file"] if "turns" in file), None)
        self.events = defaultdict(list)
        for n, event, value in self.replay["events"] if self.replay else []:
            self.events[event].append((n, value))
        arrivals = sorted(a for c in room.clients.values() if c.role != "replay" for a in c.arrivals)
        self.times, self.tops = [t for t, _ in arrivals], [-1, *accumulate((n for _, n in arrivals), max)]
        self.feed = [
            (call, event) for call in verdict.of["call"] for event in call.get("events", []) if event["room"] == name
        ]
        self.revocations = [call for call in self.tries("reissue", "remove") if is_done(call)]
        ends = [call["until"] for call in self.calls if call.get("status", {}).get("room", {}).get("phase") == "ended"]
        ends += [t for t, n in arrivals if self.replay and self.replay["has_end"] and n == self.replay["turns"] - 1]
        self.ended_by = min(ends, default=inf)

    def tries(self, *ops):
        return [call for call in self.of["call"] if call["op"] in ops]

    def top_at(self, t):
        """The highest turn that any client had."""
        return self.tops[bisect_right(self.times, t)]

    def expect(self, promise, holds, text):
        self.verdict.expect(promise, holds, lambda: f"room {self.name}: {text() if callable(text) else text}")

    def is_revoked(self, seat, generation, t):
        return any(
            order["seat"] == seat
            and order["until"] < t
            and (
                generation < order["status"]["result"]["seats"][seat]["pass_generation"]
                or order["op"] == "remove" and generation <= order.get("revokes", inf)
            )
            for order in self.revocations
        )

    def run(self):
        self.generations = {line["c"]: line["generation"] for line in self.of["welcome"]}
        for check in (
            self.check_codes,
            self.check_identity,
            self.check_statuses,
            self.check_pauses,
            self.check_edges,
            self.check_snapshots,
            self.check_seals,
            self.check_gaps,
        ):
            check()
        if self.replay:
            self.check_replays()
        if self.replay and self.replay["has_end"]:
            self.check_flags()
            self.check_result()

    def check_codes(self):
        for call in self.calls:
            op, code = call["op"], call["code"]
            if code in (None, 503):
                continue
            self.expect("Q6", code != 404, lambda: describe(call))
            if op in ("replay", "result") and code == 409:
                self.expect("Q9", call["t"] < self.ended_by, lambda: f"after the end, {describe(call)}")
                self.expect("Q9", not self.was_held_during(call), lambda: f"in a hold, {describe(call)}")
            elif op in ("clash", "create"):
                self.expect("Q4", code == (409 if op == "clash" else 201), lambda: describe(call))
            elif code != 404:
                too_late = op in ("pause", "resume", "passes", "reissue", "remove", "save") and call["until"] > self.ending_at
                raced = op == "remove" and sum(it.get("player") == call.get("player") for it in self.tries(op)) > 1
                is_due = too_late or raced or self.was_overtaken(call)
                self.expect("Q12", code == 200 or code == 409 and is_due, lambda: describe(call))

    def was_held_during(self, call: dict[str, Any]) -> bool:
        """Whether it was held at one turn both before and after the call. Between two holds it would have played."""
        held = [it for it in self.calls if it.get("status", {}).get("held")]
        rooms = [(it, it["status"]["room"]) for it in held if it["status"]["room"]["phase"] == "playing"]
        before = {room["turns"] for it, room in rooms if it["until"] < call["t"]}
        return any(it["t"] > call["until"] and room["turns"] in before for it, room in rooms)

    def was_overtaken(self, call):
        """Whether an order was refused for a later or opposite one, which may have taken effect meanwhile."""
        if "revokes" in call:  # It is a late copy of an order that was answered, and its player has been replaced.
            orders = [it for it in self.tries("assign", "reissue", "remove") if it["seat"] == call["seat"]]
            return any(it["revokes"] > call["revokes"] and it["t"] < call["until"] for it in orders)
        opposite = {"pause": "resume", "resume": "pause"}.get(call["op"])
        return "another order came first" in call.get("error", "") and any(
            other["t"] < call["until"] and closed(other) > call["t"] and other["code"] in (200, 503, None)
            for other in self.tries(opposite)
        )

    def check_identity(self):
        wanted = self.created["status"]["id"]
        for call in self.calls:
            if call["op"] == "create" and is_done(call):
                self.expect(
                    "Q4",
                    (call["status"]["id"], call["status"]["seed"]) == (wanted, self.spec["seed"]),
                    lambda: f"it is {wanted}, but {describe(call)} and made {call['status']['id']}",
                )
        others = {event.get("id") or event["status"]["id"] for _, event in self.feed}
        others |= {
            found for call in self.verdict.of["call"] for name, found in call.get("listed", []) if name == self.name
        }
        # docs/guarantees.md: a create that is retried across the seal of its key group can make a second match.
        seals = {f"groups/{group}/accept-damage" for line in self.verdict.of["key groups"] for group in line["ids"]}
        asked_at, spares = self.tries("create")[0]["t"], others - {wanted}
        crossed = any(c["path"] in seals and asked_at < c["t"] < self.created["until"] for c in self.verdict.of["command"])
        # So can one across a seal that the cell decides on, or across the loss of the cell that had made the first.
        crossed |= any(it["t"] < self.created["until"] and asked_at < it["until"] for it in self.verdict.of["keys at stake"])
        self.expect("Q4", len(spares) <= crossed, f"it is {wanted}, but its label is also on {spares}")

    def statuses(self):
        wanted = self.created["status"]["id"]
        return [(call, call["status"]) for call in self.calls if call.get("status", {}).get("id") == wanted]

    def check_statuses(self):
        for call, status in self.statuses():
            room, had = status["room"], self.top_at(call["t"]) + 1
            self.expect(
                "Q7",
                room["turns"] >= had,
                lambda: (
                    f"{describe(call)} with {room['turns']} turns from leader {status['leader']}, but a client had {had} before it was asked"
                ),
            )
            if self.replay:
                self.expect(
                    "Q7",
                    room["turns"] <= self.replay["turns"],
                    lambda: f"{describe(call)} with more turns than the replay has",
                )
            if call["t"] > self.ended_by:
                self.expect(
                    "Q7",
                    room["phase"] == "ended",
                    lambda: f"after the end, {describe(call)} with the phase {room['phase']}",
                )
            for seat, result in enumerate(status["result"]["seats"] if self.revocations else []):
                self.expect(
                    "Q7",
                    result["removed"] or not self.is_revoked(seat, result["pass_generation"], call["t"]),
                    lambda: f"{describe(call)} without an order about seat {seat} that had been answered",
                )
            if call["op"] == "end":
                self.expect(
                    "Q8",
                    room["phase"] == "ended" and (not self.replay or room["turns"] == self.replay["turns"]),
                    lambda: f"{describe(call)} with {room['phase']} at {room['turns']} turns",
                )
            if call["op"] == "reissue":
                generation = status["result"]["seats"][call["seat"]]["pass_generation"]
                made = generation - call.get("revokes", 0)
                self.expect("Q13", made == 1, lambda: f"{describe(call)}, and one key made {made} reissues")
            self.expect("P18", not status["turns_lost"], lambda: f"{describe(call)} with turns_lost")

    def check_pauses(self):
        for pause in filter(is_done, self.tries("pause")):
            # An earlier pause may still be in force, and its limit with it.
            undone = [
                min(p["t"] for p in self.tries("pause") if p["cycle"] == pause["cycle"]) + 1000 * pause["limit_s"],
                self.ending_at,
            ]
            undone += [resume["t"] for resume in self.tries("resume") if closed(resume) > pause["t"]]
            if pause["until"] < min(undone):
                turns, top = pause["status"]["room"]["turns"], self.top_at(min(undone))
                self.expect(
                    "Q14",
                    pause["status"]["room"]["phase"] == "paused" and top < turns,
                    lambda: (
                        f"{describe(pause)} with {pause['status']['room']['phase']} at {turns} turns, and turn {top} came with no new resume"
                        f" (earlier ones got {[r['code'] for r in self.tries('resume') if r['t'] < pause['t']]})"
                    ),
                )
                for call, status in self.statuses() if top < turns else []:
                    if pause["until"] < call["t"] and call["until"] < min(undone):
                        self.expect(
                            "Q7",
                            status["room"]["phase"] == "paused",
                            lambda: f"in a pause, {describe(call)} with {status['room']['phase']}",
                        )
        for resume in filter(is_done, self.tries("resume")):
            again = min([pause["t"] for pause in self.tries("pause") if closed(pause) > resume["t"]] + [self.ending_at])
            if resume["until"] < again:
                late = [
                    n for n, _ in self.events["Paused"] if resume["status"]["room"]["turns"] <= n <= self.top_at(again)
                ]
                self.expect(
                    "Q14",
                    not late,
                    lambda: (
                        f"{describe(resume)}, and turn {late[0]} paused the match with no new order"
                        f" (earlier ones got {[p['code'] for p in self.tries('pause') if p['t'] < resume['t']]})"
                    ),
                )

    def check_edges(self):
        for welcome in self.of["welcome"]:
            who = f"{welcome['c']} at node {welcome['node']} (t={welcome['t']:.0f})"
            self.expect("Q18", welcome["fits"], f"{who} was welcomed to another seat or match")
            if welcome["first_seq"] is not None and welcome["seat"] is not None:
                used = [
                    key[1]
                    for key, item in self.room.inputs.items()
                    if key[0] == welcome["seat"] and item.sends[0].t < welcome["asked"]
                ]
                self.expect(
                    "Q18", welcome["first_seq"] > max(used, default=-1), f"{who} got a first_seq that had been used"
                )
            if self.revocations:
                self.expect(
                    "Q13",
                    not self.is_revoked(welcome["seat"], welcome["generation"], welcome["asked"]),
                    f"{who} was welcomed with a revoked pass",
                )
        for bye in self.of["bye"]:
            text = f"{bye['c']} got {bye['why']} from node {bye['node']} (t={bye['t']:.0f}): {bye['detail']}"
            orders = [
                call for call in self.tries("reissue", "remove") if call["seat"] == bye["seat"] and call["t"] < bye["t"]
            ]
            if bye["why"] == "NoSuchMatch":
                self.expect("Q6", bye["t"] > self.ending_at, text)
            elif bye["why"] == "BadTicket":
                is_due = any(bye["generation"] <= order.get("revokes", 0) for order in orders)
                self.expect("Q13" if orders else "Q18", is_due, text)
            else:
                self.expect(
                    "Q18",
                    bye["explained"] and bye["why"] in ("Unreachable", "Overloaded", "TimedOut", "Displaced"),
                    text,
                )
        for n, key in self.audit.log if self.revocations else []:
            if key in self.room.inputs:
                sent = self.room.inputs[key].sends[0]
                self.expect(
                    "Q13",
                    not self.is_revoked(key[0], self.generations[sent.client.name], sent.t),
                    f"turn {n} holds {key}, which {sent.client.name} first sent after its pass was revoked",
                )
        delay = self.spec["spectator_delay_turns"]
        for c in self.room.clients.values() if delay else []:
            for t, n in c.arrivals if c.role == "spectator" else []:
                if t < self.ending_at:
                    self.expect(
                        "Q17",
                        t > self.audit.earliest_close(c, n + delay),
                        f"{c.name} got turn {n} before turn {n + delay} closed",
                    )

    def check_snapshots(self):
        for got in self.of["snapshot"]:
            backers, who = (
                self.audit.backers(got["n"], got["hash"]),
                f"{got['c']} at node {got['node']} (t={got['t']:.0f})",
            )
            if self.revocations and got["n"] >= self.preloaded:
                seats = {
                    r.client.seat
                    for r in backers
                    if r.t < got["t"]
                    and not self.is_revoked(r.client.seat, self.generations[r.client.name], got["asked"])
                }
                self.expect(
                    "P15",
                    len(seats) > 1,
                    f"{who} asked after a revocation was answered, and got the snapshot of turn "
                    f"{got['n']}, which only {len(seats)} good pass backs",
                )
            if self.audit.colluded(got["n"], got["hash"]) and any(
                c.name.startswith("Colluder") for c in self.audit.players
            ):
                # check-history excuses honest seats that a server's fault made late. LIST.md's rule U does not.
                honest = {c.seat for c in self.audit.players if c.steady}
                self.expect(
                    "P16",
                    len(honest) < len({r.client.seat for r in backers}),
                    f"{who} got the colluders' snapshot of turn {got['n']}, though {len(honest)} honest seats were playing",
                )

    def check_seals(self):
        for seal in self.verdict.of["sealed"]:
            if self.name in seal["tops"]:
                top = seal["tops"][self.name]
                fresh = sum(
                    t > seal["t"]
                    for c in self.room.clients.values()
                    for t, n in c.arrivals
                    if c.role != "replay" and t < seal["until"] and n > top + 2
                )
                forks = sum(seal["t"] < b.now and b.role != "replay" for _, _, b in self.room.clashes)
                self.expect(
                    "P19",
                    not fresh and not forks,
                    f"while no up-to-date replica ran, {fresh} turns after turn {top} "
                    f"were delivered, and {forks} that differ from what had been",
                )
                for call, status in self.statuses():
                    if seal["t"] < call["t"] and call["until"] < seal["until"]:
                        self.expect("P19", status["room"]["turns"] > top, lambda: f"{describe(call)} from a stale copy")

    def check_gaps(self):
        if self.verdict.of["scenario"][0]["name"] not in ("one", "singles") or self.spec["turn_hz"] != 10 or self.room.pauses:
            return
        for fault in self.verdict.of["fault"]:
            for c in self.audit.players if fault["what"] in ("drain", "sigterm", "reboot") else []:
                for (before, _), (t, n) in zip(c.arrivals, c.arrivals[1:]) if c.steady else []:
                    if max(fault["t"], c.live_at) < t and before < min(fault["until"], self.ending_at):
                        self.verdict.results["Q19"]["cases"] += 1
                        if t - before > 300:
                            self.verdict.late(
                                "Q19",
                                f"room {self.name}: in a {fault['what']} of {fault['nodes']}, {c.name} waited "
                                f"{t - before:.0f} ms for turn {n} (t={t:.0f})",
                                before,
                                t,
                                t - before,
                            )

    def check_replays(self):
        for file in self.of["file"]:
            self.expect("Q9", "problem" not in file, f"a replay was not whole: {file.get('problem')}")
            if "turns" in file:
                self.expect("Q9", file["has_end"], f"its replay stops short, after {file['turns']} turns")
                self.expect(
                    "Q9",
                    (file["id"], file["fits"]) == (self.created["status"]["id"], True),
                    "its replay is of another match",
                )
        for call in self.calls:
            if call["op"] == "replay" and is_done(call):
                self.expect(
                    "Q9",
                    call["file"] == self.replay["file"],
                    lambda: f"{describe(call)} and other bytes than the first copy",
                )
        if self.preloaded:
            self.expect("Q23", self.replay["prefix"], "its replay does not begin with the turns that it was made from")

    def check_flags(self):
        """P17 with no clock: a report has arrived once an input that its client sent after it is in a turn."""
        saved, last_copy = defaultdict(list), {}
        for n, key in self.audit.log:
            if key in self.room.inputs:
                saved[self.room.inputs[key].sends[0].client].append((self.room.inputs[key].sends[0].t, n))
        for reports in self.room.reports.values():
            for report in reports:
                last_copy[report] = max(r.t for r in reports if r.client is report.client and r.value == report.value)

        def heard_by(report):
            inputs = saved[report.client]
            at = bisect_right(inputs, (last_copy[report], inf))
            return inputs[at][1] if at < len(inputs) else inf

        self.audit.heard_by = heard_by
        for lo, n, hi, deadline in set(self.audit.divergences()):
            if deadline < self.replay["turns"]:
                flagged = min((at for at, (turn, _, _) in self.events["Diverged"] if lo < turn < hi), default=None)
                self.expect(
                    "P17",
                    flagged is not None and flagged <= deadline,
                    f"reports for turn {n} differ, and both had "
                    f"arrived by turn {deadline - 40}, but "
                    + (f"the flag came in turn {flagged}" if flagged else "it was never flagged"),
                )

    def check_result(self):
        (ending_turn, reason), (_, final_hashes) = self.events["Ending"][0], self.events["Ended"][0]
        for n, pairs in [
            (ending_turn, final_hashes),
            *((turn, pairs) for _, (turn, _, pairs) in self.events["Diverged"]),
        ]:
            reported = {(r.client.seat, r.value) for r in self.room.reports.get(n, [])}
            self.expect(
                "Q15",
                set(map(tuple, pairs)) <= reported,
                f"the log shows a hash of turn {n} that its seat never reported",
            )
        asked = (
            self.tries("end")
            if REASONS[reason] == "requested"
            else self.of["finish"]
            if REASONS[reason] == "finished"
            else []
        )
        self.expect(
            "Q16",
            any(self.top_at(line["t"]) < ending_turn for line in asked),
            f"it ended as {REASONS[reason]}, for no cause",
        )

        wanted = self.created["status"]["id"]
        finals = [(describe(call), status) for call, status in self.statuses() if status["room"]["phase"] == "ended"]
        finals += [
            ("the feed", event["status"]) for _, event in self.feed if event.get("status", {}).get("id") == wanted
        ]
        for where, status in finals:
            room = status["room"]
            self.expect(
                "Q10",
                (room["turns"], room["final_hashes"], room["end_reason"])
                == (self.replay["turns"], final_hashes, REASONS[reason]),
                f"{where} disagrees with the replay: {room}",
            )
            self.expect(
                "Q10",
                status["result"] == finals[0][1]["result"],
                f"{where} has the result {status['result']}, not {finals[0][1]['result']}",
            )
        for file in self.of["file"] if finals else []:
            if "result" in file:
                self.expect(
                    "Q10",
                    file["result"] == finals[0][1]["result"],
                    f"its replay has the result {file['result']}, not {finals[0][1]['result']}",
                )
        for reader in {call["reader"] for call in self.verdict.of["call"] if call["op"] == "feed"}:
            events = [event for call, event in self.feed if call["reader"] == reader]
            self.expect(
                "Q11", any("status" in event for event in events), f"the {reader} reader of the feed got no result"
            )
            listed = {event["divergence"]["turn"] for event in events if "divergence" in event}
            flagged = {turn for _, (turn, _, _) in self.events["Diverged"]}
            self.expect(
                "Q11",
                listed <= flagged and bool(listed) == bool(flagged),
                f"the {reader} reader of the feed got the divergences {sorted(listed)}, and the replay has {sorted(flagged)[:8]}",
            )
        if finals:
            self.check_seats(finals[0][1]["result"], final_hashes)

    def check_seats(self, result, final_hashes):
        ever, in_play = set(), set()
        for _, event, value in self.replay["events"]:
            if event in ("Started", "Joined"):
                seats = {seat for seat in range(8) if value >> seat & 1} if event == "Started" else {value}
                ever, in_play = ever | seats, in_play | seats
            elif event in ("Left", "Dropped"):
                in_play -= {value}
        for seat, got in enumerate(result["seats"]):
            said = [line for line in self.of["outcome"] if line["seat"] == seat]
            must = said and any(
                key[0] == seat
                and key in self.room.inputs
                and len(sends := self.room.inputs[key].sends) == 1
                and sends[0].t > said[0]["t"]
                for _, key in self.audit.log
            )
            self.expect(
                "Q15",
                got["outcome"] in ([said[0]["outcome"]] if said else []) + [None] * (not must),
                f"seat {seat} said {[line['outcome'] for line in said]}, and the result has {got['outcome']}",
            )
            # A reissue that got a 503 or no answer may have been saved. The seat's generation then says so.
            codes = {call["code"] for call in self.tries("reissue") if call["seat"] == seat}
            is_reissued = 200 in codes or codes & {None, 503} and got["pass_generation"] > 0
            player = "sub" if is_reissued else None if self.preloaded and not self.of["sequel"] else f"p{seat}"
            self.expect(
                "Q15",
                got["player"] == player and (got["removed"] or got["no_show"] == (seat not in ever)),
                f"seat {seat} is {got}",
            )
        outcomes = {seat: got["outcome"] for seat, got in enumerate(result["seats"]) if got["outcome"] and seat in ever}
        last = min((n for n, event, _ in self.replay["events"] if event == "Ending"), default=inf)
        saved_in_play = {seat for seat in outcomes if result["seats"][seat]["turns_at_outcome"] <= last}
        # One that was given in play and saved later must count too.
        given_in_play = outcomes.keys() & {line["seat"] for line in self.of["outcome"] if line["next"] <= last}
        timely = saved_in_play | given_in_play
        wanted = (
            "disagreed"
            if len(set(outcomes.values())) > 1 or len({h for seat, h in final_hashes if seat in ever}) > 1
            else "no_show"
            if any(got["no_show"] and not got["removed"] for got in result["seats"])
            else "disagreed"
            if any(minority >> seat & 1 for _, (_, minority, _) in self.events["Diverged"] for seat in ever)
            else "agreed"
            if len(timely) > 1 and in_play <= timely
            else "unconfirmed"
        )
        self.expect(
            "Q15", result["agreement"] == wanted, f"its agreement is {result['agreement']}, and should be {wanted}"
        )
