"""The rules. Each reads the record alone, and yields one item for each thing that it judged: None, or a witness."""
import bisect, collections, functools, json, math, re

ZERO, MAIN = "0" * 12, "refs/heads/main"  # the record cuts every object id to twelve digits
UNLISTED = tuple(f"refs/heads/{name}/" for name in ("agents", "claims", "undo", "ttl", "locked")) + ("refs/tags/locked/",)
CANARY = "NOT_ALL_REFS_ARE_SHOWN"  # is in the name of each ref that a push is shown though it does not exist
NOT_CLOSED = re.compile(r"necessary objects|missing (blob|tree|commit|object)|unresolved delta|appears twice|fsck error|did not receive expected|"
                        r"bad object|is corrupt|inflate|bad tree|bad pack|Could not read [0-9a-f]|Failed to traverse|error in object")
NOT_FOUND = re.compile(r"not our ref|lost part of this history|no longer be found by its id")
FAILED = re.compile(r"try again|tried again|overloaded|server failed|RPC failed|unable to access|TIMEOUT")  # the cluster's fault, and not the request's
HOOKS = {"steady": ("r", ("refs/heads/", "refs/tags/")), "fickle": ("r", ("refs/heads/dir/", "refs/heads/team/1", "refs/tags/", MAIN)),
         "queue": ("q", (MAIN,))}  # each webhook's repository and prefixes
HINT_WAIT = 0.25  # seconds for which a fetch by name waits for its hint to be stored
Seen = collections.namedtuple("Seen", "t0 t1 value line")
RULES = {}


def rule(function):
    RULES[function.__name__.replace("_", "-")] = function
    return function


def show(line, *more):
    """A line of the record, without its bulk."""
    brief = {k: v for k, v in line.items() if k not in ("n", "refs", "entries", "history", "extra", "has", "edits", "there", "held") and v not in (None, "", [])}
    return " ".join([*more, f"#{line['n']}", json.dumps(brief)[:700]])


class History:
    def __init__(self, lines):
        self.of, self.writes, self.reads = (collections.defaultdict(list) for _ in range(3))
        for line in lines:
            self.of[line["op"]].append(line)
        self.settings, self.parents = self.of["settings"][0], {c["id"]: c["parents"] for c in self.of["commit"]}
        self.logs = {log["ref"]: log for log in self.of["log"] if log.get("final")}
        self.trunk = [commit for line in self.of["trunk"] for commit in line["history"]]
        for write in self.of["write"]:
            self.writes[write["ref"]].append(write)
        born = {ref: min(w["t0"] for w in writes) for ref, writes in self.writes.items()} | {MAIN: 0}
        listed = [ref for ref in born if not ref.startswith(UNLISTED)]
        for read in self.of["read"]:
            covers = tuple(read.get("covers", ()))
            covered = [r for r in (born if read.get("unlisted") else listed) if r.startswith(covers) and born[r] < read["t1"]] if covers else []
            shown = [ref for ref in read["refs"] if CANARY not in ref or read.get("how") != "advertisement"]
            for ref in {*shown, *read.get("names", ()), *read.get("exact", ()), *covered}:
                self.reads[ref].append(Seen(read["t0"], read["t1"], read["refs"].get(ref, ZERO), read))
        self.refs = sorted({*self.writes, *self.reads} - {MAIN, "refs/for/main"})
        self.further = collections.defaultdict(list)  # by rule and ref: see `as_reads`

    def plays(self, *kinds):
        """The spans from the start of each such fault until the cluster was healthy again."""
        return [(p["t0"], min([l["t1"] for l in self.of["healed"] if l["t0"] >= p["t0"] and l["after"] in (p["kind"], "the last crash")] + [math.inf]))
                for p in self.of["play"] if p["kind"] in kinds]

    def reach(self, tips):
        found, stack = set(), list(tips)
        while stack:
            if (oid := stack.pop()) not in found:
                found.add(oid)
                stack += self.parents.get(oid, ())
        return found

    @functools.cache
    def descends(self, new, old):
        """Whether the clients' own commits show that, or else only trunk's can."""
        found, order = self.reach([new]), {c[0]: i for i, c in enumerate(self.trunk)}
        return old in found or any(order.get(oid, -1) >= order.get(old, math.inf) for oid in found)

    def possible(self, requests):
        return [r for r in requests if r["result"] == "ok" or r["result"] == "unknown" and not r.get("banned")]

    def acks(self, ref):
        if ref == MAIN:
            return [Seen(l["t0"], l["t1"], l["named"], l) for l in self.of["land"] if l["result"] == "ok" and l["named"] in dict(self.trunk)]
        return [Seen(w["t0"], w["t1"], w["new"], w) for w in self.writes[ref] if w["result"] == "ok"]

    def states(self, ref):
        """The values that a ref has had, in order: by its log, or for trunk by its history."""
        return [ZERO] + ([c[0] for c in self.trunk] if ref == MAIN else [e[1] for e in self.logs[ref]["entries"]])

    @functools.cache
    def register(self, ref, strict=False, expected=None):
        """The requests to one ref that fit no order in which it is a compare-and-swap register.

        With `expected`, the further sights that this rule has noted count as reads too."""
        writes, ops = self.writes[ref], [(s.t0, s.t1, s.value.__eq__, None, s.value, s.line) for s in self.reads[ref]]
        known = {ZERO, *(s.value for s in self.reads[ref]), *(w["old"] for w in writes), *(e[1] for e in self.logs.get(ref, {}).get("entries", ()))}
        for w in writes:
            def moves(state, w=w):
                unshown = w["how"] in ("push", "post") or w["how"] == "lease" and not strict  # see docs/users.md, "Among many refs"
                return state in (w["old"], w["new"], w.get("parent") if w["result"] == "unknown" else None) or w["old"] == ZERO and unshown and "/heads/" in ref and self.descends(w["new"], state)
            if w["result"] == "ok" or w["result"] == "unknown" and w["new"] in known:
                ops.append((w["t0"], w["t1"] if w["result"] == "ok" else math.inf, None, moves, w["new"], w))
            elif w["result"] in ("stale", "exists") and w["how"] != "restore":
                ops.append((w["t0"], w["t1"], (w["old"] if w["result"] == "stale" else ZERO).__ne__, None, None, w))
            if "/ttl/" in ref and w["result"] in ("ok", "unknown"):
                ops.append((w["t0"] + self.settings["ttl"] - 0.01, math.inf, None, w["new"].__eq__, ZERO, w))
        if expected:
            ops += [(r["t0"], r["t1"], r["refs"].get(ref, ZERO).__eq__, None, None, r) for r in self.further[expected, ref]]
        return len(ops), linearize(ops)


def linearize(ops):
    """Lowe's just-in-time search. An op is (start, end, test of a read, test of a write, value, line); an end may be infinite.

    A world is a state, and those pending ops that have already taken effect. Returns (line, states) for each op that no world allows."""
    events = sorted([(op[0], 0, i) for i, op in enumerate(ops)] + [(op[1], 1, i) for i, op in enumerate(ops) if op[1] < math.inf])
    worlds, reads, writes, misfits = {(ZERO, frozenset())}, set(), set(), []
    for _, ends, i in events:
        if not ends:
            (reads if ops[i][2] else writes).add(i)
            worlds = {(state, done | {i} if ops[i][2] and ops[i][2](state) else done) for state, done in worlds}
            continue
        after, stack, tried = set(), list(worlds), set(worlds)
        while stack:
            state, done = stack.pop()
            if i in done:
                after.add((state, done - {i}))
                continue
            for w in writes - done:
                if ops[w][3](state) and not (ops[w][1] == math.inf and ops[w][4] == state):
                    world = ops[w][4], done | {w} | {r for r in reads if ops[r][2](ops[w][4])}
                    stack += [world] * (world not in tried)
                    tried.add(world)
        if not after:  # Carry on, both as if the op had not been and as if it were right.
            if not misfits or misfits[-1][0]["t1"] < ops[i][0]:  # One that overlaps the last may be only its echo.
                misfits.append((ops[i][5], sorted({state for state, _ in worlds})))
            after = worlds | {(ops[i][4] or state, done) for state, done in tried}
        reads.discard(i)
        spent = {w for w in frozenset.intersection(*(done for _, done in after)) if ops[w][1] == math.inf}
        writes -= spent | {i}
        worlds = {(state, done - spent) for state, done in after}
        lost = {world: frozenset(w for w in world[1] if ops[w][1] == math.inf) for world in worlds}
        if any(lost.values()):  # A world that has used up fewer of the unknown writes can do all that another can.
            worlds = {a for a in worlds if not any(a[0] == b[0] and lost[b] < lost[a] and a[1] - lost[a] == b[1] - lost[b] for b in worlds)}
    return misfits


def backward(states, sights):
    """Yields each sight, with the earlier sight that it contradicts, True if its value never was, or None."""
    places, floor, floors = collections.defaultdict(list), (0, True), {}
    for place, value in enumerate(states):
        places[value].append(place)
    for _, ends, i in sorted([(s.t0, 0, i) for i, s in enumerate(sights)] + [(s.t1, 1, i) for i, s in enumerate(sights)]):
        if not ends:
            floors[i] = floor
            continue
        place = next((p for p in places[sights[i].value] if p >= floors[i][0]), None)
        yield sights[i], None if place is not None else floors[i][1] if places[sights[i].value] else True
        floor = (place, sights[i]) if place is not None and place > floor[0] else floor


def misfits(h, refs, **model):
    for ref in refs:
        count, found = h.register(ref, **model)
        found = [] if model and h.register(ref)[1] else found  # What fails in any model is the plain rule's to report.
        yield from [None] * (count - len(found)) + [show(line, f"{ref} was at {states}, and read as {line['refs'].get(ref)}:" if "refs" in line
                                                         else f"{ref} was at {states}:") for line, states in found]


@rule
def linearizable(h):
    """Each ref is a compare-and-swap register. A write with no answer may take effect at any later time, or never."""
    return misfits(h, h.refs)


@rule
def create_only(h):
    """A lease that says "only if it does not exist" never moves a ref that does."""
    leases = [w["ref"] for w in h.of["write"] if w["how"] == "lease" and w["old"] == ZERO]
    found = [item for item in misfits(h, sorted(set(leases)), strict=True) if item]
    return found + [None] * (len(leases) - len(found))


def overlaps(spans, t0, t1):
    return any(start < t1 and t0 < end for start, end in spans)


def as_reads(h, name, sights):
    """Judges each (line, ref) as one more read of that ref."""
    for line, ref in sights:
        h.further[name, ref].append(line)
    return [item for item in misfits(h, sorted({ref for _, ref in sights}), expected=name) if item]


def omissions(h, name, due):
    """A listing that lacks a ref which was due in it counts as a read of that ref's absence."""
    owed = [(read, ref) for read in h.of["read"] for ref in due(read)]
    found = as_reads(h, name, [(read, ref) for read, ref in owed if ref not in read["refs"]])
    return found + [None] * (len(owed) - len(found))


def entitled(h, why):
    """Such a write may lose a race, or meet a fault, but is not otherwise refused."""
    return [show(w) if w["result"] == "refused" and not FAILED.search(w["msg"]) and not re.search("Error\\(|cannot create", w["msg"]) or
            "unauthorized" in w["msg"].lower() else None for w in h.of["write"] if w.get("entitled") == why]


@rule
def owned(h):
    """Under any fault, and to any credential, a plain listing has each unlisted ref that its user name owns. A newcomer's has no other."""
    strays = [(r, [ref for ref in r["refs"] if ref.startswith(UNLISTED) and ref not in r["only"]]) for r in h.of["read"] if "only" in r]
    return omissions(h, "owned", lambda read: read.get("owned", ())) + [show(read, f"{refs} in") for read, refs in strays if refs]


@rule
def hinted(h):
    """A plain listing has what its user name lately fetched by name, unless more than one zone has failed since.

    A hint counts once a listing has shown it, or if its fetch was too quick to have given up on it."""
    losses = h.plays("blackout", "power-cut", "amnesia", "sleeper") + [(l["t0"], l["t1"]) for l in h.of["two zones"]]
    shown = set()

    def due(read):
        for ref, (began, ended) in read.get("fetched", {}).items():
            if not overlaps(losses, began, read["t1"]) and (ended - began < HINT_WAIT or (read["user"], ref) in shown):
                yield ref
            shown.update([(read["user"], ref)] * (ref in read["refs"]))
    return omissions(h, "hinted", due)


@rule
def globbed(h):
    """A fetch of a glob is shown every ref that matches, even if a ref is named as the glob's prefix is."""
    return omissions(h, "globbed", lambda read: read.get("globbed", ()))


@rule
def pruned(h):
    """A push deletes an unlisted ref only for an owner, or through a URL that lists it. None deletes a canary.

    A prune of a URL's refs or of a whole prefix that succeeds has left none, and every push is shown each ref or else its prefix's canary."""
    def due(read):
        warned = [ref[:ref.index(CANARY)] for ref in read["refs"] if CANARY in ref] if read.get("watched") else []
        prefix = lambda ref: next(p for p in (*UNLISTED, "refs/heads/", "refs/tags/") if ref.startswith(p))
        return {*read.get("pruned", ()), *(ref for ref in read.get("watched", ()) if prefix(ref) not in warned)}
    canaries = [show(w) for w in h.of["write"] if CANARY in w["ref"] and w["result"] == "ok"]
    return [*omissions(h, "pruned", due), *canaries, *banned(h, "pruned"), *entitled(h, "pruned")]


@rule
def exact(h):
    """The URL for one branch shows and changes no other but trunk, and lets anyone change that one. `linearizable` judges its tips and absences."""
    yield from (show(r, f"{sorted(r['refs'])} in") if set(r["refs"]) - set(r["exact"]) else None for r in h.of["read"] if r.get("exact"))
    yield from [*banned(h, "exact"), *entitled(h, "exact")]


@rule
def reported(h):
    """An update that the API reports is in the ref's log."""
    for w in h.of["write"]:
        if w.get("named") and w["named"] != w["named_old"] and w["ref"] in h.logs:
            yield None if [w["named_old"], w["named"]] in [e[:2] for e in h.logs[w["ref"]]["entries"]] else show(w)


@rule
def forward(h):
    """No read shows a ref, trunk included, as it was before an earlier read or acknowledgement."""
    for ref in [r for r in h.refs if r in h.logs] + [MAIN] * bool(h.trunk):
        first = {}  # A repeat of a change names where it first landed, which is no sight of trunk's tip.
        for land in sorted(h.of["land"], key=lambda l: l["t0"]):
            first.setdefault(land["new"], land)
        acks = [s for s in h.acks(ref) if ref != MAIN or first[s.line["new"]] is s.line]
        for sight, earlier in backward(h.states(ref), h.reads[ref] + acks):
            yield earlier and show(sight.line, f"{ref} at {sight.value},", "which it never was:" if earlier is True else f"after #{earlier.line['n']} had {earlier.value}:")


@rule
def invisible(h):
    """No listing or fetch has a commit of a push that was refused, forbidden or cut off in mid-pack."""
    never = set(h.parents) - h.reach(r["new"] for r in h.possible(h.of["write"] + h.of["land"]))
    for line in h.of["read"] + [f for f in h.of["fetch"] if f["ok"]]:
        leaked = never & {*line.get("refs", {}).values(), *line.get("extra", ()), line.get("wants")}
        yield show(line, f"{sorted(leaked)} in") if leaked else None


@rule
def closed(h):
    """Git finds nothing missing from a fetch or wrong in it, a pruned mirror equals its listing, and a depth is exact."""
    for f in h.of["fetch"]:
        level, expected = {f.get("tip")}, set()
        for _ in range(f.get("depth", 0)):
            expected, level = expected | level, {p for oid in level for p in h.parents.get(oid, [None])}
        inexact = f.get("depth") and not (expected - {None} <= set(f["has"]) and (None in expected or expected == set(f["has"])))
        broken = f.get("fsck") or f.get("differs") or inexact or NOT_CLOSED.search(f["msg"]) and not re.search("promisor|RPC failed|early EOF", f["msg"])
        if broken or f["ok"]:
            yield show(f) if broken else None


@rule
def listed(h):
    """What a ref reaches, or reached within the grace period, is never said to be unknown or lost."""
    for f in h.of["fetch"]:
        if f["t1"] - f["since"] < h.settings["grace"]:
            yield show(f) if NOT_FOUND.search(f["msg"]) else None


@rule
def proof(h):
    """A commit that a ref reaches is never called unknown, however new or old. One that no one sent is "not our ref", or else the fetch meets a fault."""
    for f in h.of["fetch"]:
        if "exists" in f:
            wrong = NOT_FOUND.search(f["msg"]) if f["exists"] else f["ok"] or NOT_FOUND.search(f["msg"]) and "not our ref" not in f["msg"]
            yield show(f) if wrong else None


@rule
def restored(h):
    """A backup that is taken while nodes fail restores whole, with each ref as it was at some moment of the backup, and stays so through a crash."""
    yield from (None if line["ok"] else show(line) for line in h.of["backup"])
    yield from (show(copy) for copy in h.of["copy"] if copy["fsck"])
    copies = [copy for copy in h.of["copy"] if not copy["fsck"]]
    sights = [(copy, ref) for copy in copies for ref in {*copy["refs"], *(r for r in h.writes if r.startswith(tuple(copy["covers"])))} - {MAIN}]
    yield from as_reads(h, "restored", sights) or [None] * len(sights)
    for copy in copies if h.trunk else ():
        sight = Seen(copy["t0"], copy["t1"], copy["refs"].get(MAIN, ZERO), copy)
        yield next((show(copy, f"trunk at {s.value} in") for s, wrong in backward(h.states(MAIN), h.reads[MAIN] + [sight]) if wrong and s is sight), None)


@rule
def saved(h):
    """After a last crash of every node, a mirror can be cloned, and passes Git's strict check and the server's own."""
    for final in h.of["final"]:
        yield from [None] * len(final["refs"]) if final["refs"] and not final["fsck"] and final["server"].get("ok") else [show(final)]


@rule
def landed(h):
    """Trunk has the edits of each acknowledged change once, of no refused one, of any other all or none, and nothing else."""
    changes, places, order = collections.defaultdict(list), collections.defaultdict(list), {c[0]: i for i, c in enumerate(h.trunk)}
    for land in h.of["land"] if h.trunk else ():
        changes[land["new"]].append(land)
    flags = collections.defaultdict(list)
    for place, (_, edits) in enumerate(h.trunk):
        for edit in edits:
            flags[edit[0]].append((place, edit[2])) if edit[0].startswith("flags/") else places[tuple(edit)].append(place)
    merged = h.reach(land["new"] for land in h.possible(h.of["land"]) if land["how"] == "merge")  # These may be named as they are.
    for tries in changes.values():
        found = [places.pop(tuple(edit), []) for edit in tries[0]["edits"] if not edit[0].startswith("flags/")]
        counts, last, acked = {len(f) for f in found}, max(sum(found, [-1])), [t for t in tries if t["result"] == "ok"]
        for edit in tries[0]["edits"] if counts == {1} else ():  # A flag's edit recurs, so what counts is its value once the change is in.
            if edit[0].startswith("flags/") and (value := [b for p, b in flags[edit[0]] if p <= last][-1:]) != [edit[2]]:
                yield show((acked or tries)[0], f"left {edit[0]} at {value}, and not {edit[2]}:")
        if counts not in ([{1}] if acked else [{0}, {1}] if h.possible(tries) else [{0}]):
            yield show((acked or tries)[0], f"its edits are at places {found} of trunk:")
        for t in tries:
            misnamed = t["result"] == "ok" and order.get(t["named"], -1) < last and not (t["named"] == t["new"] and t["new"] in merged)
            needless = "conflict" in t["msg"] and (not t["risky"] or any(a["t1"] < t["t0"] for a in acked))
            yield show(t, "names a commit that lacks it:" if misnamed else "is no conflict:") if misnamed or needless else None
    for edit, found in places.items():
        yield f"no change made the edit {edit}, in {h.trunk[found[0]][0]} of trunk"


@rule
def logged(h):
    """A ref's log is an unbroken chain, of just the updates that were made, under their credentials; and is whole at every read."""
    tips = (h.of["final"] and h.of["final"][0]["refs"]) or None
    for ref, log in h.logs.items():
        entries, states = log["entries"], [ZERO] + [e[1] for e in log["entries"]]
        yield f"{ref}: its log ends at {states[-1]}, and it is at {tips.get(ref)}" if tips and states[-1] != tips.get(ref, ZERO) else None
        spare = collections.defaultdict(list)
        for r in h.possible(h.of["land"] if ref == MAIN else h.writes[ref]):
            spare[r["who"].rstrip(":") if ref != MAIN else r["who"].split(":")[0], r["new"] if ref != MAIN else None].append(r["old"] if ref != MAIN else ZERO)
        for before, (old, new, who) in zip(states, entries):
            olds = spare[who.rstrip(":"), new] if ref != MAIN else spare[who.split(":")[0], None]
            sent = next((o for o in (old, ZERO) if o in olds), None)
            olds.remove(sent) if sent else None
            yield (f"{ref}: the log goes from {before} to an update of {old}" if old != before else
                   f"{ref}: no request accounts for {old} to {new} by {who}" if not sent and not ("/ttl/" in ref and new == ZERO) else None)
        author, first = {e[1]: e[2].split(":")[0] for e in entries}, collections.Counter(l["new"] for l in h.of["land"] if ref == MAIN)
        for ack in h.acks(ref):
            wrong = ref == MAIN and first[ack.line["new"]] == 1 and author.get(ack.value) != ack.line["who"].split(":")[0]
            yield show(ack.line, "not in the log as its own:") if wrong or ref != MAIN and ack.value not in states else None
        reads = [Seen(l["t0"], l["t1"], l["entries"][-1][1] if l["entries"] else ZERO, l) for l in h.of["log"] if l["ref"] == ref and l is not log]
        for sight, earlier in backward(states, reads + [s for s in h.acks(ref) + h.reads[ref] if ref != MAIN or s.line["op"] == "read"]):
            if (line := sight.line)["op"] == "log":
                whole = any(entries[max(0, end - line["limit"]):end] == line["entries"] for end, state in enumerate(states) if state == sight.value)
                yield show(line, f"a log that ends at {sight.value} is {'behind' if earlier else 'not whole'}:") if earlier or not whole else None


def in_order(h, ref, events, hearer, whole=True):
    """Judges what someone heard of a ref against its log. One event of trunk stands for a whole batch of changes."""
    states, place = h.states(ref), 0
    for event in events:
        ahead = states[place + 1:] if ref == MAIN else states[place + 1:place + 2]
        if event["old"] != states[place] or event["new"] not in ahead:
            yield show(event, f"the update from {states[place]} to {ahead[:1]} was due:")
            return
        place += 1 + ahead.index(event["new"])
        yield None
    if whole and place < len(states) - 1:
        yield f"{hearer} never heard of the last {len(states) - 1 - place} updates of {ref}"


@rule
def events(h):
    """A watcher that resumes through any node gets each update of each ref once and in order, and no 410 within three minutes."""
    streams, gone = collections.defaultdict(list), {g["watcher"] for g in h.of["gone"]}
    yield from (show(g) for g in h.of["gone"] if g["t1"] - g["t0"] < 170)
    for event in h.of["event"]:
        streams[event["watcher"], event["ref"]].append(event)
    for watcher in {watcher for watcher, _ in streams}:
        for ref in h.logs:
            yield from in_order(h, ref, streams[watcher, ref], watcher, whole=watcher not in gone)


def firsts(deliveries):
    """The first of each delivery and its repeats."""
    return sorted({d["id"]: d for d in reversed(deliveries)}.values(), key=lambda d: d["n"])


@rule
def delivered(h):
    """A webhook takes each update under its prefixes, and nothing else. They first arrive, and are first taken, in their ref's order. It is told of no gap."""
    streams = collections.defaultdict(list)
    for d in h.of["delivery"]:
        repo, prefixes = HOOKS[d["hook"]]
        stray = d["event"] == "push" and not (d["ref"].startswith(prefixes) and d["ref"] in h.logs)
        yield from [show(d)] if stray or d["event"] == "gap" or d["repo"] != repo else ()
        streams[d["hook"], d.get("ref")].append(d)
    for hook, (repo, prefixes) in HOOKS.items():
        for ref in (ref for ref in h.logs if repo == "r" and ref.startswith(prefixes)):
            yield from filter(None, in_order(h, ref, firsts(streams[hook, ref]), hook, whole=False))
            yield from in_order(h, ref, firsts([d for d in streams[hook, ref] if d["taken"]]), hook)


@rule
def truthful(h):
    """A delivery is signed, and says what its repeats say. A push's names its tip's commit, says whether it was forced, and names the pusher that the log does."""
    pushers, said = collections.defaultdict(list), {}
    merged = h.reach(land["new"] for land in h.of["land"] if land["how"] == "merge")  # `descends` does not know the queue's merges.
    for ref, log in h.logs.items():
        for old, new, who in log["entries"]:
            credential, _, user = who.partition(":")
            pushers[ref, old if ref != MAIN else None, new].append([credential, user or credential])
    for d in h.of["delivery"]:
        gist = [d.get(key) for key in ("event", "ref", "old", "new", "by", "forced", "action", "change")]
        faults = {"unsigned": not d["signed"], "unlike its first copy": said.setdefault((d["hook"], d["id"]), gist) != gist}
        if d["event"] == "push" and d["repo"] == "r":
            moved = d["ref"].startswith("refs/heads/") and ZERO not in (d["old"], d["new"])
            faults |= {"another pusher": d["by"] not in pushers[d["ref"], d["old"] if d["ref"] != MAIN else None, d["new"]],
                       "another commit": moved and d["head"] != d["new"] and not d.get("truncated"),
                       "called forced": moved and d["forced"] and h.descends(d["new"], d["old"]),
                       "not called forced": moved and not (d["forced"] or h.descends(d["new"], d["old"]) or d["old"] in merged)}
        yield next((show(d, fault + ":") for fault, found in faults.items() if found), None)


@rule
def checked(h):
    """Each tip of a branch that requires a check is a commit that CI had already passed, as that very commit. No fetch sees the branch go back."""
    passed = {}
    for verdict in sorted(h.possible(h.of["verdict"]), key=lambda v: -v["t0"]):
        passed |= {verdict["commit"]: verdict["t0"]} if (verdict["by"], verdict["state"]) == ("ci", "success") else {}
    for tip in h.of["checked tip"] + [d for d in h.of["delivery"] if (d["repo"], d["event"]) == ("q", "push")]:
        yield show(tip, "had not passed:") if passed.get(tip["new"], math.inf) > tip["t1"] else None
    for trunk in h.of["checked trunk"]:
        for sight, earlier in backward([c[0] for c in trunk["history"]], [Seen(t["t0"], t["t1"], t["new"], t) for t in h.of["checked tip"]]):
            yield earlier and show(sight.line, "went back, or was lost:")


def by(key, lines):
    grouped = collections.defaultdict(list)
    for line in lines:
        grouped[line[key]].append(line)
    return grouped


@rule
def queued(h):
    """An acknowledged change lands once and whole, or is dropped for a reason that is true. A refused, withdrawn or dropped one never lands."""
    fates, withdrawals, landings = by("commit", h.of["fate"]), by("commit", h.of["withdrawal"]), collections.defaultdict(list)
    failed = {v["commit"] for v in h.possible(h.of["verdict"]) if v["state"] == "failure"}
    for commit, subject, *paths in (c for trunk in h.of["checked trunk"] for c in trunk["history"][1:]):
        landings[subject].append((commit, paths))
    for commit, offers in by("commit", h.of["offer"]).items():
        found, possible = landings.pop(offers[0]["subject"], []), h.possible(offers)
        acked = min([o["t1"] for o in offers if o["result"] == "ok"] + [math.inf])
        last_offer = max([o["t1"] if o["result"] == "ok" else math.inf for o in possible] + [0])  # One with no answer may arrive at any time.
        if found and (not possible or [paths for _, paths in found] != [offers[0]["paths"]]):
            yield show(offers[0], f"landed as {found}:")
        for w in withdrawals[commit]:
            yield show(w, f"landed as {found}:") if found and w["result"] == "ok" and last_offer < w["t0"] else None
        for fate in fates[commit]:
            cause = h.possible(withdrawals[commit]) if fate["reason"] == "withdrawn" else "failed" in (fate["reason"] or "") and fate["candidate"] in failed
            true = {"unheard of": fate["t0"] < acked and not (fate["final"] and found), "waiting": possible and not fate["final"],
                    "landed": [fate["landed_as"]] == [c for c, _ in found],
                    "dropped": possible and cause and not (found and (fate["final"] or last_offer < fate["t0"]))}
            yield None if true[fate["state"]] else show(fate, f"trunk has it as {found}, and its offers were {[o['result'] for o in offers]}:")
    yield from (f"no one offered {found}" for found in landings.values())


@rule
def announced(h):
    """A webhook is told that a change was queued before it is told how that ended, and is told each of the checked branch's moves in order."""
    taken = firsts([d for d in h.of["delivery"] if d["hook"] == "queue" and d["taken"]])
    told = by("commit", [d["change"] | {"action": d["action"]} for d in taken if d["event"] == "queue"])
    for fate in (f for f in h.of["fate"] if f["final"] and f["state"] != "waiting"):
        actions = [change["action"] for change in told[fate["commit"]]]
        due = ["queued", "dropped"] * (len(actions) // 2 - 1) + ["queued", fate["state"]] if fate["state"] != "unheard of" else []
        yield show(fate, f"told as {actions}:") if actions != due else None
    for history in (trunk["history"] for trunk in h.of["checked trunk"] if trunk["history"]):
        moves = [d for d in taken if d["event"] == "push"]
        for was, move in zip([history[0][0]] + [d["new"] for d in moves], moves + [{"old": history[-1][0]}]):
            yield f"the checked branch was told to be at {was}, and next to have been at {move['old']}" if was != move["old"] else None


@rule
def cloneless(h):
    """A commit by the API is the one that Git would make, and moves its ref only from its parent. A file is read back as it was committed.

    `linearizable` judges these commits, and the refs that GitHub's API shows, with all the others."""
    for made in h.of["made"]:
        true = h.descends(made["new"], made["commit"]) if made["old"] == made["new"] else made["new"] == made["commit"] and made["old"] in (made["parent"], ZERO)
        yield None if true and made["commit"] == made["expected"] else show(made)
    yield from (show(line) if line["got"] != line["expected"] else None for line in h.of["content"])


@rule
def short_id(h):
    """A short id leads to the commit that a ref reaches, however new or old, and one that no commit has leads to none."""
    return (show(line) if line["got"] != line["expected"] else None for line in h.of["short id"])


@rule
def obeyed(h):
    """Once an administrator's change is acknowledged, every node answers as that change requires, or fails."""
    return (show(line) if line["got"] != line["expected"] else None for line in h.of["effect"] if line["got"] != "failed")


@rule
def headed(h):
    """Once a repository's first push is acknowledged, a clone through any node checks that out, unless the pusher was warned."""
    return (show(line) if line["got"] != line["expected"] else None for line in h.of["head"] if not line["warned"])


@rule
def optioned(h):
    """A delivery has the push options of the request that made its update, and no others. A landing has none that no change came with."""
    landing = {option for land in h.possible(h.of["land"]) for option in land.get("options", ())}
    for d in (d for d in h.of["delivery"] if (d["repo"], d["event"]) == ("r", "push")):
        sent = [w.get("options", []) for w in h.possible(h.writes[d["ref"]]) if w["new"] == d["new"] and w["old"] in (d["old"], ZERO)]
        expired = "/ttl/" in d["ref"] and d["new"] == ZERO
        true = set(d["push_options"]) <= landing if d["ref"] == MAIN else d["push_options"] in sent + [[]] * expired
        yield None if true else show(d, f"{sent} were sent:")


@rule
def lfs(h):
    """A file that was acknowledged or seen downloads whole through any node, and from a later backup, until it is deleted, and then never.

    One that was cut off or had a wrong byte is not stored. None is called lost, and after the last crash no download fails."""
    uploads, erasures, downloads = by("file", h.of["upload"]), by("file", h.possible(h.of["erasure"])), by("file", h.of["download"])
    for file, tries in uploads.items():
        sent = h.possible(u for u in tries if u["manner"] not in ("half", "wrong"))
        sights = [u for u in tries if u["result"] in ("ok", "had")] + [d for d in downloads[file] if d["got"] == "whole"]
        last_sent = max([u["t1"] if u["result"] == "ok" else math.inf for u in sent] + [0])
        for sight in sights:
            erased = any(e["result"] == "ok" and last_sent < e["t0"] and e["t1"] < sight["t0"] for e in erasures[file])
            yield show(sight, "was deleted:") if erased else None if any(u["t0"] <= sight["t1"] for u in sent) else show(sight, "was never sent whole:")
        for d in (d for d in downloads[file] if d["got"] != "whole"):
            due = any(s["t1"] < d["t0"] for s in sights) and not any(e["t0"] < d["t1"] for e in erasures[file])
            wrong = {"other bytes": True, "absent": due, "failed": d.get("final") or "no copy of this file" in d["msg"]}
            yield show(d) if wrong[d["got"]] else None


@rule
def mirrored(h):
    """After a round of the mirror, each ref is as the old server has it, or is named as held. The last round holds only refs with work of ours.

    An acknowledged push here is never undone, whatever the old server does with that name."""
    ours = {write["ref"]: write for write in h.possible(h.of["ours"])}
    for line in h.of["round"]:
        yield from [show(line, "did not finish:")] * (line["final"] and not line["done"])
        for ref in {*line["refs"], *line["there"], *ours}:
            here, there, write = line["refs"].get(ref), line["there"].get(ref), ours.get(ref)
            if write and (here == write["new"] or write["result"] == "ok" and write["t1"] < line["t0"]):
                yield None if here == write["new"] else show(line, f"{ref} is at {here}, though #{write['n']} moved it here:")
            elif line["done"] and (line["final"] or ref not in line["held"]):
                yield None if here == there else show(line, f"{ref} is at {here}, and there at {there}:")


@rule
def clash(h):
    """`x` and `x/leaf` never exist together. A ref existed between any two sights of a value that only one request carried."""
    def spans(ref):
        once, sights = collections.Counter(w["new"] for w in h.possible(h.writes[ref])), collections.defaultdict(list)
        for sight in h.reads[ref] + h.acks(ref):
            sights[sight.value] += [sight] * (sight.value != ZERO and once[sight.value] == 1)
        return [(min(s.t1 for s in same), max(s.t0 for s in same), value) for value, same in sights.items() if same]
    for ref in [r for r in h.refs if r + "/leaf" in h.writes]:
        leaves = spans(ref + "/leaf")
        for start, end, value in spans(ref):
            yield next((f"{ref} at {value} and its leaf at {leaf} both existed at {max(start, a)}" for a, b, leaf in leaves if max(start, a) < min(end, b)), None)


def banned(h, why):
    for line in h.of["write"] + h.of["read"] + h.of["log"] + h.of["error"] + h.of["catalog"]:
        if line.get("banned") == why:
            yield show(line) if line["op"] in ("read", "log") or line.get("result") == "ok" else None


@rule
def revoked(h):
    """Once its revocation is acknowledged, a token changes no ref and nothing in the catalog, and reads no ref, through any node."""
    return banned(h, "revoked")


@rule
def minted(h):
    """A minted token does and mints no more than its grant, and nothing once it has expired, or it or an ancestor is revoked. Its sibling lives on."""
    return [*banned(h, "minted"), *entitled(h, "minted")]


@rule
def forbidden(h):
    """Nothing succeeds that a token's grant, a ref's rule or a reserved name forbids, and no token is in a node's log."""
    yield from banned(h, "forbidden")
    yield from (show(output) for output in h.of["output"] if output["tokens"])


@rule
def restore(h):
    """Within the grace period, a restore puts a ref back where it was, unless the cluster says that it is unavailable."""
    for w in h.of["write"]:
        if w["how"] == "restore" and w["t1"] - w["since"] < h.settings["grace"] and 0 < w["status"] < 500:
            yield show(w) if w["named"] != w["new"] else None


@rule
def dropped(h):
    """A commit that no ref reaches stops being given out. The promise is two grace periods; this allows nine."""
    return (show(line) if line["given"] else None for line in h.of["dropped"])


def transfers(h):
    """Those of Git LFS. One from a restored copy is left out, since it has the times of its backup."""
    return h.of["upload"] + [d for d in h.of["download"] if not d.get("copy")]


def during(h, fault, *ops):
    return [line for op in ops for line in h.of[op] if fault["t0"] < line["t0"] and line["t1"] < fault["t1"]]


@rule
def minority(h):
    """A minority that is cut off both ways acknowledges no write."""
    for fault in h.of["fault"]:
        for w in during(h, fault, "write", "land") if fault["kind"] == "isolate" else ():
            if w["node"] in fault["nodes"]:
                yield show(w) if w["result"] == "ok" else None


@rule
def progress(h):
    """While a minority is away, the other nodes take a push, land a change and serve a fetch, within 45 s."""
    for fault in h.of["fault"]:
        done = {l["op"] for l in during(h, fault, "write", "land", "fetch") if l["node"] not in fault["nodes"] and (l.get("ok") or l.get("result") == "ok")}
        yield show(fault, f"only {sorted(done)} during") if len(done) < 3 else None


@rule
def recovery(h):
    """After each fault the cluster is healthy within two minutes, with no operator; a stopped or removed node exits."""
    return (None if line["ok"] else show(line) for line in h.of["healed"])


@rule
def gentle(h):
    """No request to a ready node fails in calm, a rolling restart, a join or a removal, from 2 s after the last fault has healed."""
    for span in h.of["planned"]:
        settled = max([0] + [l["t1"] + 2 for l in h.of["healed"] if l["t1"] <= span["t0"] and l["after"] in h.settings["faults"]])
        for line in during(h, span | {"t0": max(span["t0"], settled)}, "write", "land", "fetch", "error"):
            if line["node"] not in span["nodes"] and line["msg"] != "KILLED" and not line.get("banned"):
                yield show(line) if line.get("result") == "unknown" or re.search("try again|server failed|RPC failed|unable to access", line["msg"]) else None


@rule
def ordinary(h):
    """Requests succeed at a node that says, before and after them, that it is ready and that every group has the same leader.

    Only the few seconds after a node or a link fails or returns are left out."""
    settle, looks = h.settings["settle"], collections.defaultdict(list)
    jolts = [l[t] for l in h.of["cut"] + h.of["frozen"] + h.of["process"] for t in ("t0", "t1")] + [l["t0"] for l in h.of["step"] if l["what"] == "start"]
    jolts = [(t - 0.1, t + settle) for t in jolts]
    for look in h.of["status"]:
        looks[look["node"]].append(look)
    for line in h.of["errand"] + h.of["write"] + h.of["land"] + h.of["fetch"] + h.of["error"] + transfers(h):
        seen = looks[line["node"]]
        first, last = bisect.bisect(seen, line["t0"], key=lambda l: l["t1"]) - 1, bisect.bisect(seen, line["t1"], key=lambda l: l["t0"])
        if first < 0 or last == len(seen) or line.get("banned") or line["msg"] == "KILLED" or overlaps(jolts, line["t0"], line["t1"]):
            continue
        leaders = seen[first]["leaders"]
        if leaders and all(leaders.values()) and all(l["ready"] and l["leaders"] == leaders for l in seen[first:last + 1]):
            failed = not line["ok"] if line["op"] == "errand" else line.get("result") == "unknown" or line.get("status", 0) >= 500 or FAILED.search(line["msg"] or "")
            yield show(line) if failed or line.get("got") == "failed" else None


@rule
def waits(h):
    """After a power cut that takes a zone, no write is acknowledged, `status` advises `coppice resume` alone, and that works at once.

    No group waits for it while a majority runs on. In the other faults that stop a majority, `recovery` shows that the wait ends by itself."""
    for wait in h.of["wait"]:
        looks = [l for l in during(h, wait, "status") if l["node"] not in wait["nodes"]]
        told = any(l["advised"] == ["resume"] and l["waiting"] == list(l["leaders"]) for l in looks)
        yield None if told else show(wait, "no status gave just that command for every group:")
        yield from (show(w, "with no command:") if w["result"] == "ok" else None for w in during(h, wait, "write", "land"))
    yield from (None if line["ok"] else show(line) for line in h.of["command"] if line["what"][0] == "resume")
    stopped = h.plays("blackout", "power-cut", "amnesia") + [(0, h.settings["t0"])]
    yield from (show(l) if l["waiting"] else None for l in h.of["status"] if not overlaps(stopped, l["t0"], l["t1"]))


@rule
def answered(h):
    """A node that is not frozen answers every request within a minute, even if it is cut off."""
    for line in h.of["write"] + h.of["land"] + h.of["fetch"] + h.of["error"] + transfers(h):
        hung = line.get("msg") == "TIMEOUT" and not any(
            line["node"] in f["nodes"] and min(f["t1"], line["t1"]) - max(f["t0"], line["t0"]) > 5 for f in h.of["frozen"])
        yield show(line) if hung else None


@rule
def alive(h):
    """No node exits or panics by itself."""
    yield from (show(line) if line["exit"] is not None else None for line in h.of["process"])
    yield from (show(line) if line["panics"] else None for line in h.of["output"])


def stalls_near(lines, witness):
    """The checker's own stalls during a witness's request, or in the 2 s before it. They explain, and never excuse."""
    line = next((l for l in lines if f'#{l["n"]} {{' in witness), None)
    return [s for s in lines if line and s["op"] == "stall" and s["t0"] < line["t1"] and line["t0"] - 2 < s["t1"]]


def judge(lines):
    """For each rule, how many things it judged, and its witnesses."""
    history = History(lines)
    verdicts = {name: list(function(history)) for name, function in RULES.items()}
    return {name: (len(items), [item for item in items if item]) for name, items in verdicts.items()}
