"""The checks of together.py's record. cut_checks.py judges the matches that it aborts."""

from collections import Counter
from typing import Any

SHUNNED_WITHIN_MS = 3000  # "about two seconds", and the time to ask
FIRST_JOINED_ID = 1_000_000


def check_clients(verdict: Any) -> None:
    for line in verdict.of["lean turn"]:
        verdict.expect("Q150", line["fits"], lambda line=line: f"a lean turn could not be rebuilt: {line}")
    for name, room in verdict.record.rooms.items():
        aims = {(line["seat"], line["seq"]): line for line in verdict.by_room[name]["aimed"]}
        rate = verdict.by_room[name]["room"][0]["spec"]["turn_hz"]
        for n, (_, inputs, _) in room.turns.items() if aims else ():
            for aim in (aims[seat, seq] for seat, seq, _ in inputs if (seat, seq) in aims and n >= room.fresh):
                # The room's second counts from a turn that the client cannot yet have had. P7 holds it to its end.
                is_held = n >= min(aim["not_before"], aim["next"] + rate)
                verdict.expect("Q151", is_held, lambda n=n, aim=aim: f"turn {n} holds the input of {aim}")


def check_machines(verdict: Any) -> None:
    for line in verdict.of["starved"]:
        took = (line["shunned_at"] or line["until"]) - line["t"]
        verdict.results["Q152"]["cases"] += 1
        if took > SHUNNED_WITHIN_MS:
            text = f"starved host {line['node']} was in service or led groups for {took:.0f} ms (t={line['t']:.0f})"
            # It must be three times as late as its peers have been in the last 10 s.
            stalls = [it for it in verdict.of["stall"] if line["t"] - 10_000 < it["until"] and it["t"] < line["until"]]
            is_noise = any(it["of"] == "machine" for it in stalls)
            verdict.results["Q152"]["in stalls" if is_noise else "breaches"].append(text)
    ids = Counter(line["id"] for line in verdict.of["joined"])
    for line in verdict.of["joined"]:
        is_new = line["id"] >= FIRST_JOINED_ID and ids[line["id"]] == 1 and line["cell"] == 0
        verdict.expect("Q153", is_new, f"a machine joined as {line}, and the ids are {dict(ids)}")
    for line in verdict.of["removal"]:
        verdict.expect("Q154", not line["left"], f"dead hosts were not removed: {line}")
    for line in verdict.of["silence"]:
        verdict.expect("Q154", line["listed"] == line["dead"], f"a host was removed beside a silent one: {line}")
        pages = [call for call in verdict.of["call"] if call["until"] and call["until"] < line["until"]]
        early = [it for call in pages for it in call.get("seals", []) + call.get("cut_offs", [])]
        verdict.expect("Q154", not early, f"{early} were given up before any machine was said to be destroyed")
    for line in verdict.of["balance"]:
        is_even = all(max(load) * len(load) <= 1.2 * sum(load) for load in line["loads"])
        verdict.expect("Q155", is_even, f"the hosts' replicas and leaders stayed uneven: {line}")
        # New matches alone even this load out, in a minute or two.
        is_by_moves = line["moved"] or line["until"] - line["t"] < 60_000
        verdict.expect("Q155", is_by_moves, f"the load was uneven for a minute, and no replica moved: {line}")


def check_sequels(verdict: Any) -> None:
    for line in verdict.of["sequel"]:
        wanted = {"id": line["parent"], "turns": line["turns"]}
        for status in (call["status"] for call in verdict.by_room[line["room"]]["call"] if "status" in call):
            is_fork = status["parent"] == wanted and status["id"].startswith("0000")
            verdict.expect("Q137", is_fork, f"{line['room']} is {status['id']}, of {status['parent']}, not {wanted}")


def check_together(verdict: Any) -> None:
    check_clients(verdict)
    check_machines(verdict)
    check_sequels(verdict)
