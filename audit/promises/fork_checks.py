"""The checks of forks.py's record: a model of the ledger in docs/backend/saves.md, and what a store's outage costs."""

from math import inf
from typing import Any, NamedTuple

from machines import BUCKET
from match_checks import Match, describe, is_done

Line = dict[str, Any]


class Change(NamedTuple):
    since: int  # A fork of at least this many turns has it.
    op: str
    player: str | None = None
    turn: int | None = None  # of an assignment, or the earliest that a substitution can have had


def outline(changes: list[Change]) -> Line:
    """What the result must say of a seat that these changes led to."""
    seat: Line = {"player": None, "removed": False, "occupants": [], "exits": []}
    for change in changes:
        if seat["player"] and change.op != "remove":
            seat["exits"].append("substituted" if change.op == "reissue" else "removed")
        seat["removed"] = change.op == "remove"
        seat["player"] = seat["player"] if seat["removed"] else change.player
        seat["occupants"] += [change.player] if change.player else []
    return seat | {"open": not seat["player"]}


def observed(seat: Line) -> Line:
    names = [it["player"] for it in seat["occupants"]] or [seat["player"]] * bool(seat["player"])
    former = seat["occupants"] if seat["open"] else seat["occupants"][:-1]
    facts = {"player": seat["player"], "removed": seat["removed"], "open": seat["open"]}
    return facts | {"occupants": names, "exits": [it["exit"] for it in former]}


def ledger(verdict: Any, name: str, until: float) -> list[list[Change]]:
    """Each seat's changes, with the orders that were given before that time."""
    of = verdict.by_room[name]
    branch = of["branch"][0]
    turns, named = branch["turns"], branch["players"]
    inherited = ledger(verdict, branch["parent"], branch["t"]) if branch["parent"] else [[] for _ in named]

    def inherit(changes: list[Change]) -> list[Change]:
        """A later substitute takes over at the fork's turn, unless the fork names its players."""
        kept = [change for change in changes if change.since <= turns]
        later = [change for change in kept if change.op == "reissue" and (change.turn or 0) > turns]
        carried = [] if named else [change._replace(turn=turns) for change in later]
        return [change for change in kept if change not in later] + carried

    seats = [inherit(changes) for changes in inherited]

    def substitute(seat: int, player: str, turn: int) -> None:
        """A rewind to any turn of the former player's has the substitute."""
        seats[seat].append(Change(max((it.since for it in seats[seat]), default=0), "reissue", player, turn))

    for seat, player in enumerate(named or []):
        present = outline(seats[seat])["player"]
        if player and present and player != present:
            substitute(seat, player, turns)
        elif player != present:
            seats[seat].append(Change(turns, "name", player))
    events: list[Any] = next((file["events"] for file in of["file"] if "turns" in file), [])
    departures = [[n for n, event, value in events if (event, value) == ("Left", seat)] for seat in range(len(seats))]
    for order in (line for line in of["seat"] if line["t"] < until):
        seat, player = order["seat"], order["player"]
        if order["op"] == "reissue":
            substitute(seat, player, order["turns"])
        elif order["op"] == "remove":
            seats[seat].append(Change((departures[seat] or [2**32]).pop(0) + 1, "remove"))
        elif answers := [call["turn"] for call in of["call"] if call.get("player") == player and is_done(call)]:
            seats[seat].append(Change(answers[0] + 1, "assign", player, answers[0]))
    return seats


class BranchMatch(Match):
    def run(self) -> None:
        super().run()
        self.check_assignments()
        self.check_saves()
        if self.of["branch"][0]["parent"]:
            self.check_fork()

    def compare_seats(self, when: str, result: Line, until: float) -> None:
        for number, changes in enumerate(ledger(self.verdict, self.name, until)):
            seat = result["seats"][number]
            got, wanted = observed(seat), outline(changes)
            self.expect("Q141", got == wanted, f"{when}, seat {number} is {got}, and should be {wanted}")
            began = {it["player"]: it["from_turn"] for it in seat["occupants"]}
            for change in (change for change in changes if change.op == "assign"):
                is_dated = began.get(change.player) == change.turn
                self.expect("Q141", is_dated, f"{when}, seat {number} has {began}, after {change}")

    def check_seats(self, result: Line, final_hashes: Any) -> None:
        self.compare_seats("in its result", result, inf)
        # Everybody was honest and came, and nobody gave an outcome.
        is_blameless = result["agreement"] == "unconfirmed" and not any(seat["no_show"] for seat in result["seats"])
        self.expect("Q15", is_blameless, f"its result is {result}")
        self.expect("P17", not self.events["Diverged"], "it has a flag")

    def check_assignments(self) -> None:
        answered = {(call["player"], call["turn"]) for call in self.tries("assign") if is_done(call)}
        turns, found = sorted(turn for _, turn in answered), [n for n, _ in self.events["Assigned"]]
        self.expect("Q135", turns == found, f"its assignments were answered with {answered}, and are in {found}")

    def check_saves(self) -> None:
        """An archived snapshot has its turn's true state."""
        true = dict(pair for client in self.room.clients.values() if client.role == "replay" for pair in client.hashes)
        for call, status in self.statuses():
            for n, claimed in status["snapshots"]:
                self.expect("Q142", true.get(n) == claimed, f"{describe(call)} with {claimed} for turn {n}")
            if call.get("suspends"):
                self.expect("Q137", status["suspended"], f"{describe(call)}, and it is not suspended")

    def check_fork(self) -> None:
        branch = self.of["branch"][0]
        parent = [call for call in self.verdict.by_room[branch["parent"]]["call"] if "status" in call]
        self.compare_seats("as it was made", self.created["status"]["result"], branch["t"])
        wanted = {"id": parent[0]["status"]["id"], "turns": branch["turns"]}
        for call, status in self.statuses():
            self.expect("Q137", status["parent"] == wanted, f"{describe(call)} with {status['parent']}, not {wanted}")
        kept = [n for call in parent if call.get("suspends") for n, _ in call["status"]["snapshots"]]
        # A joiner plays from the seed if the store is silent.
        faults = [f for f in self.verdict.of["fault"] if BUCKET in f["nodes"] or f["what"] == "archive_down"]
        joined = max(line["t"] for line in self.of["welcome"] if line["seat"] == 0 and line["first_seq"] is not None)
        outages = faults + self.verdict.of["store outage"]
        is_silent = any(it["t"] < joined + 2000 and self.created["until"] < it["until"] + 2000 for it in outages)
        if kept and not branch["players"] and not is_silent:
            loaded = [line["n"] for line in self.of["snapshot"] if line["seat"] is not None]
            is_used = max(loaded, default=-1) >= max(kept)
            self.expect("Q142", is_used, f"its parent archived {kept}, and its players loaded {loaded}")


def check_store_outages(verdict: Any) -> None:
    def is_calm(since: float, until: float) -> bool:
        return not any(
            fault["t"] < until and since < fault["until"] + 30_000 * (len(fault["nodes"]) > 1) + 2000
            for fault in verdict.of["fault"]
        )

    def needs_no_store(call: Line) -> bool:
        """The first create of a match that is no fork, or an order about a live match."""
        of = verdict.by_room[call["room"]]
        if call["op"] == "create":
            is_first = not any(is_done(it) and it["until"] < call["t"] for it in of["call"])
            return is_first and not any(branch["parent"] for branch in of["branch"])
        if call["op"] == "end":
            return not call.get("suspends")
        is_live = all(call["t"] < line["t"] for line in of["ending"])
        return is_live and call["op"] in ("passes", "pause", "resume", "assign", "remove", "reissue")

    for outage in verdict.of["store outage"]:
        for call in verdict.of["call"]:
            is_within = call["until"] is not None and outage["t"] < call["t"] < outage["until"]
            if is_within and needs_no_store(call) and is_calm(call["t"], min(call["until"], call["t"] + 2000)):
                is_prompt = call["code"] not in (None, 503) and call["until"] - call["t"] < 2000
                verdict.expect("Q138", is_prompt, f"while the store was {outage['how']}, {describe(call)}")
    heard: dict[str, float] = {}
    for call in verdict.of["call"]:
        for event in call.get("events", []):
            if "status" in event:
                heard.setdefault(event["room"], call["until"])
    for due in verdict.of["results due"]:
        ended = {
            call["room"]
            for call in verdict.of["call"]
            if call["op"] == "end" and is_done(call) and call["until"] < due["t"]
        }
        for name in ended:
            delay = heard.get(name, inf) - due["t"]
            verdict.expect(
                "Q139", delay < 1000 * due["within_s"], f"room {name}: its result came {delay:.0f} ms after the store"
            )
    for wait in verdict.of["awaited the store"]:
        is_named = any("waits to read its record in the store" in text for text in wait["problems"])
        verdict.expect("Q140", is_named, f"after a power cut with no store, health said {wait['problems']}")
