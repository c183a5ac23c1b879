"""The rules for what the clients of wardens.py record. Each file that they bring has a path of its own, by which it is found in the end."""
import re
from rules import by, rule, show

BY_RULE = re.compile(r'rule \\?"')


def stored(h):
    """How often each path was added to the branches of the last clones."""
    return by("file", [{"file": file} for holdings in h.of["holdings"] for file in holdings["files"]])


@rule
def ruled(h):
    """By no door is an update taken that breaks a rule on content, once that rule is acknowledged. No other is refused by a rule."""
    files = stored(h)
    for a in h.of["attempt"]:
        may_be_late = a["breaks"] == "passing" and a["result"] == "unknown"  # It may have arrived once the rule was gone.
        slipped = a["breaks"] and (a["result"] == "ok" or a["file"] in files and not may_be_late)
        yield show(a, "was taken:") if slipped else show(a, "broke no rule:") if not a["breaks"] and BY_RULE.search(a["msg"]) else None


@rule
def formats(h):
    """A repository of either format keeps it, and has what was acknowledged once and nothing that was refused. Of rival first pushes at most one is taken."""
    files = stored(h)
    for holdings in h.of["holdings"]:
        yield None if holdings["format"] == holdings["repo"] and not holdings["fsck"] and holdings["server"].get("ok") else show(holdings)
    for a in h.of["attempt"] if h.of["holdings"] else ():
        count = len(files.get(a["file"], ()))
        yield None if count in {"ok": [1], "unknown": [0, 1]}.get(a["result"], [0]) else show(a, f"is there {count} times:")
    for race in h.of["rivals"]:
        won, may = ({kind for kind, result in race["results"].items() if result in results} for results in (["ok"], ["ok", "unknown"]))
        yield None if won <= set(race["shown"]) <= may and len(race["shown"]) < 2 else show(race)


@rule
def purged(h):
    """A purged commit cannot be restored, and after a minute no node or cache gives it out. If another ref holds it, the purge says so, and it stays."""
    searches, revivals = by("leak", h.of["search"]), by("leak", h.of["revival"])
    for purge in h.of["purge"]:
        held, leak = purge["holder"], purge["leak"]
        yield show(purge, "names the wrong holders:") if purge["named"] != [held] * bool(held) and not (purge["unsure"] and not purge["named"]) else None
        yield from (show(r, "is back:") if r["new"] == leak and not held else None for r in revivals[leak])
        yield from (show(s) if s["got"] == ("absent" if held else "given") else None for s in searches[leak] if s["got"] != "failed")


@rule
def revised(h):
    """Of a change's versions at most one lands: none that was refused, and none that an acknowledged one replaced. The last lands if it is approved."""
    files, reviews = stored(h), by("file", h.of["review"])
    for versions in by("change", h.of["version"]).values() if h.of["holdings"] else ():
        landed = [v for v in versions for _ in files.get(v["file"], ())]
        replaced = [v for v in landed if any(later["result"] == "ok" and later["t0"] > v["t0"] for later in versions)]
        last = h.possible(versions)[-1:]
        owed = [v for v in last if v["result"] == "ok" and [(r["act"], r["result"]) for r in reviews[v["file"]]] == [("approve", "ok")]]
        faults = {"landed beside another version:": landed[1:], "landed, though replaced:": replaced,
                  "landed, though refused:": [v for v in landed if not h.possible([v])], "never landed:": [v for v in owed if v not in landed]}
        yield next((show(found[0], fault) for fault, found in faults.items() if found), None)


@rule
def approved(h):
    """A version lands only with an approval of its own, from someone but its pusher, and not once a veto or a withdrawal has been acknowledged."""
    files, reviews = stored(h), by("file", h.of["review"])
    for version in h.of["version"] if h.of["holdings"] else ():
        acts = reviews[version["file"]]
        approvals = [r for r in h.possible(acts) if r["act"] == "approve"]
        barred = any(r["result"] == "ok" and (r["act"] == "withdraw" or r["act"] == "veto" and all(r["t1"] < a["t0"] for a in approvals)) for r in acts)
        yield show(version, f"landed after {[(r['act'], r['result']) for r in acts]}:") if version["file"] in files and (barred or not approvals) else None


def roll_calls(h, why):
    """Only a push may be shown a ref as one that could not be read."""
    for roll in (roll for roll in h.of["roll"] if roll["why"] == why):
        wrong = [ref for ref, tip in roll["due"].items() if roll["refs"].get(ref) not in (tip, "unread" if roll["how"] == "push" else tip)]
        yield show(roll | {"due": None}, f"{len(wrong)} refs are absent or old, such as {wrong[0]}:") if wrong else None


@rule
def estate(h):
    """An owner of 300 refs is shown them all, and `git push origin :` passes over none. Its true lease is not called stale, and its false one fails."""
    yield from roll_calls(h, "owned")
    for lease in h.of["lease"]:
        wrong = "stale info" in lease["msg"] and not lease["unread"] if lease["true"] else lease["ok"]
        yield show(lease) if wrong else None


@rule
def latest(h):
    """A push, like a fetch, is shown trunk and the ref that its user has just fetched by name."""
    return roll_calls(h, "named")


@rule
def cached(h):
    """A cache gives a revoked token nothing more, and does not exit by itself. The other rules judge requests through it as its node's."""
    yield from (show(visit) if visit["got"] != "shut" else None for visit in h.of["visit"] if visit["got"] != "failed")
    yield from (show(cache) for cache in h.of["cache"] if cache["exit"] is not None)
