"""Feeds the rules a small sound record, which must pass, and doctored copies of it, each of which a rule must reject."""
import rules
from rules import MAIN, ZERO

X, LEAF, OWN = "refs/heads/x", "refs/heads/x/leaf", "refs/heads/agents/own"
CANARY = "refs/heads/agents/" + rules.CANARY
GUARDS = "pruned", "exact", "minted"
EDIT, FLAG = ["file", ZERO, "blob"], ["flags/f", ZERO, "on"]
CHECKED = [["q0", "first", "first"], ["q1", "good", "good"]]  # each commit, its subject and its paths


def sound():
    line = lambda op, t0, **facts: {"op": op, "t0": t0, "t1": t0 + 1, "node": "n0", "msg": ""} | facts
    write = lambda t0, ref, old, new, result="ok", **more: line("write", t0, ref=ref, old=old, new=new, result=result, how="push", who="w:u") | more
    log = lambda ref, *states: line("log", 99, ref=ref, final=True, entries=[[a, b, "w:u"] for a, b in zip((ZERO, *states), states)])
    event = lambda ref, old, new: line("event", 0, watcher="w", ref=ref, old=old, new=new)
    updates = [(X, ZERO, "a"), (X, "a", "b"), (X, "b", "c"), (X, "c", ZERO), (LEAF, ZERO, "l"), (OWN, ZERO, "o"), (OWN, "o", "p"), (MAIN, ZERO, "t1")]
    told = lambda hook, id, **facts: line("delivery", 9, hook=hook, id=id, repo=rules.HOOKS[hook][0], signed=True, taken=True, by=["w", "u"]) | facts
    pushed = lambda hook, ref, old, new: told(hook, new, event="push", ref=ref, old=old, new=new, head=new, forced=False, push_options=["ci.c"] * (new == "c"))
    fate = lambda commit, state, **more: line("fate", 99, commit=commit, state=state, final=True, reason=None, landed_as=None) | more
    verdict = lambda commit, state: line("verdict", 4, by="ci", commit=commit, state=state, result="ok")
    return {
        "not taken": pushed("steady", X, ZERO, "a") | {"taken": False}, **{f"told {u[2]}": pushed("steady", *u) for u in updates},
        "repeat": pushed("steady", X, ZERO, "a"), "told fickle": pushed("fickle", MAIN, ZERO, "t1"), "told q": pushed("queue", MAIN, "q0", "q1"),
        **{f"offer {c}": line("offer", 0, commit=c, subject=c, paths=[c], result="ok") for c in ("good", "bad", "left")},
        **{f"{c} {action}": told("queue", c + action, event="queue", action=action, change={"commit": c})
           for c, end in (("good", "landed"), ("bad", "dropped"), ("left", "dropped")) for action in ("queued", end)},
        "pass": verdict("q1", "success"), "fail": verdict("q2", "failure"), "withdrawal": line("withdrawal", 2, commit="left", result="ok"),
        "good": fate("good", "landed", landed_as="q1"), "bad": fate("bad", "dropped", reason="failed", candidate="q2"),
        "left": fate("left", "dropped", reason="withdrawn"), "tip": line("checked tip", 6, new="q1"), "q": line("checked trunk", 99, history=CHECKED),
        "made": line("made", 10, expected="c", commit="c", parent="b", old="b", new="c"), "content": line("content", 12, got="blob", expected="blob"),
        "short id": line("short id", 12, got="c", expected="c"), "upload": line("upload", 2, file="f", manner="whole", result="ok"),
        **{name: line("download", t0, file="f", got=got) for name, t0, got in (("not yet", 0, "absent"), ("download", 4, "whole"), ("erased", 8, "absent"))},
        "erasure": line("erasure", 6, file="f", result="ok"), "ours": line("ours", 0, ref=OWN, new="o", result="ok"),
        "round": line("round", 2, done=True, final=True, refs={X: "a", OWN: "o"}, there={X: "a", OWN: "r"}, held={OWN: "made here"}),
        "head": line("head", 2, got="a", expected="a", warned=False), "settings": line("settings", 0, grace=10, settle=5, ttl=4, faults=[]),
        **{oid: line("commit", 0, id=oid, parents=list(parents)) for oid, *parents in ("a", "ba", "cb", "ra", "l", "o", "po")},
        "create": write(0, X, ZERO, "a"), "unsure": write(2, X, "a", "b", "unknown"), "read a": line("read", 4, refs={X: "a"}),
        "read b": line("read", 6, refs={X: "b"}), "stale": write(8, X, "a", "r", "stale"), "advance": write(10, X, "b", "c", options=["ci.c"]),
        "list": line("read", 12, refs={X: "c", MAIN: "t1"}, covers=["refs/"]), "delete": write(14, X, "c", ZERO, named=ZERO, named_old="c"),
        "leaf": write(16, LEAF, ZERO, "l"), "read leaf": line("read", 18, refs={LEAF: "l"}),
        "own": write(0, OWN, ZERO, "o", how="lease"), "more": write(2, OWN, "o", "p", how="restore", since=1, status=200, named="p", named_old="o"),
        "mine": line("read", 4, refs={OWN: "p"}, owned=[OWN], only=[OWN], globbed=[OWN], pruned=[OWN], user="u", fetched={OWN: [3, 3.1]}),
        "again": line("read", 6, refs={OWN: "p"}, user="u", fetched={OWN: [3, 3.9]}), "one": line("read", 12, refs={X: "c"}, exact=[X]),
        **{f"not {name}": write(20, OWN, "p", ZERO, "refused", banned=name) for name in GUARDS},
        **{f"may {name}": write(20, OWN, "o", ZERO, "stale", entitled=name) for name in GUARDS},
        "by id": line("fetch", 40, ok=True, since=0, exists=True), "no id": line("fetch", 40, ok=False, since=0, exists=False, msg="not our ref"),
        "backup": line("backup", 12, ok=True), "copy": line("copy", 12, refs={MAIN: "t1", X: "c", OWN: "p"}, covers=["refs/"], fsck=""),
        "sees trunk": line("read", 6, refs={MAIN: "t1"}), "errand": line("errand", 42, ok=True),
        **{f"look {t}": line("status", t, ready=True, leaders={"catalog": "n0"}, waiting=[], advised=[]) for t in (38, 44)},
        "power cut": line("play", 50, kind="power-cut"), "wait": line("wait", 51, t1=60, nodes=["n1"]), "early": write(55, LEAF, "l", "l", "refused"),
        "stuck": line("status", 55, ready=False, leaders={"catalog": None}, waiting=["catalog"], advised=["resume"]),
        "resume": line("command", 60, what=["resume"], ok=True),
        "shown": line("read", 12, how="advertisement", refs={X: "c", CANARY: "a"}, watched=[X, OWN]), "prune": write(12, CANARY, "a", ZERO, "refused"),
        "stall": line("stall", 8.5, who="the proxy of n0", what="did not run"),
        "land": write(2, "refs/for/main", ZERO, "change", op="land", edits=[EDIT, FLAG], risky=False, named="t1"),
        "trunk": line("trunk", 99, history=[["t1", [EDIT, FLAG]]]), "log now": log(X, "a", "b", "c") | {"t0": 12, "t1": 13, "final": False, "limit": 9},
        "log": log(X, "a", "b", "c", ZERO), "log leaf": log(LEAF, "l"), "log own": log(OWN, "o", "p"), "log main": log(MAIN, "t1"),
        **{f"event {new}": event(ref, old, new) for ref, old, new in updates},
        "fetch": line("fetch", 12, ok=True, since=12, depth=2, tip="c", has=["c", "b"]),
        "final": line("final", 99, refs={MAIN: "t1", LEAF: "l", OWN: "p"}, fsck="", server={"ok": True}),
        "revoked": write(20, X, ZERO, "r", "refused", banned="revoked"), "forbidden": write(22, X, ZERO, "r", "refused", banned="forbidden"),
        "cut off": write(24, LEAF, "l", "l", "refused", node="n1"), "fault": line("fault", 1, t1=30, kind="isolate", nodes=["n1"]),
        "planned": line("planned", 9, t1=12, nodes=["n1"]), "healed": line("healed", 30, ok=True, after="isolate"), "dropped": line("dropped", 99, given=False),
        "process": line("process", 99, exit=None), "output": line("output", 99, panics=[], tokens=0)}


DOCTORED = [  # The rule, what is wrong, the line, and what changes in it. None removes the line.
    ("linearizable", "a stale push is acknowledged", "stale", {"result": "ok"}),
    ("linearizable", "an acknowledged push is not seen", "list", {"refs": {X: "b"}}),
    ("linearizable", "a listing is short", "list", {"refs": {}}),
    ("linearizable", "a push that was refused took effect", "unsure", {"result": "refused"}),
    ("linearizable", "a push is seen before it was sent", "unsure", {"t0": 7.5, "t1": 7.9}),
    ("linearizable", "a push is called stale, and was not", "stale", {"old": "b"}),
    ("linearizable", "a push is shown a ref that no one made", "shown", {"refs": {"refs/heads/ghost": "a"}}),
    ("linearizable", "a push is shown an old tip beside a canary", "shown", {"refs": {X: "a", CANARY: "a"}}),
    ("linearizable", "a fetch is shown a canary", "shown", {"how": "ls-remote"}),
    ("pruned", "a canary is said to have been deleted", "prune", {"result": "ok"}),
    ("create-only", "a lease on absence fast-forwards a branch", "more", {"how": "lease", "old": ZERO}),
    *[(name, "a ref is left out", "mine", {"refs": {}}) for name in ("owned", "hinted", "globbed", "pruned")],
    ("owned", "a stranger's ref is listed", "mine", {"only": []}),
    ("hinted", "a ref that was shown leaves the listing", "again", {"refs": {}}),
    ("pruned", "a push is shown neither a ref nor a canary", "shown", {"refs": {X: "c"}}),
    ("pruned", "only another prefix has a canary", "shown", {"refs": {CANARY: "a"}}),
    *[(name, "a write succeeds that must not", f"not {name}", {"result": "ok"}) for name in GUARDS],
    *[(name, "a rightful write is refused", f"may {name}", {"result": "refused"}) for name in GUARDS],
    ("exact", "another ref is shown", "one", {"refs": {X: "c", OWN: "p"}}),
    ("linearizable", "the URL for a branch lacks it", "one", {"refs": {}}),
    ("proof", "an old commit is unknown", "by id", {"ok": False, "msg": "not our ref"}),
    ("proof", "a miss is no proof", "no id", {"msg": "it can no longer be found by its id"}),
    ("restored", "a backup cannot be restored", "backup", {"ok": False}),
    ("restored", "a copy lacks an object", "copy", {"fsck": "missing blob"}),
    ("restored", "a copy lacks a ref", "copy", {"refs": {MAIN: "t1", X: "c"}}),
    ("restored", "a copy has a tip from before its backup", "copy", {"refs": {MAIN: "t1", X: "b", OWN: "p"}}),
    ("restored", "a copy lacks a landing", "copy", {"refs": {X: "c", OWN: "p"}}),
    ("ordinary", "a step of someone's day fails", "errand", {"ok": False}),
    ("ordinary", "a fetch is told to try again", "by id", {"ok": False, "msg": "try again"}),
    ("waits", "a group resumes by itself", "early", {"result": "ok"}),
    ("waits", "status advises a loss", "stuck", {"advised": ["resume", "recover"]}),
    ("waits", "the command fails", "resume", {"ok": False}),
    ("waits", "a group waits while a majority runs on", "look 44", {"waiting": ["catalog"]}),
    ("reported", "the API reports an update that was not made", "delete", {"named_old": "b"}),
    ("forward", "a reader goes back", "read a", {"t0": 8, "t1": 9}),
    ("forward", "a landing is not seen", "list", {"refs": {X: "c"}}),
    ("invisible", "a refused commit is fetched", "fetch", {"extra": ["r"]}),
    ("closed", "a fetch has a broken link", "fetch", {"fsck": "missing blob"}),
    ("closed", "a pack lacks what was wanted", "fetch", {"ok": False, "msg": "did not send all necessary objects"}),
    ("closed", "a depth is wrong", "fetch", {"has": ["c"]}),
    ("listed", "a listed tip is unknown", "fetch", {"ok": False, "msg": "not our ref"}),
    ("saved", "the last mirror cannot be cloned", "final", {"refs": None}),
    ("landed", "a change lands twice", "trunk", {"history": [["t0", [EDIT, FLAG]], ["t1", [EDIT]]]}),
    ("landed", "a change loses a commit", "trunk", {"history": [["t1", [EDIT]]]}),
    ("landed", "a refused change lands", "land", {"result": "refused"}),
    ("landed", "trunk has an edit that no one made", "trunk", {"history": [["t1", [EDIT, FLAG, ["other", ZERO, "blob"]]]]}),
    ("logged", "the log has a hole", "log", {"entries": [[ZERO, "a", "w:u"], ["b", "c", "w:u"], ["c", ZERO, "w:u"]]}),
    ("logged", "the log names another pusher", "log leaf", {"entries": [[ZERO, "l", "other:u"]]}),
    ("logged", "a read of the log is behind", "log now", {"entries": [[ZERO, "a", "w:u"]]}),
    ("events", "an event is missed", "event b", None),
    ("events", "an event comes twice", "event c", {"old": "a", "new": "b"}),
    ("events", "the last event never comes", "event p", None),
    ("delivered", "an update is skipped", "told b", None),
    ("delivered", "the last update is refused, and not sent again", "told p", {"taken": False}),
    ("delivered", "an update first arrives too early", "not taken", {"id": "b", "old": "a", "new": "b"}),
    ("delivered", "a repeat has another id", "repeat", {"id": "other"}),
    ("delivered", "a ref is outside the prefixes", "repeat", {"hook": "fickle"}),
    ("delivered", "a restored copy sends events", "repeat", {"repo": "copy"}),
    ("delivered", "there is a gap", "repeat", {"event": "gap"}),
    ("truthful", "a signature is wrong", "told b", {"signed": False}),
    ("truthful", "another pusher is named", "told b", {"by": ["other", "u"]}),
    ("truthful", "another commit is described", "told b", {"head": "a"}),
    ("truthful", "a fast-forward is called forced", "told b", {"forced": True}),
    ("truthful", "a force-push is not called so", "told c", {"new": "r", "head": "r"}),
    ("truthful", "two events share an id", "told b", {"id": "a"}),
    ("checked", "another commit passed", "pass", {"commit": "good"}),
    ("checked", "the tip failed", "pass", {"state": "failure"}),
    ("checked", "only its author vouched for the tip", "pass", {"by": "agent"}),
    ("checked", "the tip passed only later", "pass", {"t0": 8}),
    ("checked", "a landing is lost", "q", {"history": CHECKED[:1]}),
    ("queued", "an acknowledged change is forgotten", "bad", {"state": "unheard of"}),
    ("queued", "a change waits for good", "bad", {"state": "waiting"}),
    ("queued", "a change is said to have landed, and has not", "q", {"history": CHECKED[:1]}),
    *[("queued", wrong, "q", {"history": CHECKED + [["q3", c, c]]}) for c, wrong in (
        ("good", "a change lands twice"), ("bad", "a failed change lands"), ("left", "a withdrawn change lands"), ("odd", "what no one offered lands"))],
    ("queued", "a withdrawal is acknowledged too late", "withdrawal", {"commit": "good"}),
    ("queued", "a refused change lands", "offer good", {"result": "refused"}),
    ("queued", "a change lands in part", "offer good", {"paths": ["good", "more"]}),
    ("queued", "a change is dropped though nothing failed", "fail", None),
    ("queued", "a change is withdrawn by no one", "withdrawal", None),
    ("announced", "a landing is not told", "good landed", None),
    ("announced", "a change ends before it is queued", "bad queued", {"action": "dropped"}),
    ("announced", "a move of the branch is not told", "told q", None),
    ("cloneless", "a commit is not Git's", "made", {"expected": "r"}),
    ("cloneless", "a commit replaces what is not its parent", "made", {"old": "a"}),
    ("cloneless", "a commit passes for a repeat, and the ref lacks it", "made", {"new": "b"}),
    ("cloneless", "a committed file is not found", "content", {"got": None}),
    ("linearizable", "a commit with no answer lands on another parent", "unsure", {"how": "commit", "old": ZERO, "parent": "r"}),
    ("short-id", "a commit is not found", "short id", {"got": None}),
    ("short-id", "a commit is found that no one sent", "short id", {"expected": None}),
    ("headed", "a clone has nothing to check out", "head", {"got": ""}),
    ("optioned", "an option is left out", "told c", {"push_options": []}),
    ("optioned", "a deletion has the option of the push before it", f"told {ZERO}", {"push_options": ["ci.c"]}),
    ("optioned", "a landing has a stranger's option", "told t1", {"push_options": ["ci.c"]}),
    ("lfs", "an acknowledged file is absent", "download", {"got": "absent"}),
    ("lfs", "a file has other bytes", "download", {"got": "other bytes"}),
    ("lfs", "a file is called lost", "download", {"got": "failed", "msg": "the server has no copy of this file"}),
    ("lfs", "a download fails in the end", "download", {"got": "failed", "final": True}),
    ("lfs", "a refused file is stored", "upload", {"result": "refused"}),
    ("lfs", "a wrong byte is taken", "upload", {"manner": "wrong"}),
    ("lfs", "a client is spared a file that was never sent", "upload", {"result": "had"}),
    ("lfs", "a deleted file comes back", "erased", {"got": "whole"}),
    ("lfs", "a refused deletion takes effect", "erasure", {"result": "refused"}),
    ("ordinary", "a download fails", "download", {"got": "failed", "t0": 41, "t1": 42}),
    ("mirrored", "work of ours is overwritten", "round", {"refs": {X: "a", OWN: "r"}}),
    ("mirrored", "a ref that was made here is deleted", "round", {"refs": {X: "a"}, "there": {X: "a"}}),
    ("mirrored", "a ref is behind, and not named", "round", {"there": {X: "b"}, "final": False}),
    ("mirrored", "a deletion is not followed", "round", {"there": {}}),
    ("mirrored", "a ref is held for good", "round", {"there": {X: "b"}, "held": {X: "no reason"}}),
    ("mirrored", "the last round fails", "round", {"done": False}),
    ("clash", "a branch and a folder share a name", "leaf", {"t0": 9, "t1": 10}),
    *[(name, "a write succeeds", name, {"result": "ok"}) for name in ("revoked", "forbidden")],
    ("restore", "a restore is refused in time", "more", {"status": 404, "named": None}),
    ("dropped", "dropped history is given out", "dropped", {"given": True}),
    ("minority", "a cut-off node acknowledges", "cut off", {"result": "ok"}),
    ("progress", "the majority lands nothing", "land", {"node": "n1"}),
    ("recovery", "the cluster does not heal", "healed", {"ok": False}),
    ("gentle", "a rolling restart fails a push", "advance", {"result": "unknown"}),
    ("answered", "a request hangs", "cut off", {"msg": "TIMEOUT"}),
    ("alive", "a node exits", "process", {"exit": 2})]


def run():
    number = lambda lines: [line | {"n": n} for n, line in enumerate(filter(None, lines.values()))]
    judge = lambda lines: rules.judge(number(lines))
    results = [(count > 0 and not witnesses, name, "passes a sound record") for name, (count, witnesses) in judge(sound()).items()]
    for name, wrong, key, change in DOCTORED:
        results.append((bool(judge(sound() | {key: change and sound()[key] | change})[name][1]), name, "fails if " + wrong))
    for name, key, change, near in ("gentle", "advance", {"result": "unknown"}, 1), ("answered", "cut off", {"msg": "TIMEOUT"}, 0):
        lines = sound() | {key: sound()[key] | change}
        found = [len(rules.stalls_near(number(lines), witness)) for witness in judge(lines)[name][1]]
        results.append((found == [near], name, "fails all the same beside a stall, which is named" if near else "names no stall that was long over"))
    results += [(False, name, "is never shown to fail") for name in set(rules.RULES) - {d[0] for d in DOCTORED}]
    for ok, name, what in results:
        print("ok  " if ok else "FAIL", name.ljust(13), what)
    return 0 if all(ok for ok, _, _ in results) else 1


if __name__ == "__main__":
    raise SystemExit(run())
