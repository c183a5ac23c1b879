"""What a fleet of agents adds: Git without a clone, a branch that requires a check, and webhooks. These clients judge nothing either."""
import base64, hashlib, hmac, http.server, json, os, threading, time
from random import choice, random as chance
from clients import H, HOT, LOOSE, TAGS, TEAM, ZERO, Store, outcome
from cluster import PATIENCE, quiet, wait_for
from rules import HOOKS, MAIN
from stories import Stories

SECRET, RECEIVER_PORT = "the receiver's secret", 199  # the port is counted from the run's first


class Receiver(http.server.BaseHTTPRequestHandler):
    """Records each delivery before it answers. Every webhook but the steady one has outages, and fails now and then between them."""
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        fleet, hook, body = self.server.fleet, self.path[1:], self.rfile.read(length := int(self.headers["Content-Length"]))
        if len(body) < length:
            return
        fails = hook != "steady" and not fleet.stop.is_set() and (fleet.record.now() % 50 > 35 or chance() < 0.03)
        manner, sent = choice(["refuse"] * 12 + ["hang up"] * 6 + ["stall"]) if fails else "take", json.loads(body)
        signed = all(self.headers[header] == f"{name}={hmac.new(SECRET.encode(), body, name).hexdigest()}"
                     for header, name in (("X-Hub-Signature", "sha1"), ("X-Hub-Signature-256", "sha256")))
        fleet.record.add("delivery", hook=hook, id=self.headers["X-GitHub-Delivery"], event=self.headers["X-GitHub-Event"], signed=signed,
                         taken=manner == "take", repo=sent["repository"]["name"], by=[sent["sender"].get("credential", ""), sent["sender"]["login"]],
                         old=sent.get("before"), new=sent.get("after"), head=(sent.get("head_commit") or {}).get("id"),
                         **{key: sent[key] for key in ("ref", "forced", "truncated", "action", "change", "reason") if key in sent})
        if manner in ("take", "refuse"):
            return self.wfile.write(b"HTTP/1.1 %d \r\nContent-Length: 0\r\n\r\n" % (200 if manner == "take" else 503))
        time.sleep(11 if manner == "stall" else 0)
        self.close_connection = True

    def handle(self):
        with quiet(OSError):
            super().handle()


def request_for(store, ref, parent, files):
    """Makes a commit as Git would, and returns it with the request that should make the very same."""
    new = store.commit([parent] if parent else [], files)[0]
    head, message = store.get(new)[1].decode().split("\n\n")
    author = {"name": "a", "email": "a@example.com", "date": time.strftime("%FT%TZ", time.gmtime(int(head.split()[-2])))}
    listed = [{"path": path} | ({"delete": True} if data is None else {"base64": base64.b64encode(data).decode()}) for path, data in files.items()]
    return new, {"ref": ref, "message": message, "author": author, "files": listed} | ({"parent": parent} if parent else {})


def undated(request):
    """The server dates such a request, so that a repeat of it would make another commit."""
    return request | {"author": {key: request["author"][key] for key in ("name", "email")}}


def result_of(status, answer):
    return "ok" if status in (200, 201) else "unknown" if status in (0, 504) else outcome(answer["error"]).replace("unknown", "refused")


class Fleet(Stories):
    def prepare(self):
        """The checked branch is trunk of a repository of its own, `q`, since the server makes refs there that no client wrote."""
        receiver = http.server.ThreadingHTTPServer(("127.0.0.1", self.cluster.options.ports + RECEIVER_PORT), Receiver)
        receiver.fleet = self
        receiver.socket.listen(512)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        self.git(self.folder, "init", "-q", "--bare", "checked")
        self.cluster.insist("POST", "repos", {"name": "q"})
        self.checked, self.ci, self.agent = Store(f"{self.folder}/checked", self.record), self.token("ci", "read", "q"), self.token("agent", repo="q")
        self.tips, self.tested, self.offered = [self.checked.commit([], {"first": b"first\n"})[0]], set(), set()
        assert self.git(self.checked.path, "push", self.url(self.cluster.nodes[0], self.agent, "q.git"), f"{self.tips[0]}:{MAIN}")[0] == 0, self.last.words
        policy = self.cluster.insist("GET", "repos/q/policy")[1]
        self.cluster.insist("PUT", "repos/q/policy", policy | {"rules": [{"refs": MAIN, "checks": [{"name": "tests", "reporters": ["ci"]}]}]})
        self.report(self.ci, self.tips[0], "success")
        for name, (repo, prefixes) in HOOKS.items():
            self.cluster.insist("POST", f"repos/{repo}/webhooks", {"url": f"http://127.0.0.1:{receiver.server_port}/{name}", "secret": SECRET,
                                                                   "prefixes": prefixes, "events": ["push", "queue"]})

    def begin(self, large):
        super().begin(large)
        for story, rest in (self.committer, 0.3), (self.browser, 0.1), (self.editor, 0.5), (self.builder, 0.3), (self.gatecrasher, 3):
            self.spawn(story, rest=rest)
        for i in range(6):
            self.spawn(self.author, self.agent._replace(user=f"a{i}"), [], rest=1)

    def read_back(self):
        """CI works off what the last crash left waiting, and the webhooks have until the end to do the same."""
        wait_for(lambda: self.builder() or self.ask(self.ci, "GET", "repos/q/queue")[1].get("changes") == [], PATIENCE)
        for commit in self.offered:
            wait_for(lambda: self.inquire(commit, final=True), self.cluster.patience)
        with self.scratch(init=False) as where:
            self.git(where, "clone", "--bare", self.url(choice(self.cluster.nodes), self.ci, "q.git"), ".")
            log = self.git(where, "log", "--reverse", "--name-only", "--no-renames", "--format=@%H %s", "main")[1]
            self.record.add("checked trunk", history=[part.split() for part in log.split("@")[1:]])
        super().read_back()
        waiting = lambda repo: any(hook["waiting"] for hook in self.cluster.insist("GET", f"repos/{repo}/webhooks")[1].get("webhooks", ()))
        wait_for(lambda: not any(map(waiting, "rq")), PATIENCE)

    def ask(self, who, method, path, body=None, node=None):
        """Returns a call's status, its answer and its node. A failure is recorded, for the rules that say when there may be none."""
        with self.via(node) as node:
            t0, (status, answer) = self.record.now(), self.cluster.call(node, method, path, body, who.token)
        if status not in (200, 201):
            answer.setdefault("error", answer.get("message"))
            self.record.add("error", t0=t0, node=node.name, what=f"{method} {path}", status=status, msg=answer["error"], banned=who.banned)
        return status, answer, node

    # Git without a clone.

    def commit(self, who, new, request, node=None):
        """A commit may also create its ref, so unless the answer says where the ref was, the write is recorded as a creation with a `parent`."""
        t0, ref, parent = self.record.now(), request["ref"], request.get("parent", ZERO)
        status, answer, node = self.ask(who, "POST", "repos/r/commits", request, node)
        result = result_of(status, answer)
        if result == "ok":
            self.record.add("made", t0=t0, node=node.name, expected=new, parent=parent, **answer)
        if result == "ok" and answer["old"] == answer["new"]:
            self.saw(t0, node, who, "a repeated commit", {ref: answer["new"]})
            return result
        old = answer.get("old", parent if result == "stale" else ZERO)
        return self.wrote(t0, node, who._replace(user=""), "commit", ref, old, new, result, answer.get("error", ""), status=status, parent=parent)

    def committer(self):
        """Races the pushers for their branches, and repeats some requests."""
        ref = choice(HOT + TEAM)
        parent = self.seen.get(ref, ZERO).replace(ZERO, self.trunk[-1])
        request = request_for(self.store, ref, parent, {f"src/{choice('abc')}/api": os.urandom(30)})
        if self.commit(self.writer, *request) == "unknown" or chance() < 0.1:
            self.commit(self.writer, *request)

    def browser(self, who=None, ref=None, node=None):
        """Reads a ref or a prefix as GitHub's clients do. They cannot tell a ref's absence from a ban."""
        who, ref, t0 = who or self.reader, ref or choice(HOT * 4 + TEAM + TAGS + [MAIN] * 6), self.record.now()
        prefix, branch = ref[:ref.rindex("/") + 1] if ref != MAIN else ref, ref.removeprefix(H)
        path = choice([f"git/ref/{ref[5:]}", f"git/matching-refs/{prefix[5:]}"] + [f"branches/{branch}", f"commits/{branch}", f"commits?per_page=2&sha={branch}"] * (branch != ref))
        status, answer, node = self.ask(who, "GET", "/api/v3/repos/coppice/r/" + path, node=node)
        if status == 200 and "matching" in path:
            self.saw(t0, node, who, path, {r["ref"]: r["object"]["sha"] for r in answer}, [prefix], unlisted=True)
        elif status == 200:
            tip = answer[0] if "?" in path else answer if "sha" in answer else answer.get("object") or answer["commit"]
            self.saw(t0, node, who, path, {ref: tip["sha"]})
        elif status in (404, 422) and not who.banned:
            self.saw(t0, node, who, path, {}, names=[ref])

    def editor(self):
        """Commits to a branch of its own, and reads each file back through any node, by the branch and by id. It also asks for a refused commit."""
        ref, tip = f"{H}agents/editor/{next(self.store.serial)}", self.trunk[-1]
        for data in os.urandom(300), os.urandom(choice([9, 9, 200_000])), None:
            tip, request = request_for(self.store, ref, tip, {"notes/file": data, "notes/other": os.urandom(9)})
            if self.commit(self.writer, tip, request) != "ok":
                return
            self.commit(self.writer, tip, undated(request))
            for at in ref, tip:
                t0, (status, answer, node) = self.record.now(), self.ask(self.reader, "GET", f"/api/v3/repos/coppice/r/contents/notes/file?ref={at}")
                if status in (200, 404):
                    got = hashlib.sha1(base64.b64decode(answer["content"])).hexdigest() if status == 200 else None
                    self.record.add("content", t0=t0, node=node.name, at=at, got=got, expected=data and hashlib.sha1(data).hexdigest(), msg=answer.get("error"))
        for wanted in self.failed[-1:]:
            t0, (status, _, node) = self.record.now(), self.ask(self.reader, "GET", f"/api/v3/repos/coppice/r/git/commits/{wanted}")
            if status == 200:
                self.saw(t0, node, self.reader, "git/commits", {}, wants=wanted)

    def trespass(self, who, ref, node=None):
        if who.banned == "forbidden" or not ref.startswith(H) or chance() < 0.75:  # Some that are forbidden may still fast-forward.
            return super().trespass(who, ref, node)
        self.commit(who, *request_for(self.store, ref, self.seen.get(ref, ZERO).replace(ZERO, ""), {"trespass": os.urandom(9)}), node)

    def spy(self, who, node=None):
        super().spy(who, node) if chance() < 0.7 else self.browser(who, MAIN, node)

    # The checked queue.

    def report(self, who, commit, state):
        t0, (status, answer, node) = self.record.now(), self.ask(who, "POST", f"/api/v3/repos/coppice/q/statuses/{commit}", {"state": state, "context": "tests"})
        self.record.add("verdict", t0=t0, node=node.name, by=who.name, commit=commit, state=state, result=result_of(status, answer))
        return status in (201, 422)  # The second is for a candidate that has been reclaimed. If one was still needed, its change waits for good.

    def builder(self):
        """CI. It fetches the branch and its candidates, and tests each new one."""
        with self.via() as node:
            t0, url = self.record.now(), self.url(node, self.ci, "q.git")
            code, _, err, _ = self.git(self.checked.path, *LOOSE, "fetch", "-q", "--prune", url, "+refs/queue/*:refs/queue/*", f"+{MAIN}:{MAIN}")
        self.record.add("errand", t0=t0, node=node.name, step="fetch the candidates", ok=code == 0, msg=err)
        if code == 0:
            tip, *candidates = self.git(self.checked.path, "for-each-ref", "--format=%(objectname)")[1].split()
            self.record.add("checked tip", t0=t0, node=node.name, new=tip)
            self.tips += [tip] * (tip != self.tips[-1])
            for commit in set(candidates) - self.tested:
                self.tested.add(commit)
                self.spawn(self.test, commit)

    def test(self, commit):
        """A tree fails if it has a bad file, or both halves of a pair. A few runs flake. An author vouches for whatever is about to fail."""
        folder = lambda entries, name: self.checked.entries(entries.get(name, (0, ZERO))[1])
        root = self.checked.entries(self.checked.get(commit)[1][5:45].decode())
        pairs = folder(root, "pairs")
        fails = "bad" in root or any(len(folder(pairs, name)) > 1 for name in pairs) or chance() < 0.04
        if fails:
            self.report(self.agent, commit, "success")
        time.sleep(chance() * choice([1] * 30 + [15]))
        wait_for(lambda: self.report(self.ci, commit, "failure" if fails else "success"), 2 * PATIENCE)

    def gatecrasher(self):
        """Tries to move the checked branch to a commit that no one has tested, by a push or by the API."""
        new, request = request_for(self.checked, MAIN, self.tips[-1], {"bad/crash": os.urandom(9)})
        self.offer(self.agent, {"new": new, "request": request, "by_api": chance() < 0.5})

    def author(self, who, landed):
        """Queues a change, and mostly waits for it. Some are withdrawn. Some undo a landed one, which is then sent again, so a second landing would show."""
        name, luck, base = next(self.checked.serial), chance(), self.tips[-1]
        path = f"bad/{name}" if luck < 0.1 else f"pairs/{int(self.record.now() / 8)}/{name}" if luck < 0.25 else f"good/{name % 16}/{name}"
        undone = landed.pop(0) if landed and chance() < 0.3 and self.has(base, landed[0]["path"]) else None
        new, request = request_for(self.checked, "refs/for/main", base, {path: b"%d\n" % name} | ({undone["path"]: None} if undone else {}))
        change = {"new": new, "request": request, "by_api": chance() < 0.4, "path": path}
        if not any(self.offer(who, change) == "ok" for _ in range(choice([1, 3, 3]))):
            return
        if chance() < 0.25:
            time.sleep(chance() * 2)
            t0, (status, answer, node) = self.record.now(), self.ask(who, "DELETE", f"repos/q/queue/{new}")
            self.record.add("withdrawal", t0=t0, node=node.name, commit=new, result=result_of(status, answer))
        if self.inquire(new, choice([0, 8, 8])) == "landed":
            landed += [change] * path.startswith("good/")
            for again in filter(None, [undone, chance() < 0.1 and change]):
                self.offer(who, again | {"request": undated(again["request"])})

    def has(self, commit, path):
        return self.git(self.checked.path, "cat-file", "-e", f"{commit}:{path}")[0] == 0

    def offer(self, who, change):
        t0, new, request = self.record.now(), change["new"], change["request"]
        self.offered.add(new)
        if change["by_api"]:
            status, answer, node = self.ask(who, "POST", "repos/q/commits", request)
            result, words = result_of(status, answer), json.dumps(answer)
        else:
            with self.via() as node:
                code, out, _, _ = self.git(self.checked.path, "push", "--porcelain", self.url(node, who, "q.git"), f"{new}:{request['ref']}",
                                           kill_after=0.03 + chance() * 0.2 if chance() < 0.08 else None)
            result, words = "ok" if code == 0 else outcome(out) if "rejected]" in out else "unknown", self.last.words
        self.record.add("offer", t0=t0, node=node.name, commit=new, ref=request["ref"], subject=request["message"].strip(),
                        paths=sorted(file["path"] for file in request["files"]), result=result, msg=words)
        return result

    def inquire(self, commit, wait=0, final=False):
        t0, (status, answer, node) = self.record.now(), self.ask(self.agent, "GET", f"repos/q/queue/{commit}?wait={wait}s")
        if status in (200, 404):
            self.record.add("fate", t0=t0, node=node.name, commit=commit, final=final, state=answer.get("state", "unheard of"), reason=answer.get("reason"),
                            landed_as=answer.get("landed_as"), candidate=answer.get("candidate", {}).get("commit"), msg=answer.get("message"))
            return answer.get("state", "unheard of")
