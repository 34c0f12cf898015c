"""doctor.py FOLDER: alters a sound record in one way at a time, and makes sure that check.py then finds the breach."""

import copy
import gc
import sys
import tempfile
from pathlib import Path

import check
import record


def first(lines, test=lambda line: True, **fields):
    return next(line for line in lines if all(line.get(k) == v for k, v in fields.items()) and test(line))


def call(calls, op, test=lambda line: True, **fields):
    return first(reversed(calls), test, e="call", op=op, **fields)


def edit_turns(history, room, change):
    for line in history:
        if line["e"] == "turn" and line["room"] == room:
            line["inputs"] = change(line["n"], line["inputs"])


def blame_disk(calls, asked, words, how, node=1, until=20_000):
    """Host 1 blames its disk for an exit, beside a fault that is of another host, time or kind."""
    calls.append({"e": "exit", "t": 1, "until": 11_000, "started": 0, "node": 1, "code": 2, "asked": asked, "words": words})
    calls.append({"e": "fault", "t": 0, "until": until, "what": how, "nodes": [node], "rule": {"how": how, "part": ""}})


def swap_inputs(history, _):
    a, b = [line for line in history if line["e"] == "ack" and line["room"] == "eight" and line["input"][0] == 0][10:12]
    edit_turns(
        history,
        "eight",
        lambda n, inputs: [b["input"] if i == a["input"] else a["input"] if i == b["input"] else i for i in inputs],
    )


def lose_input(history, _):
    gone = first(history, e="ack", room="eight")["input"]
    edit_turns(history, "eight", lambda n, inputs: [i for i in inputs if i != gone])


def hurry(history, _):
    first(history, e="room", room="eight")["rate"] = 9


def hide_faults(history, calls):
    history[:] = [line for line in history if line["e"] != "fault"]
    calls[:] = [line for line in calls if line["e"] != "stall"]


def shrink_faults(history, calls):
    calls[:] = [line for line in calls if line["e"] != "stall"]
    for line in history:
        if line["e"] == "fault":
            line.update(majority=True, machines=1)


def false_seal(history, calls):
    history.insert(1, {"e": "outage", "t": 7000, "until": 9000, "room": "eight"})
    calls.append({"e": "sealed", "t": 7000, "until": 9000, "tops": {"eight": 5}})


def unflag(_, calls):
    for line in calls:
        if line["e"] == "file" and line["room"] == "hoarder" and "events" in line:
            line["events"] = [event for event in line["events"] if event[1] != "Diverged"]


def unfeed(_, calls):
    for line in calls:
        if line["e"] == "call" and line.get("reader") == "steady" and "events" in line:
            line["events"] = [event for event in line["events"] if event["room"] != "eight"]


def welcome_thief(_, calls):
    order = call(calls, "reissue", code=200)
    first(calls, e="welcome", room=order["room"], seat=0)["asked"] = order["until"] + 1


def ignore_pause(_, calls):
    for line in calls:
        if line.get("op") == "pause" and line["code"] == 200:
            line["status"]["room"]["turns"] -= 3


def peek(_, calls):
    first(calls, e="room", room="delayed")["spec"]["spectator_delay_turns"] += 10


def ended(line):
    return line["code"] == 200 and line["status"]["room"]["phase"] == "ended"


def misreport(_, calls):
    room = first(calls, e="outcome")["room"]
    for line in calls:
        if line["e"] == "outcome" and line["room"] == room:
            line["outcome"] = "ff"


DOSES = [
    ("P1 P19", false_seal),
    ("P2", lambda h, c: first(h, e="turn", room="eight", n=50).update(digest="0")),
    ("P3", lambda h, c: h.remove(first(h, e="turn", room="late lies", n=50))),
    ("P4", lose_input),
    ("P5", swap_inputs),
    ("P6", lambda h, c: edit_turns(h, "eight", lambda n, inputs: inputs + [[0, 0, "forged"]] * (n == 0))),
    ("P7 P10", hide_faults),
    ("P8", shrink_faults),
    ("P9", hurry),
    ("P14", lambda h, c: first(h, e="hash", room="eight", c="replay").update(hash="0")),
    ("P15", lambda h, c: first(h, e="snapshot").update(hash="0")),
    ("P17", unflag),
    ("P18", lambda h, c: h.remove(first(reversed(h), e="turn", room="eight", c="replay"))),
    ("Q2", lambda h, c: c.append({"e": "exit", "t": 1, "node": 1, "code": 101, "asked": None})),
    ("Q2", lambda h, c: blame_disk(c, "SIGTERM", check.HUNG_STOP, "hang", node=2)),
    ("Q2", lambda h, c: blame_disk(c, "SIGTERM", check.HUNG_STOP, "hang", until=5000)),
    ("Q2", lambda h, c: blame_disk(c, None, "error: cannot start the host: Input/output error", "hang")),
    ("Q4", lambda h, c: call(c, "create", code=201)["status"].update(id="0")),
    ("Q6", lambda h, c: call(c, "status", code=200).update(code=404)),
    (
        "Q7",
        lambda h, c: call(c, "status", lambda l: l["code"] == 200 and l["status"]["room"]["phase"] == "playing")[
            "status"
        ]["room"].update(turns=0),
    ),
    ("Q8", lambda h, c: call(c, "end", code=200)["status"]["room"].update(phase="ending")),
    ("Q9", lambda h, c: call(c, "replay", code=200).update(code=409)),
    ("Q10", lambda h, c: call(c, "status", ended)["status"]["result"].update(ended_unix_s=1)),
    ("Q11", unfeed),
    ("Q12", lambda h, c: call(c, "passes", code=200).update(code=500)),
    ("Q13", welcome_thief),
    ("Q14", ignore_pause),
    ("Q15", misreport),
    (
        "Q16",
        lambda h, c: c.__setitem__(slice(None), [l for l in c if (l.get("op"), l.get("room")) != ("end", "eight")]),
    ),
    ("Q17", peek),
    ("Q18", lambda h, c: first(c, e="welcome").update(fits=False)),
    ("Q21", lambda h, c: first(c, e="log")["audited"].clear()),
    ("Q23", lambda h, c: first(c, lambda l: l.get("prefix"), e="file").update(prefix=False)),
    ("Q111", lambda h, c: call(c, "status", code=200)["status"].update(cut_off={"turns": 1, "reason": "ahead"})),
]


def last_cut(calls):
    return call(calls, "status", lambda l: l["code"] == 200 and l["status"]["cut_off"], room=CUT)


def end_twice(_, calls):
    for turns in (1, 2):
        twin = copy.deepcopy(last_cut(calls))
        twin["status"].update(cut_off=None)
        twin["status"]["room"].update(phase="ended", turns=turns)
        calls.append(twin)


def unfeed_cut(_, calls):
    for line in calls:
        if "events" in line and line["e"] == "call":
            line["events"] = [event for event in line["events"] if event["room"] != CUT]


CUT = "at stake.0"  # `seal` always cuts it off.
DOSES_OF_A_SEAL = [
    ("P2", lambda h, c: first(h, e="turn", room=CUT, c="replay", n=5).update(digest="0")),
    ("Q6", lambda h, c: last_cut(c).update(code=404)),
    ("Q7", lambda h, c: last_cut(c)["status"]["cut_off"].update(turns=1)),
    ("Q111", lambda h, c: c.remove(first(c, e="at stake", room=CUT))),
    ("Q112", lambda h, c: first(c, e="at stake", room=CUT).update(floor=9999)),
    ("Q112", lambda h, c: first(c, e="at stake", room=CUT).update(t=first(h, e="turn", room=CUT, n=1)["t"])),
    ("Q113", end_twice),
    ("Q114", unfeed_cut),
    ("Q114", lambda h, c: first(c, e="bye", room=CUT, why="Ended").update(next=0, unwelcomed=False)),
    ("Q143", lambda h, c: [line.pop("seals", None) for line in c]),
]


def a_fork(calls):
    """The first answer about a fork of a fork."""
    name = first(calls, lambda l: l["parent"] and l["parent"].count(".") > 1, e="branch")["room"]
    return min((l for l in calls if (l.get("op"), l.get("room"), l.get("code")) == ("create", name, 201)), key=lambda l: l["until"])


def rewind_further(_, calls):
    """A fork that was made just after a change of seats is said to be from just before it."""
    for line in calls:
        if line["e"] == "branch" and line["parent"]:
            line["turns"] -= 1


def forget_occupant(_, calls):
    seats = a_fork(calls)["status"]["result"]["seats"]
    seats[0]["occupants"] = [{"player": "ghost", "exit": "removed", "from_turn": None}, *seats[0]["occupants"]]


def revive_removed(_, calls):
    for line in calls:
        for seat in line["status"]["result"]["seats"] if line.get("op") == "create" and "status" in line else []:
            seat["removed"] = False


def welcome_former(_, calls):
    order = call(calls, "remove", lambda l: "revokes" in l, code=200)
    welcome = first(calls, e="welcome", room=order["room"], seat=order["seat"], generation=order["revokes"])
    welcome["asked"] = order["until"] + 1


def refuse_newcomer(_, calls):
    order = call(calls, "reissue", lambda l: "revokes" in l, code=200)
    who = {"room": order["room"], "c": "newcomer", "seat": order["seat"], "generation": order["revokes"] + 1}
    calls.append({"e": "bye", "t": order["until"], "why": "BadTicket", "detail": "", "node": 1, **who})


def await_store(_, calls):
    outage = first(calls, e="store outage")
    first(calls, lambda l: l["t"] > outage["t"], e="call", op="passes")["until"] = outage["until"]


def delay_results(_, calls):
    for line in calls:
        if line.get("op") == "feed" and line["until"]:
            line["until"] += 60_000


def resume_early(history, calls):
    seal = first(calls, e="sealed")
    for line in [seal, *(l for l in history if l["e"] == "outage" and l["t"] == seal["t"])]:
        line["until"] += 10_000


def forge_save(_, calls):
    call(calls, "save", lambda l: l["code"] == 200 and l["status"]["snapshots"])["status"]["snapshots"][0][1] = "0"


def ignore_saves(_, calls):
    calls[:] = [line for line in calls if line["e"] != "snapshot"]


DOSES_OF_FORKS = [
    ("P19", resume_early),
    ("Q13", welcome_former),
    ("Q13", refuse_newcomer),
    ("Q135", lambda h, c: call(c, "assign", code=200).update(turn=0)),
    ("Q137", lambda h, c: a_fork(c)["status"]["parent"].update(id="0")),
    ("Q138", await_store),
    ("Q139", delay_results),
    ("Q140", lambda h, c: first(c, e="awaited the store").update(problems=[])),
    ("Q141", rewind_further),
    ("Q141", forget_occupant),
    ("Q141", revive_removed),
    ("Q142", forge_save),
    ("Q142", ignore_saves),
]


def aim_later(_, calls):
    aim = first(calls, lambda l: l["not_before"] == l["next"] + 5, e="aimed", room="ours 10")
    aim.update(next=aim["next"] + 20, not_before=aim["not_before"] + 20)


def never_shun(_, calls):
    calls[:] = [line for line in calls if line["e"] != "stall"]
    first(calls, e="starved")["shunned_at"] = None


def lose_young_with_404(_, calls):
    name = first(calls, e="at stake", with_its_cell=True)["room"]
    first(calls, e="at stake", room=name)["may_vanish"] = True
    call(calls, "status", room=name).update(code=404)


DOSES_OF_TOGETHER = [
    ("Q4", lambda h, c: call(c, "list", lambda l: l.get("listed") is not None)["listed"].append(["sequel of theirs 0", "0"])),
    ("Q6", lose_young_with_404),
    ("Q137", lambda h, c: first(c, e="sequel").update(turns=1)),
    ("Q143", lambda h, c: [line["seals"].remove("0001") for line in c if "0001" in line.get("seals", [])]),
    ("Q150", lambda h, c: first(c, e="lean turn").update(fits=False)),
    ("Q151", aim_later),
    ("Q152", never_shun),
    ("Q153", lambda h, c: c.append(first(c, e="joined"))),
    ("Q154", lambda h, c: first(c, e="removal").update(left=[1])),
    ("Q154", lambda h, c: first(c, e="silence").update(listed=[])),
    ("Q154", lambda h, c: first(c, e="silence").update(until=1e9)),
    ("Q155", lambda h, c: first(c, e="balance")["loads"][0].extend([0, 0])),
    ("Q155", lambda h, c: first(c, e="balance").update(moved=0, until=1e9)),
    ("Q156", lambda h, c: first(c, e="at stake", room="theirs 0").update(floor=99999)),
]
DOSES_BY_SCENARIO = {"seal": DOSES_OF_A_SEAL, "forks": DOSES_OF_FORKS, "together": DOSES_OF_TOGETHER}


def broken(history, calls):
    with tempfile.TemporaryDirectory() as folder:
        record.save(Path(folder, "history.jsonl"), history)
        record.save(Path(folder, "calls.jsonl"), calls)
        return {promise: len(result["breaches"]) for promise, result in check.Verdict(Path(folder)).run().items()}


def main():
    gc.disable()
    history, calls = (check.lines_of(Path(sys.argv[1], name)) for name in ("history.jsonl", "calls.jsonl"))
    before, missed = broken(history, calls), 0
    for promises, dose in DOSES_BY_SCENARIO.get(first(calls, e="scenario")["name"], DOSES):
        sick = [dict(line) for line in history], copy.deepcopy(calls)
        dose(*sick)
        after = broken(*sick)
        gc.collect()
        for promise in promises.split():
            missed += after[promise] <= before[promise]
            print(f"{promise:<5}{'caught' if after[promise] > before[promise] else 'MISSED'}", flush=True)
    print(f"{missed} doctored breaches were missed")
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())
