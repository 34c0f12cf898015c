"""The checks of a match that was cut off or denied. The script must have put it at stake, by losing its disks."""

from __future__ import annotations

import re
from collections import defaultdict
from math import inf
from typing import Any

from match_checks import Match, describe, is_done
from wire import CUT_OFF, is_denial

Line = dict[str, Any]


def rank(status: Line) -> float:
    """A result outranks a cut-off, and a longer cut-off a shorter one."""
    return float(status["cut_off"]["turns"]) if status["cut_off"] else inf


def is_final(status: Line) -> bool:
    return status["room"]["phase"] in ("ended", "cut_off")


def is_short_replay(promise: str, text: str) -> bool:
    return promise in ("P3", "P18") and bool(re.search(r": replay\+* (never got|holds \d+ of) turns", text))


def stops_where_replay_does(room: Any, promise: str, text: str) -> bool:
    """Whether the complaint is only that a client lacks turns which no replay of its match has kept."""
    lacked = re.search(r" never got turns (\d+)\.\.", text)
    replays = [client for client in room.clients.values() if client.role == "replay"]
    kept = [n for replay in replays for _, n in replay.arrivals]
    return bool(promise == "P3" and lacked and replays and int(lacked[1]) > max(kept, default=-1))


class LossChecks:
    def __init__(self, verdict: Any, name: str, room: Any) -> None:
        self.verdict, self.name, self.room = verdict, name, room
        self.of: dict[str, list[Line]] = verdict.by_room[name]
        self.calls = [call for call in self.of["call"] if call["until"] is not None]
        self.id = next(call["status"]["id"] for call in self.calls if call["op"] == "create" and is_done(call))
        self.answers = [call for call in self.calls if call.get("status", {}).get("id") == self.id]
        self.feed = [
            (call["reader"], status)
            for call in verdict.of["call"]
            for event in call.get("events", [])
            if (status := event.get("cut") or event.get("status")) and status["id"] == self.id
        ]
        self.statuses = [call["status"] for call in self.answers] + [status for _, status in self.feed]
        self.byes = [bye for bye in self.of["bye"] if bye["why"] == "Ended" and bye["detail"].startswith(CUT_OFF)]
        self.denials = [call for call in self.calls if is_denial(call)]
        cuts = [status["cut_off"] for status in self.statuses if status["cut_off"]] + self.byes
        # A match that outlasts one loss may be at stake in the next.
        known_at = min((line["t"] for line in self.of["ending"]), default=inf)
        stakes = self.of["at stake"]
        self.stake: Line = next((it for it in reversed(stakes) if it["t"] < known_at), stakes[0] if stakes else {})
        self.expect("Q111", bool(self.stake) or not cuts, f"no saved turn was at stake, but it was cut off: {cuts[:1]}")
        self.has_lost = bool(self.stake and (cuts or self.denials))

    def expect(self, promise: str, holds: bool, text: str) -> None:
        self.verdict.expect(promise, holds, f"room {self.name}: {text}")

    def on_failure(self, room: Any, promise: str, text: str) -> None:
        """The history is held to every promise but that the replay is whole. `check_prefixes` stands in for that."""
        if not is_short_replay(promise, text) and not (self.denials and text.endswith("no replay was fetched")):
            self.verdict.on_failure(room, promise, text)

    def run(self, match: Match) -> None:
        self.check_answers(match)
        self.check_prefixes()
        self.check_results()
        self.check_telling()
        self.check_before(match)
        if self.stake["with_its_cell"]:
            self.check_rescue()

    def check_rescue(self) -> None:
        turns = {status["cut_off"]["turns"] for status in self.statuses if status["cut_off"]}
        is_kept = len(turns) == 1 and min(turns) >= self.stake["floor"] or not turns and self.stake["may_vanish"]
        self.expect("Q156", is_kept, f"its live copy should have {self.stake['floor']} turns, and it kept {turns}")

    def check_before(self, match: Match) -> None:
        """Until the loss it was a match like any other."""
        lost_at = self.stake["t"]
        earlier = {
            kind: [line for line in lines if (line.get("until") or line["t"]) < lost_at or line is match.created]
            for kind, lines in self.of.items()
        }
        earlier["call"] = [
            call if call in earlier["call"] else {**call, "code": None, "until": None}
            for call in self.of["call"]
            if call["t"] < lost_at or call is match.created
        ]
        match.of, match.replay = defaultdict(list, earlier), None
        match.calls = [call for call in earlier["call"] if call["until"] is not None]
        match.feed = [(call, event) for call, event in match.feed if call["until"] < lost_at]
        match.revocations = [call for call in match.revocations if call["until"] < lost_at]
        match.generations = {line["c"]: line["generation"] for line in self.of["welcome"]}
        for check in (match.check_codes, match.check_statuses, match.check_pauses, match.check_snapshots):
            check()
        match.check_edges()

    def check_answers(self, match: Match) -> None:
        path = f"groups/{self.id[4:16]}/accept-damage"
        given_up = [line["t"] for line in self.verdict.of["command"] if line["path"] == path]
        deniable_from = min(given_up, default=inf) if self.stake["may_vanish"] else inf
        for call in self.denials:
            is_too_new = self.stake["may_vanish"] and (self.stake["reason"] == "ahead" or self.stake["with_its_cell"])
            is_due = call["until"] > deniable_from or call["code"] == 409 and is_too_new
            self.expect("Q6", is_due, describe(call))
        for bye in self.of["bye"]:
            if bye["why"] == "NoSuchMatch" and bye["t"] < match.ended_by:
                is_due = bye["t"] > deniable_from
                self.expect("Q6", is_due, f"{bye['c']} got NoSuchMatch from node {bye['node']} (t={bye['t']:.0f})")
        later = [call for call in self.calls if call["t"] > self.stake["t"]]
        for call in later:
            op, code = call["op"], call["code"]
            self.expect("Q12", code in (None, 200, 201, 404, 409, 503), describe(call))
            if code in (None, 503) or call in self.denials:
                continue
            if op in ("replay", "result"):
                # It never plays again, so it is held, stopped or over.
                self.expect("Q9", code == 200, describe(call))
            elif op in ("create", "clash") and not self.stake["may_vanish"]:
                is_due = code == 409 if op == "clash" else code == 201 and call in self.answers
                self.expect("Q4", is_due, f"it is {self.id}, and {describe(call)}")
        answers = [call for call in later if call in self.answers]
        for call in answers:
            status = call["status"]
            said = f"{describe(call)} with {status['room']['phase']} at {status['room']['turns']} turns"
            if not is_final(status) and not status["held"]:
                self.expect("P19", status["room"]["turns"] > match.top_at(call["t"]), f"{said}, from a stale copy")
            known = [rank(c["status"]) for c in answers if c["until"] < call["t"] and is_final(c["status"])]
            if known:
                is_current = is_final(status) and rank(status) >= max(known)
                self.expect("Q7", is_current, f"{said}, after an answer of the rank {max(known)}")

    def check_prefixes(self) -> None:
        """P2 has compared each replay with every client's turns."""
        floor, lost_at = self.stake["floor"], self.stake["t"]
        for file in self.of["file"]:
            self.expect("Q9", "problem" not in file, f"a replay was not intact: {file.get('problem')}")
            if "turns" in file:
                self.expect("Q9", file["id"] == self.id and file["fits"], "its replay is of another match")
                self.expect("Q112", file["turns"] >= floor, f"a replay has {file['turns']} of {floor} sound turns")
        for status in self.statuses:
            if cut := status["cut_off"]:
                fits = cut["turns"] >= floor and cut["reason"] == self.stake["reason"]
                self.expect("Q112", fits, f"a sound disk had {floor} turns, and the cut-off is {cut}")
        for n, (_, inputs, _) in self.room.turns.items():
            sent = [item.sends[0].t for key in inputs if (item := self.room.inputs.get(tuple(key)))]
            is_old = max(sent, default=0) < lost_at or n < self.room.fresh
            self.expect("Q112", is_old, f"turn {n} closed after the loss")
        finals = [call["status"] for call in self.answers if is_final(call["status"])]
        if finals and not self.denials:
            kept = finals[-1]["cut_off"]["turns"] if finals[-1]["cut_off"] else finals[-1]["room"]["turns"]
            last = [call["file"] for call in self.calls if call["op"] == "replay" and is_done(call)][-1:]
            lengths = [file["turns"] for file in self.of["file"] if file["file"] in last and "turns" in file]
            self.expect("Q112", lengths == [kept], f"its last status has {kept} turns, and its last replay {lengths}")

    def check_results(self) -> None:
        results = [
            (status["room"]["turns"], status["room"]["final_hashes"], status["result"])
            for status in self.statuses
            if status["room"]["phase"] == "ended"
        ]
        for result in results:
            self.expect("Q113", result == results[0], f"it has the results {results[0]} and {result}")
        if results and self.stake["disks_return"]:
            last = self.answers[-1]
            is_back = last["status"]["room"]["phase"] == "ended" and last["t"] > self.stake["t"]
            self.expect("Q113", is_back, f"its disks are back, but its result is not: {describe(last)}")

    def check_telling(self) -> None:
        # A sealed match welcomes nobody, and only a client that is welcomed is owed its turns.
        was_sealed = any((call["status"].get("cut_off") or {}).get("reason") == "sealed" for call in self.answers)
        for bye in self.byes:
            kept = int(bye["detail"].removeprefix(CUT_OFF).split()[0].rstrip(",.;"))
            self.expect("Q112", kept >= self.stake["floor"], f"{bye['c']} was told '{bye['detail']}'")
            is_whole = bye["next"] >= kept or bye.get("unwelcomed", False) and was_sealed
            self.expect("Q114", is_whole, f"{bye['c']} had {bye['next']} turns when told '{bye['detail']}'")
        seals = {it for call in self.verdict.of["call"] for it in call.get("seals", [])}
        if was_sealed or self.denials and self.stake["reason"] == "sealed":
            prefix = self.id[: 4 if self.stake["with_its_cell"] else 16]
            self.expect("Q143", prefix in seals, f"it is {self.id}, and the feed named only {seals}")
        finals = [call["status"] for call in self.answers if is_final(call["status"])]
        for reader in ("steady", "fresh") if finals and not self.denials else ():
            best = max((rank(status) for who, status in self.feed if who == reader), default=-1)
            self.expect("Q114", best >= rank(finals[-1]), f"the {reader} reader got {best}, not {rank(finals[-1])}")
