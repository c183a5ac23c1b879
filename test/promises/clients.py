"""The clients. They judge nothing: each writes to the record what it sent and what came back."""
import base64, collections, contextlib, functools, hashlib, http.client, itertools, json, os, random, re, signal
import struct, subprocess, tempfile, threading, time, traceback, zlib
from random import choice, random as chance
from cluster import GRACE, SETTLE, quiet, wait_for
from rules import MAIN, UNLISTED

ZERO, H, TTL, TIMEOUT = "0" * 40, "refs/heads/", 4, 60
HOT, TEAM = [f"{H}hot/{i}" for i in range(3)], [f"{H}{'team' if i < 20 else 'stale'}/{i}" for i in range(24)]
CLASHING, TAGS = [f"{H}dir/{i}{leaf}" for i in range(2) for leaf in ("", "/leaf")], [f"refs/tags/t{i}" for i in ("", 1, 2, 3)]
EMPTY_TREE, PROMISOR = "4b825dc642cb6eb9a060e54bf8d69288fbee4904", ["-c", "remote.origin.url=URL", "-c", "remote.origin.promisor=true"]
PROTOCOLS = [["-c", "protocol.version=0"], ["-c", "fetch.uriProtocols=http"], []]
PLAIN, WHOLE, NOT_READ = "r.git", ["r.git/~", "~/r.git"], "f" * 40  # the last is how a push is shown a ref whose shard is down
LOOSE = "-c", "fetch.unpackLimit=1000000", "-c", "transfer.fsckObjects=false"  # a fetch then leaves objects that a Store can read
KINDS = {"commit": 1, "tree": 2, "blob": 3, "tag": 4}
Caller = collections.namedtuple("Caller", "name user token banned", defaults=[None])  # banned: the rule that forbids it to succeed


class Store:
    """One Git repository of loose objects, in which every client makes its commits. Each commit is unique."""

    def __init__(self, path, record, format="sha1"):
        self.path, self.record, self.serial, self.format = path, record, itertools.count(), format

    def put(self, kind, body):
        raw = b"%s %d\0%s" % (kind.encode(), len(body), body)
        oid = hashlib.new(self.format, raw).hexdigest()
        with open(draft := f"{self.path}/draft{threading.get_ident()}", "wb") as file:
            file.write(zlib.compress(raw, 1))
        os.makedirs(f"{self.path}/objects/{oid[:2]}", exist_ok=True)
        os.rename(draft, f"{self.path}/objects/{oid[:2]}/{oid[2:]}")
        return oid

    def get(self, oid):
        with open(f"{self.path}/objects/{oid[:2]}/{oid[2:]}", "rb") as file:
            head, body = zlib.decompress(file.read()).split(b"\0", 1)
        return head.split()[0].decode(), body

    @functools.lru_cache(4096)
    def entries(self, tree):
        found = re.findall(rb"(?s)(\d+) ([^\0]+)\0(.{%d})" % (len(tree) // 2), self.get(tree)[1]) if tree != ZERO else []
        return {name.decode(): (mode, oid.hex()) for mode, name, oid in found}

    def edit(self, tree, path, blob, made):
        """Returns the tree with a file set, or removed if the blob is zero, and what the file was."""
        name, _, rest = path.partition("/")
        entries = dict(self.entries(tree))
        before = entries.pop(name, (0, ZERO))[1]
        if rest:
            blob, before = self.edit(before, rest, blob, made)
        if blob != ZERO:
            entries[name] = b"40000" if rest else b"100644", blob
        if not entries:
            return ZERO, before
        order = sorted(entries, key=lambda n: n + "/" * (entries[n][0] == b"40000"))
        made.append(self.put("tree", b"".join(b"%s %s\0%s" % (entries[n][0], n.encode(), bytes.fromhex(entries[n][1])) for n in order)))
        return made[-1], before

    def commit(self, parents, files):
        """Returns a commit, the objects that it adds, and its edits. A file of None is removed."""
        tree, made, edits = self.get(parents[0])[1].split()[1].decode() if parents else ZERO, [], []
        for path, data in files.items():
            made += [blob := self.put("blob", data)] if data is not None else []
            tree, before = self.edit(tree, path, ZERO if data is None else blob, made)
            edits.append([path, before, ZERO if data is None else blob])
        who = f"a <a@example.com> {int(time.time())} +0000"
        text = f"tree {tree}\n" + "".join(f"parent {p}\n" for p in parents) + f"author {who}\ncommitter {who}\n\n{next(self.serial)}\n"
        made.append(self.put("commit", text.encode()))
        self.record.add("commit", id=made[-1], parents=parents)
        return made[-1], list(dict.fromkeys(made)), edits

    def pack(self, oids):
        out = b"PACK" + struct.pack(">II", 2, len(oids))
        for kind, body in map(self.get, oids):
            head, size = [KINDS[kind] << 4 | len(body) & 15], len(body) >> 4
            while size:
                head, size = head[:-1] + [head[-1] | 128, size & 127], size >> 7
            out += bytes(head) + zlib.compress(body, 1)
        return out + hashlib.sha1(out).digest()


def outcome(message):
    """What the server's refusal of a ref means, by the table in docs/users.md."""
    meanings = {"outcome unknown": "unknown", "fetch first|stale info|not where you expected": "stale", "the ref already exists": "exists"}
    return next((meaning for words, meaning in meanings.items() if re.search(words, message)), "refused")


class Clients:
    def __init__(self, cluster, folder, record):
        self.cluster, self.folder, self.record, self.store = cluster, folder, record, Store(f"{folder}/store", record)
        self.seen, self.since, self.trunk, self.failed, self.tokens = {}, {}, [], [], [cluster.admin]  # what the clients know
        self.stop, self.stop_watching, self.threads, self.children = threading.Event(), threading.Event(), [], set()
        settings = {"gc.auto": 0, "maintenance.auto": "false", "core.fsync": "none", "core.abbrev": 40, "transfer.fsckObjects": "true"}
        self.env = {"PATH": os.environ["PATH"], "GIT_TERMINAL_PROMPT": "0", "GIT_CONFIG_NOSYSTEM": "1", "GIT_TRACE_BARE": "1", "LC_ALL": "C",
                    "GIT_CONFIG_PARAMETERS": " ".join(f"'{k}={v}'" for k, v in settings.items()), "GIT_TEMPLATE_DIR": ""}
        cluster.probe, self.last = self.probe, threading.local()  # `last.words` is what this thread's last Git command said

    def spawn(self, work, *args, rest=None):
        """Runs work once, or with `rest`, over and over with pauses of up to that many seconds."""
        def run():
            while True:
                try:
                    work(*args)
                except Exception:
                    self.record.add("fumble", msg=traceback.format_exc())
                if rest is None or self.stop.wait(chance() * rest):
                    return
        (thread := threading.Thread(target=run, daemon=True)).start()
        self.threads.append(thread)  # Only now may it be joined. Whoever spawned it is joined before the list is last looked at.

    @contextlib.contextmanager
    def via(self, node=None):
        """Any node, ready or not. One that is dead, or already holds up many clients, is seldom chosen."""
        nodes = [n for n in self.cluster.nodes if not n.avoid]
        node = node or choice([n for n in nodes if n.busy < 8 and (n.process or chance() < 0.05)] or nodes)
        node.busy += 1
        try:
            yield node
        finally:
            node.busy -= 1

    def token(self, name, access="write", repo="r", **more):
        status, answer = self.cluster.call(choice(self.cluster.nodes), "POST", "tokens", {"name": name, "access": access, "repo": repo, **more})
        self.tokens += [answer["token"]] if status == 200 else []
        return Caller(name, "u", answer["token"]) if status == 200 else None

    def url(self, node, who, path=PLAIN):
        return f"http://{who.user}:{who.token}@127.0.0.1:{node.port}/{path}"

    def git(self, where, *args, kill_after=None):
        """Returns Git's exit code, its output, its messages, and the packets that it sent and got."""
        with tempfile.NamedTemporaryFile(dir=self.folder) as trace:
            git = subprocess.Popen(["git", "-C", where, *args], env=self.env | {"GIT_TRACE_PACKET": trace.name}, text=True, errors="replace",
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
            self.children.add(git)
            try:
                out, err = git.communicate(timeout=kill_after or TIMEOUT)
            except subprocess.TimeoutExpired:
                os.killpg(git.pid, signal.SIGKILL)
                out, err = git.communicate()[0], "KILLED" if kill_after else "TIMEOUT"
            self.children.discard(git)
            self.last.words = (out[-300:] + err).strip()[:600]
            return git.returncode, out, err.strip()[-600:], re.findall(r"(?m)^packet: +(\S+[<>] .*)$", trace.read().decode(errors="replace"))

    def saw(self, t0, node, who, how, refs, covers=(), names=(), **more):
        """Records a read. A ref under `covers` or among `names` that is not in `refs` was shown not to exist."""
        self.record.add("read", t0=t0, node=node.name, how=how, refs=refs, covers=covers, names=names, banned=who.banned, **more)
        for ref in [*refs, *names]:
            self.seen[ref], self.since[refs.get(ref)] = refs.get(ref, ZERO), t0

    def wrote(self, t0, node, who, how, ref, old, new, result, msg, **more):
        self.record.add("land" if "edits" in more else "write", t0=t0, node=node.name, who=f"{who.name}:{who.user}", how=how,
                        ref=ref, old=old, new=new, result=result, msg=msg, banned=who.banned, **more)
        if result == "ok":
            self.seen[ref], self.since[new] = new, t0
        elif result != "unknown" and new != ZERO:
            self.failed.append(new)
        return result

    # The three ways to write. Each returns the result.

    def push(self, who, updates, *flags, node=None, how="push", kill_after=None, path=PLAIN, pruned=(), exact=(), owned=(), **more):
        """Stock Git. The commands are taken from its trace, and their results from what it prints."""
        with self.via(node) as node:
            t0, specs = self.record.now(), [f"{'' if new == ZERO else new}:{ref}" for ref, new in updates.items()]
            code, out, err, packets = self.git(self.store.path, "push", "--porcelain", self.url(node, who, path), *flags, *specs, kill_after=kill_after)
        text, result = "\n".join(packets), None
        shown = {ref: oid for oid, ref in re.findall(r"(?m)^git< (\w{40}) (refs/[\w/-]+)", text)}
        whole = re.search(r"(?m)^git< \w{40} .*\ngit< 0000$", "\n".join(p for p in packets if p.startswith("git<")))
        read = lambda refs: [ref for ref in refs if whole and shown.get(ref) != NOT_READ]
        self.saw(t0, node, who._replace(banned=None), "advertisement", {ref: oid for ref, oid in shown.items() if oid != NOT_READ}, path=path,
                 pruned=[] if code else pruned, exact=read(exact), owned=read(owned), watched=[] if exact else read([*TEAM[20:22], TAGS[1], f"{H}agents/o0/0"]))
        if "git< 0000" not in text or err == "TIMEOUT":
            self.record.add("error", t0=t0, node=node.name, msg=err, banned=who.banned)
        sent = {ref: (old, new) for old, new, ref in re.findall(r"(?m)^git> (\w{40}) (\w{40}) (refs/[\w/-]+)", text)}
        printed = {ref.replace("refs/landed/", "refs/for/"): line for ref, line in ((m[1], m[0]) for m in re.finditer(r"(?m)^.\t\S*:(\S+)\t.*$", out))}
        for ref, (old, new) in sent.items():
            line = printed.get(ref, "?")
            result = "ok" if line[0] in " +-*" else outcome(line) if "rejected]" in line else "unknown"
            if "edits" in more:
                more["named"] = new if ref == MAIN else line[-40:]
            self.wrote(t0, node, who, how, ref, old, new, result, line.split("\t")[-1] if line != "?" else err, **more)
        return result

    def post(self, who, ref, old, new, objects, manner="whole", node=None, how="post", path=PLAIN, **more):
        """A push's POST made by hand, so that it can stop in mid-pack, stall there, or hang up before the answer."""
        command = f"{old} {new} {ref}\0 report-status".encode()
        body, text = b"%04x%s0000" % (len(command) + 4, command) + (self.store.pack(objects) if new != ZERO else b""), ""
        headers = {"Authorization": "Basic " + base64.b64encode(f"{who.user}:{who.token}".encode()).decode(),
                   "Content-Type": "application/x-git-receive-pack-request", "Content-Length": len(body)}
        with self.via(node) as node, contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.port, timeout=TIMEOUT)) as link:
            t0, result, part = self.record.now(), "refused", len(body) - random.randrange(1, 60)
            try:
                link.request("POST", f"/{path}/git-receive-pack", body[:part], headers)
                time.sleep(GRACE * 1.5 if manner == "stall" else 0)
                if manner != "half":
                    result = "unknown"
                    link.send(body[part:])
                time.sleep(chance() * 0.01 if manner in ("half", "hang up") else 0)
                text = link.getresponse().read().decode(errors="replace") if manner in ("whole", "stall") else "KILLED"
            except (OSError, http.client.HTTPException) as error:
                text = "TIMEOUT" if isinstance(error, TimeoutError) else repr(error)
        result = "ok" if f"ok {ref}\n" in text else outcome(text) if f"ng {ref} " in text else result
        return self.wrote(t0, node, who, how, ref, old, new, result, text[-400:] if result != "ok" else "", manner=manner, **more)

    def put(self, who, ref, old, new, node=None, restore=False, **more):
        """The JSON API."""
        request = (("POST", "repos/r/restore", {"ref": ref}) if restore else ("DELETE", f"repos/r/{ref}?old={old}", None) if new == ZERO
                   else ("PUT", f"repos/r/{ref}", {"new": new} | ({"old": old} if old != ZERO else {})))
        with self.via(node) as node:
            t0, (status, answer) = self.record.now(), self.cluster.call(node, *request, token=who.token)
        result = "ok" if status == 200 else "unknown" if status in (0, 504) else outcome(answer["error"]).replace("unknown", "refused")
        return self.wrote(t0, node, who._replace(user=""), "restore" if restore else "api", ref, old, new, result, answer.get("error", ""),
                          status=status, named=answer.get("new"), named_old=answer.get("old"), **more)

    # The ways to read.

    def look(self, who, ref=None, node=None):
        """Reads a ref, its log or a prefix through the API."""
        ref, how = ref or choice(HOT * 4 + TEAM + CLASHING + TAGS + [MAIN] * 6), choice(["ref", "ref", "log", "list"])
        prefix = ref[:ref.rindex("/") + 1] if ref != MAIN else ref
        path = {"ref": ref, "log": f"log/{ref}?limit=24", "list": f"refs?limit=1000&prefix={prefix}"}[how]
        with self.via(node) as node:
            t0, (status, answer) = self.record.now(), self.cluster.call(node, "GET", "repos/r/" + path, token=who.token)
        if status == 200 and how == "log":
            self.record.add("log", t0=t0, node=node.name, ref=ref, limit=24, banned=who.banned, entries=[
                [e["old"], e["new"], e["pusher"]] for e in answer["entries"]][::-1])
        elif status == 200 and not answer.get("next") or answer.get("error") == f"there is no ref {ref}":
            refs = {r["ref"]: r["id"] for r in answer.get("refs", [answer]) if "id" in r}
            self.saw(t0, node, who, "api " + how, refs, [prefix] if how == "list" else [], [ref], unlisted=True)
        else:
            self.record.add("error", t0=t0, node=node.name, status=status, msg=answer.get("error"), banned=who.banned)

    def fetch(self, who, where, *args, node=None, path=PLAIN, since=None, wants=None, check=True, mirrors=False, depth=None, facts={}, **listing):
        """Runs a Git command that fetches, with URL for the address, and then checks the clone with Git."""
        with self.via(node) as node:
            t0, url = self.record.now(), self.url(node, who, path)
            code, _, err, packets = self.git(where, *(a.replace("URL", url) for a in args))
        text = "\n".join(p for p in packets if not p.startswith("git") or "protocol.version=0" in args)
        shown = re.search(r"(?m)(?:^\S+< \w{40} .*\n)+\S+< 0000$", text)
        refs = {r: i for i, r in re.findall(r"(?m)< (\w{40}) (refs/[\w/-]+)(?![\w/^-])", shown[0])} if shown else {}
        if listing and (shown or code == 0 or "couldn't find remote ref" in err):
            self.saw(t0, node, who, " ".join(args), refs, **listing)
        t1, found = self.record.now(), {}
        if code == 0 and check:
            bad, out, complaint, _ = self.git(where, "fsck", "--connectivity-only", "--unreachable", "--no-reflogs")
            found = {"fsck": (out + complaint)[-400:] if bad and complaint != "TIMEOUT" else "", "extra": re.findall(r"unreachable commit (\w+)", out)[:300]}
        if code == 0 and mirrors:
            has = dict(line.split() for line in self.git(where, "for-each-ref", "--format=%(refname) %(objectname)")[1].splitlines())
            found["differs"] = sorted(set(has.items()) ^ set(refs.items()))
        if code == 0 and depth:
            found |= {"depth": depth, "tip": refs[listing["names"][0]], "has": self.git(where, "rev-list", "FETCH_HEAD")[1].split()}
        self.record.add("fetch", t0=t0, t1=t1, node=node.name, how=" ".join(args), ok=code == 0, msg=err if code else "", banned=who.banned,
                        since=since or t0, wants=wants, **found, **facts)
        return refs if code == 0 else None

    @contextlib.contextmanager
    def scratch(self, init=True):
        with tempfile.TemporaryDirectory(dir=self.folder, ignore_cleanup_errors=True) as where:
            if init:
                self.git(where, "init", "-q", "--bare")
            yield where

    # What each kind of client does, once.

    def make(self, ref, extend):
        """A commit on the ref's tip, on trunk or on another branch, and now and then a merge or a large file."""
        other, tip = self.seen.get(choice(HOT + TEAM), ZERO), self.seen.get(ref, ZERO)
        base = tip if extend and tip != ZERO and ref not in TAGS else other if other != ZERO and chance() < 0.3 else choice(self.trunk[-30:])
        merged = {choice([other, self.trunk[-1]])} - {ZERO, base} if chance() < 0.08 else ()
        data = os.urandom(1_200_000) if chance() < 0.002 else b"".join(b"line %d\n" % (i * (chance() > 0.02)) for i in range(300))
        new, objects, _ = self.store.commit([base, *merged], {f"src/{choice('abc')}/{choice('defg')}": choice([data] * 9 + [b"same\n"])})
        if ref in TAGS and chance() < 0.5:
            objects.append(self.store.put("tag", f"object {new}\ntype commit\ntag t\ntagger a <a@example.com> 1 +0000\n\nt\n".encode()))
            self.record.add("commit", id=objects[-1], parents=[new])
        return objects[-1], objects

    def pusher(self, who, refs=None, node=None):
        pool, luck = refs or HOT * 6 + TEAM + CLASHING * 2 + TAGS, chance()
        ref, more = choice(pool), {"node": node, "kill_after": 0.02 + chance() * 0.15 if chance() < 0.08 else None, "owned": refs or ()}
        lease = f"--force-with-lease={ref}:{self.seen.get(ref, ZERO).replace(ZERO, '')}"
        if luck < 0.02 and not refs:  # The store has no branches, so this deletes all that match.
            path = choice([PLAIN, "r.git/~/stale/", "prefix/stale/~/r.git"])
            return ref, self.push(who, {}, "--prune", f"{H}stale/*:{H}stale/*", path=path, pruned=TEAM[20:] * (path != PLAIN), **more)
        if luck < 0.5:
            return ref, self.push(who, {ref: self.make(ref, True)[0]}, **more)
        if luck < 0.6 and not refs:
            new = self.make(ref, True)[0]
            updates = {ref: new, choice(TEAM): choice([new, self.store.commit([new], {"stack": os.urandom(9)})[0]])} if ref not in TAGS else {}
            return ref, self.push(who, updates | {r: choice([ZERO, self.make(r, True)[0]]) for r in random.sample(TEAM, 2)}, "--force", **more)
        new = self.make(ref, False)[0] if luck < 0.85 else ZERO
        result = self.push(who, {ref: new}, lease, how="lease", **more)
        return ref, result if new != ZERO else None

    def poster(self, who, node=None, manner=None):
        ref, luck = choice(HOT * 6 + TEAM + CLASHING * 2 + TAGS), chance()
        old, other = self.seen.get(ref, ZERO), self.seen.get(choice(TEAM), ZERO)
        if luck < 0.15 and old != ZERO:
            return self.put(who, ref, old, ZERO, node) if chance() < 0.5 else self.post(who, ref, old, ZERO, [], node=node)
        if luck < 0.25 and other not in (ZERO, old) and ref not in CLASHING:
            return self.put(who, ref, old, other, node)
        request = who, ref, old, *self.make(ref, luck < 0.85)
        if self.post(*request, manner or choice(["whole"] * 8 + ["half", "hang up"]), node) == "unknown" and chance() < 0.7:
            self.post(*request)

    def promoter(self, who):
        """Fast-forwards one branch to another that may be large, between two fetches through one node."""
        node, (base, staging, develop), start = choice(self.cluster.nodes), random.sample(TEAM, 3), self.trunk[-1]
        larger = self.store.commit([start], {"large": os.urandom(choice([9, 9, 1_100_000]))})[0]
        for updates, names in ({base: start, staging: start, develop: larger}, [staging]), ({staging: larger}, [base, staging]):
            self.push(who, updates, "--force", path=choice(WHOLE))
            with self.scratch() as where:
                self.fetch(who, where, "fetch", "--keep", "--no-tags", "URL", *(f"{n}:{n}" for n in names), node=node, names=names)
        self.push(who, {develop: ZERO})

    def claimer(self, who):
        """Races others to create a branch, "only if it does not exist". Some build on what is there already."""
        ref = f"{H}claims/{int(self.record.now())}"
        flag, how = choice([(f"--force-with-lease={ref}:", "lease"), ("--push-option=create-only", "only")])
        self.push(who._replace(user=f"c{next(self.store.serial)}"), {ref: self.make(ref, chance() < 0.5)[0]}, flag, how=how)

    def lander(self, who, landed):
        """Lands a change that adds files of its own. Some also remove an earlier one, or replace a file that others do.

        Some are built on the last change with no pull between, and turn its flag on or off."""
        style = choice(["rebase", "rebase", "merge", "squash", "direct", "api"])
        stacked = landed and style not in ("direct", "api") and chance() < 0.4
        tip, risky = (landed[-1]["tip"], landed[-1]["risky"]) if stacked else (self.trunk[-1] if style == "direct" else choice(self.trunk[-8:]), False)
        flag, state = (landed[-1]["flag"], landed[-1]["state"] + 1) if stacked else (f"flags/{random.randrange(32)}/{next(self.store.serial)}", 0)
        edits, branch = [], f"{H}agents/{who.user}/change"
        tip, _, toggled = self.store.commit([tip], {flag: b"%d\n" % (state % 2)})
        for _ in range(choice([1, 1, 2, 3])):
            name = next(self.store.serial)
            files = {f"changes/{name % 32}/{name}": b"%d\n" % name + base64.b64encode(os.urandom(30))}
            if not edits and not stacked and chance() < 0.2:
                files["contested"], risky = b"%d\n" % name, True
            elif not edits and not stacked and len(landed) > 3 and landed[0]["added"]:
                files[landed[0]["added"].pop()] = None
            tip, _, made = self.store.commit([tip], files)
            edits += [edit for edit in made if edit[1] != edit[2]]
        change = {"tip": tip, "edits": edits + toggled, "risky": risky, "style": style, "flag": flag, "state": state,
                  "added": [e[0] for e in edits if e[1] == ZERO]}
        if style == "api" or style == "merge" and chance() < 0.5:
            self.push(who, {branch: tip}, "--force", path="r.git/~/agents/" + who.user)
        results = [self.land(who, change)]
        while results[-1] in ("unknown", None) and len(results) < 3 and style != "direct":
            results.append(self.land(who, change))
        if "ok" in results:
            landed.append(change)
            del landed[:-6]
        if landed and chance() < 0.15:  # an old change is sent again
            self.land(who, choice(landed))

    def land(self, who, change):
        style, facts = change["style"], {"edits": change["edits"], "risky": change["risky"]}
        if style == "api":
            return self.put(who, "refs/for/main", ZERO, change["tip"], **facts)
        return self.push(who, {MAIN if style == "direct" else "refs/for/main": change["tip"]}, *["-o", style] * (style in ("merge", "squash")),
                         how=style, kill_after=0.03 + chance() * 0.2 if chance() < 0.08 else None, **facts)

    def follower(self, who):
        refs = self.fetch(who, self.store.path, *LOOSE, "fetch", "--no-tags", "URL", "+main:refs/trunk", check=False, names=[MAIN])
        if refs and refs[MAIN] != self.trunk[-1]:
            self.trunk.append(refs[MAIN])

    def fetcher(self, who, node=None):
        ref, kind = choice(HOT + TEAM + [MAIN] * 4), choice("clone clone mirror name name shallow shallow partial partial id id failed list glob".split())
        fetch, name = functools.partial(self.fetch, who, node=node), ["fetch", "--keep", "--no-tags"]
        with self.scratch(init=kind not in ("clone", "mirror")) as where:
            if kind in ("clone", "mirror"):
                fetch(where, *choice(PROTOCOLS[kind == "mirror":]), "clone", "--mirror" if kind == "mirror" else "--bare", "URL", ".",
                      covers=["refs/"], unlisted=kind == "mirror")
            elif kind == "name":
                for ref in ref, choice(TEAM), ref:
                    fetch(where, "fetch", "--keep", "--tags", "--force", "URL", f"{ref}:{ref}", names=[ref], covers=["refs/tags/"])
            elif kind == "shallow":
                depth, name = choice([1, 1, 2, 5]), [*choice(PROTOCOLS), *name]
                if fetch(where, *name, f"--depth={depth}", "URL", f"+{ref}:{H}x", names=[ref], depth=depth):
                    for ref, flags in (ref, []), (choice(TEAM), []), (ref, [choice(["--deepen=3", "--unshallow", "--depth=2"])]):
                        fetch(where, *name, *flags, "URL", f"+{ref}:{H}x", names=[ref])
            elif kind == "partial":
                t0, flags = self.record.now(), ["--filter=" + choice(["blob:none", "tree:0", "blob:limit=1k"]), *["--depth=2"] * (chance() < 0.3)]
                if fetch(where, *PROMISOR, *name, *flags, "origin", f"+{ref}:{H}x", names=[ref], check=False):
                    fetch(where, *PROMISOR, "diff", "--stat", EMPTY_TREE, "x", since=t0, check=False)
            elif kind == "glob":
                fetch(where, *name, "--depth=1", "URL", f"{H}*:{H}*", "refs/tags/t*:refs/tags/t*", covers=[H], globbed=TAGS)
            elif kind == "list":
                fetch(where, "ls-remote", "URL", path=choice(WHOLE), covers=["refs/"], unlisted=True, check=False)
            elif kind == "failed" and self.failed:
                fetch(where, *name, "--depth=1", "URL", wanted := choice(self.failed[-50:]), wants=wanted, since=-GRACE, check=False)
            elif (wanted := self.seen.get(ref, ZERO) if ref != MAIN else choice(self.trunk)) != ZERO:
                fetch(where, *name, "URL", f"{wanted}:{H}x", wants=wanted, since=self.since.get(wanted, -GRACE) if ref != MAIN else 1e9)

    def mirror(self, who):
        """A full, shallow or partial clone of every ref, which fetches now and then for longer than the grace period."""
        path, kind = choice([PLAIN, PLAIN, choice(WHOLE)]), choice(["", "", "--depth=1", "--depth=3", "--filter=blob:none", "--filter=tree:0"])
        remote = PROMISOR if "filter" in kind else PROMISOR[:2] + choice(PROTOCOLS)
        with self.scratch() as where:
            for step in range(12):
                t0, flags = self.record.now(), [kind] * (kind not in ("", "--depth=1") or kind != "" and step == 0)
                refs = self.fetch(who, where, *remote, "fetch", "--keep", "--prune", *flags, "origin", f"+{H}*:{H}*", "+refs/tags/*:refs/tags/*",
                                  path=path, covers=["refs/"], unlisted=path != PLAIN, mirrors=True, check="filter" not in kind)
                if refs and "filter" in kind:
                    self.fetch(who, where, *remote, "diff", "--stat", EMPTY_TREE, choice(list(refs)), since=t0, check=False)
                if self.stop.wait(choice([0, 1, 1, 2, GRACE]) * chance()):
                    break

    def undoer(self, who):
        """Makes a branch, and either forces or deletes it and then restores it, or leaves it to expire."""
        ref = f"{H}{choice(['undo', 'undo', 'ttl'])}/{next(self.store.serial)}"
        (first, objects), (second, more) = self.make(ref, False), choice([self.make(ref, False), (ZERO, [])])
        if self.post(who, ref, ZERO, first, objects) != "ok":
            return
        if "/ttl/" in ref:
            time.sleep(TTL * (0.7 + chance()))
            self.post(who, ref, first, *self.make(ref, True))
        elif (began := self.record.now()) and self.post(who, ref, first, second, more) == "ok":
            time.sleep(chance() * GRACE * 0.6)
            self.put(who, ref, second, first, restore=True, since=began)
        with self.scratch() as where:
            self.fetch(who, where, "fetch", "--keep", "--no-tags", "--depth=2", "URL", f"{ref}:{H}x", names=[ref])

    def trespass(self, who, ref, node=None):
        """Tries to replace or delete a ref, which this caller must not be able to do."""
        old = self.seen.get(ref, ZERO)
        new, objects, _ = self.store.commit([old] if "tags/locked" in ref and old != ZERO else [], {"trespass": os.urandom(9)})
        choice([lambda: self.post(who, ref, old, new, objects, node=node), lambda: self.push(who, {ref: new}, "--force", node=node),
                lambda: self.put(who, ref, old, self.trunk[0] if old == ZERO else ZERO, node)])()

    def spy(self, who, node=None):
        self.look(who, MAIN, node) if chance() < 0.5 else self.fetch(who, self.folder, "ls-remote", "URL", node=node, check=False, covers=[])

    def usurper(self):
        """An administrator's token is revoked between the head and the body of its request for another."""
        if who := self.token(f"admin{next(self.store.serial)}", "admin", ""):
            def body():
                revoked.append(self.cluster.call(choice(self.cluster.nodes), "DELETE", f"tokens/{who.name}", timeout=5)[0] == 200)
                yield b'{"access": "admin"}'
            node, revoked = choice(self.cluster.nodes), []
            status = self.cluster.call(node, "POST", "tokens", body(), who.token)[0]
            self.record.add("catalog", node=node.name, result="ok" if status == 200 else "refused", banned="revoked" if any(revoked) else None)

    def guard(self, who, spare):
        """Revokes a token that every node has long known, or protects a branch, and at once tries every node."""
        spare += filter(None, [self.token(f"spare{next(self.store.serial)}")])
        node, ref = choice(self.cluster.nodes), f"refs/{choice(['heads', 'heads', 'tags'])}/locked/{next(self.store.serial)}"
        if len(spare) > 12 and chance() < 0.7:
            status, _ = self.cluster.call(node, "DELETE", f"tokens/{(who := spare.pop(0)).name}", timeout=5)
            who = who._replace(banned="revoked")
        else:
            status, policy = self.cluster.call(node, "GET", "repos/r/policy", timeout=5)
            if status != 200 or self.post(who, ref, ZERO, *self.make(ref, False)) != "ok":
                return
            policy["rules"].insert(0, {"refs": ref, "no_force": True, "no_delete": True})
            status, who = self.cluster.call(node, "PUT", "repos/r/policy", policy, timeout=5)[0], who._replace(banned="forbidden")
        self.record.add("step", what=f"{who.banned}: {who.name} on {ref}", node=node.name, status=status)
        for node in self.cluster.nodes if status == 200 else ():
            self.spawn(self.trespass, who, ref, node)
            if who.banned == "revoked":
                self.spawn(self.spy, who, node)

    def intruder(self, writer, reader, limited, stranger):
        ban, ref = lambda who: who._replace(banned="forbidden"), choice(TEAM)
        guess = stranger._replace(token=writer.token[:-1] + choice([c for c in "abc" if c != writer.token[-1]]))
        choice([lambda: self.trespass(ban(choice([reader, limited])), choice([ref, "refs/for/main"])),
                lambda: self.trespass(ban(choice([stranger, guess])), ref), lambda: self.spy(ban(choice([stranger, guess]))),
                lambda: self.trespass(ban(writer), choice([MAIN, "refs/tags/main", f"{H}HEAD", f"{H}Main", "refs/replace/" + self.trunk[0]])),
                lambda: self.push(ban(writer), {r: self.make(r, True)[0] for r in (f"{H}both/a", f"{H}both/b")}, choice(["--atomic", "-ounheard"]))])()

    def watcher(self, who, name, fickle):
        """Follows the events from before the first push to the end, and resumes through any node."""
        cursor, heard = "", self.record.now()
        while not self.stop_watching.is_set():
            node, until, fields = choice(self.cluster.nodes), time.time() + (chance() * 3 if fickle else 1e9), {}
            with quiet(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.port, timeout=15)) as link:
                link.request("GET", f"/api/v1/repos/r/events?cursor={cursor}", headers={"Authorization": f"Bearer {who.token}"})
                stream = link.getresponse()
                gone = stream.status == 410
                while stream.status == 200 and not self.stop_watching.is_set() and (line := stream.readline().decode()).endswith("\n"):
                    if line != "\n":
                        fields.update([line.rstrip("\n").partition(": ")[::2]])
                        continue
                    data = json.loads(fields.get("data", "{}"))
                    if fields.get("event") == "ref":
                        self.record.add("event", watcher=name, node=node.name, **data)
                    gone, cursor, fields = data.get("status") == 410, fields.get("id") or cursor, {}
                    if time.time() > until and not self.stop.is_set():
                        break
                    heard = self.record.now()
                if gone:
                    return self.record.add("gone", t0=heard, watcher=name, node=node.name)
            self.stop.wait(choice([0, 0, 0, 0, 8]) if fickle else 0)
            time.sleep(0.1)

    def probe(self, nodes):
        for node in nodes:
            for _ in range(3):
                self.spawn(self.look, self.writer, None, node)
                self.spawn(self.poster, self.writer, node, "whole")
            self.spawn(self.fetcher, self.writer, node)
            self.spawn(self.pusher, self.writer, None, node)

    # The run.

    def prepare(self):
        """What further clients need before the first push."""

    def begin(self, large):
        """With `large`, the listing's limit is so low that the repository counts as large."""
        self.git(self.folder, "init", "-q", "--bare", "store")
        for repo in "r", "other":
            self.cluster.insist("POST", "repos", {"name": repo})
        self.cluster.insist("PUT", "repos/r/policy", {
            "rules": [{"refs": MAIN, "no_force": True, "no_delete": True}, {"refs": f"{H}ttl/*", "ttl": f"{TTL}s"}], "log_retention": "7d",
            "listing": {"limit": 50 if large else 10000, "unlisted": [{"prefix": prefix} for prefix in UNLISTED]}})
        self.writer, self.reader = writer, reader = self.token("writer"), self.token("reader", "read")
        self.record.add("settings", grace=GRACE, settle=SETTLE, ttl=TTL, large=large, **vars(self.cluster.options))
        self.prepare()
        for name in "steady", "fickle":
            threading.Thread(target=self.watcher, args=(reader, name, name == "fickle"), daemon=True).start()
        time.sleep(2)
        first, _, edits = self.store.commit([], {"contested": b"first\n"})
        self.trunk.append(first)
        assert self.push(writer, {MAIN: first}, how="direct", edits=edits, risky=False) == "ok", "the first push failed"
        user = lambda name: writer._replace(user=name)
        for i in range(5):
            self.spawn(self.pusher, user(f"p{i}"), rest=0.1)
        for i in range(3):
            self.spawn(self.poster, user(f"w{i}"), rest=0.06)
            self.spawn(self.lander, self.token(f"lander{i}")._replace(user=f"l{i}"), [], rest=0.5)
            self.spawn(self.mirror, reader, rest=0.1)
            self.spawn(self.fetcher, choice([reader, user(f"f{i}")]), rest=0.3)
        for i in range(2):
            self.spawn(self.look, reader, rest=0.03)
            self.spawn(self.claimer, writer, rest=0.8)
            self.spawn(self.undoer, user(f"u{i}"), rest=0.2)
        self.spawn(self.poster, user("slow"), None, "stall", rest=1)
        self.spawn(self.promoter, user("promoter"), rest=2)
        self.spawn(self.usurper, rest=10)
        self.spawn(self.follower, reader, rest=0.4)
        self.spawn(self.guard, writer, [], rest=2)
        self.spawn(self.intruder, writer, reader, self.token("limited", refs=[f"{H}agents/*"]), self.token("stranger", repo="other"), rest=1)

    def quiesce(self):
        self.stop.set()
        while self.threads:
            self.threads.pop().join()
        policy = self.cluster.insist("GET", "repos/r/policy")[1]
        self.cluster.insist("PUT", "repos/r/policy", {**policy, "version": "", "rules": [r for r in policy["rules"] if "ttl" not in r]})
        self.still = self.record.now()

    def read_back(self, copied):
        """Everything is fetched and checked, trunk and every log are read, and dropped commits are asked for, some that were `copied` too."""
        time.sleep(max(8, self.still + 3 * GRACE - self.record.now()))
        with self.scratch(init=False) as where:
            refs = self.fetch(self.reader, where, "clone", "--mirror", "URL", ".", path=choice(WHOLE), covers=["refs/"], unlisted=True, mirrors=True)
            code, out, err, _ = self.git(where, "fsck", "--strict", "--no-dangling")
            self.record.add("final", refs=refs, fsck=(out + err)[-400:] if code else "", server=self.cluster.insist("POST", "repos/r/fsck")[1])
            log = self.git(where, "log", "--first-parent", "--reverse", "--raw", "--no-abbrev", "--no-renames", "--root", "--format=@%H", "main")[1]
            self.record.add("trunk", history=[[part[:40], [[path, a, b] for a, b, path in re.findall(r"(\w{40}) (\w{40}) \w\t(.*)", part)]] for part in log.split("@")[1:]])
            reached = set(self.git(where, "rev-list", "--all")[1].split()) | set((refs or {}).values())
        for ref in sorted({*self.seen, *self.record.written} - {"refs/for/main"}):
            entries, before, t0 = [], "", self.record.now()
            while page := self.cluster.insist("GET", f"repos/r/log/{ref}?limit=1000{before}")[1].get("entries"):
                entries, before = entries + page, "&before=" + page[-1]["time"]
            self.record.add("log", t0=t0, ref=ref, final=True, entries=[[e["old"], e["new"], e["pusher"]] for e in entries][::-1])
        self.stop_watching.set()
        dropped = [oid for oid in self.since if oid and oid != ZERO and oid not in reached]
        some = lambda oids: random.sample(oids, min(len(oids), 30))
        for oid in some(dropped) + some(list(copied - reached)) + dropped[-10:] if refs else ():
            with self.scratch() as where:
                given = lambda: self.git(where, "fetch", "--refetch", "--depth=1", self.url(choice(self.cluster.nodes), self.reader), oid)[0] == 0
                kept = not wait_for(lambda: not given(), self.still + 9 * GRACE - self.record.now())
                self.record.add("dropped", t0=self.still, id=oid, given=kept)
        for node in self.cluster.everyone:
            with open(node.log, errors="replace") as file:
                text = file.read()
            self.record.add("output", node=node.name, panics=re.findall(r"(?mi)^.*(?:panic|fatal error).*$", text)[:3], tokens=sum(t in text for t in self.tokens))

    def close(self):
        self.stop.set()
        self.stop_watching.set()
        for git in list(self.children):
            with quiet(ProcessLookupError):
                os.killpg(git.pid, signal.SIGKILL)
