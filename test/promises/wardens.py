"""Clients of two guarded repositories, one of each object format: rules on content, purges, revised changes, and an owner of hundreds of refs.

Some go through `coppice cache`. These clients judge nothing either."""
import base64, concurrent.futures, contextlib, glob, os, random, re, shutil, socket, subprocess, time, types
from random import choice, random as chance
from clients import H, NOT_READ, Store, outcome
from cluster import PATIENCE, quiet, wait_for
from fleet import request_for, result_of
from rules import MAIN
from stewards import SHUT, Stewards
from stories import BY_NAME

FORMATS, MANY_REFS, PURGE_TAKES = ("sha1", "sha256"), 300, 61  # each is a repository's name too; past the 256 of a shared token; seconds
CACHE_PORTS = {"office": 197, "purger": 198}  # counted from the run's first


def private_key():
    return b"-----BEGIN %s KEY-----\n%s-----END %s KEY-----\n" % (b"RSA PRIVATE", base64.encodebytes(os.urandom(1200)), b"RSA PRIVATE")


class Wardens(Stewards):
    def prepare(self):
        super().prepare()
        self.stores, self.roots, self.estates, self.purged, self.owed = {}, {}, {}, [], []
        for repo in FORMATS:
            assert self.order("repo", "create", repo, "--object-format", repo, "--unlist", "agents/")
        self.staff = {name: self.token(name, repo="", repos=FORMATS) for name in ("clerk", "author", "ann", "bob")}
        for repo in FORMATS:
            self.git(self.folder, "init", "-q", "--bare", f"--object-format={repo}", repo)
            self.stores[repo] = store = Store(f"{self.folder}/{repo}", self.record, repo)
            self.roots[repo] = root = store.commit([], {"first": os.urandom(9)})[0]
            self.estates[repo] = {f"{H}agents/magnate/{i}": root for i in range(MANY_REFS)}
            self.move_estate(repo, self.estates[repo])
            assert self.deliver(self.admin, repo, *(f"{root}:{H}{branch}" for branch in ("main", "open", "reviewed")))[0] == "ok", self.last.words
            assert self.deliver(self.clerk("magnate"), repo, f"{H}agents/*:{H}agents/*")[0] == "ok", self.last.words
            assert self.order("policy", "set", repo, "reviewed", "--require-approval", "review=ann,bob,author")
            assert self.order("rule", "add", repo, "small", "--max-file-size", "100KiB") and self.order("rule", "add", repo, "keys", "--secrets")

    def begin(self, large):
        super().begin(large)
        for story, rest in (self.ruler, 4), (self.purger, 4), (self.magnate, 4), (self.office, 4), (self.rivals, 20):
            self.spawn(story, rest=rest)
        for repo in FORMATS:
            self.spawn(self.reviser, repo, rest=3)

    def read_back(self):
        """Approved changes have until the end to land, and then each repository is cloned whole."""
        super().read_back()
        self.seek_purged()
        for repo, commit in self.owed:
            wait_for(lambda: self.cluster.call(choice(self.cluster.nodes), "GET", f"repos/{repo}/queue/{commit}?branch=reviewed")[1].get("state") != "waiting", 5)
        for repo in FORMATS:
            with self.scratch(init=False) as where:
                wait_for(lambda: self.git(where, "clone", "--mirror", self.url(choice(self.cluster.nodes), self.admin, f"~/{repo}.git"), "copy")[0] == 0, PATIENCE)
                code, out, err, _ = self.git(where := f"{where}/copy", "fsck", "--strict", "--no-dangling")
                files = lambda *revs: self.git(where, "log", "--format=", "--name-only", "--diff-filter=A", "--no-renames", *revs)[1].split()
                self.record.add("holdings", repo=repo, format=self.git(where, "rev-parse", "--show-object-format")[1].strip(), files=files("--branches"),
                                fsck=(out + err)[-400:] if code else "", server=self.cluster.insist("POST", f"repos/{repo}/fsck")[1])

    def clerk(self, user=None):
        return self.staff["clerk"]._replace(user=user or f"k{next(self.store.serial)}")

    def deliver(self, who, repo, *args, node=None, to=None):
        """Pushes from a repository's store with stock Git. Returns the result, and what Git said."""
        with self.via(node) as node:
            code, out, err, _ = self.git(self.stores[repo].path, "push", "--porcelain", self.url(node, who, f"{to or repo}.git"), *args)
        refusals = re.findall(r"(?m)^!.*rejected\].*$", out)
        return "ok" if code == 0 else outcome(refusals[0]) if refusals else "unknown", "\n".join([*refusals[:2], err])

    def grab(self, who, repo, *args, node=None):
        """Fetches into an empty repository. Returns "given", "shut", "absent" or "failed", and what Git said."""
        with self.via(node) as node, self.scratch(init=False) as where:
            self.git(where, "init", "-q", "--bare", f"--object-format={repo}")
            code, _, err, _ = self.git(where, *BY_NAME[:-1], self.url(node, who, f"{repo}.git"), *args)
        return "given" if code == 0 else "absent" if re.search("not our ref|couldn't find remote ref", err) else "shut" if SHUT.search(err) else "failed", err

    # Rules on content.

    def ruler(self):
        """Adds a rule and removes it, and each time at once tries every node. No other story touches the folder that it denies."""
        repo, name = choice(FORMATS), f"deny{next(self.store.serial)}"
        change = lambda method, body=None: self.ask(self.admin, method, f"repos/{repo}/rules/{name}", body)[0]
        if change("PUT", {"name": name, "deny_paths": [name]}) == 200:
            for node in self.cluster.nodes:
                self.attempt(repo, name, b"denied", "passing", node)
            self.attempt(repo, "fine", os.urandom(50_000))
            self.attempt(repo, "large", os.urandom(150_000), "lasting")
            self.attempt(repo, "key", private_key(), "lasting")
        if change("DELETE") == 200:
            self.attempt(repo, name, b"allowed")

    def attempt(self, repo, folder, data, breaks=None, node=None):
        """Brings a file by any door. `breaks` says whether the rule that forbids it is a lasting one or a passing one."""
        store, serial, door = self.stores[repo], next(self.store.serial), choice(["push", "push and remove", "queue", "api", "api queue"])
        file, ref = f"{folder}/{serial}", "refs/for/open" if "queue" in door else f"{H}agents/tries/{serial}"
        new, request = request_for(store, ref, self.roots[repo], {file: data})
        new = store.commit([new], {file: None})[0] if door == "push and remove" else new
        with self.via(node) as node:
            t0 = self.record.now()
            if "api" in door:
                status, answer, _ = self.ask(self.clerk(), "POST", f"repos/{repo}/commits", request, node)
                result, msg = result_of(status, answer), answer.get("error", "")
            else:
                result, msg = self.deliver(choice([self.clerk(), self.admin]), repo, f"{new}:{ref}", node=node)
        self.record.add("attempt", t0=t0, node=node.name, repo=repo, door=door, file=file, breaks=breaks, result=result, msg=msg)

    # Purges.

    def purger(self):
        """A commit leaks, and is fetched through the cache. Its ref is purged as it is, or once it was deleted, forced or built on."""
        self.seek_purged()
        repo, who, story = choice(FORMATS), self.clerk(), choice(["as it is", "deleted", "forced", "former", "held"])
        store, ref, file = self.stores[repo], f"{H}agents/leak/{who.user}", f"kept/{who.user}"
        leak = store.commit([self.roots[repo]], {"leak": os.urandom(choice([50, 90_000]))})[0]
        kept, holder = store.commit([leak if story == "held" else self.roots[repo]], {file: os.urandom(9)})[0], f"{ref}-child" * (story == "held")
        if self.deliver(who, repo, f"{leak}:{ref}")[0] != "ok":
            return
        with self.cache("purger") as cache:
            self.grab(who, repo, leak, node=cache)
        step = {"as it is": None, "deleted": f":{ref}", "held": f"{kept}:{holder}"}.get(story, f"+{kept}:{ref}")
        if step and self.deliver(who, repo, step)[0] != "ok":
            return
        if story in ("former", "held"):
            self.record.add("attempt", repo=repo, door="beside a purge", file=file, breaks=None, result="ok", msg="")
        t0, (status, answer, node) = self.record.now(), self.ask(self.admin, "POST", f"repos/{repo}/purge/{ref}" + "?former=true" * (story == "former"))
        if status != 200:
            return
        self.record.add("purge", t0=t0, node=node.name, repo=repo, ref=ref, story=story, leak=leak, holder=holder,
                        named=[h["ref"] for h in answer["holders"]], unsure=answer.get("unsure"))
        self.purged.append((self.record.now() + PURGE_TAKES, repo, leak))
        t0, (status, answer, node) = self.record.now(), self.ask(self.admin, "POST", f"repos/{repo}/restore", {"ref": ref} | choice([{}, {"to": leak}]))
        self.record.add("revival", t0=t0, node=node.name, leak=leak, new=answer.get("new") if status == 200 else None, msg=answer.get("error"))

    def seek_purged(self):
        while self.purged and self.purged[0][0] < self.record.now():
            _, repo, leak = self.purged.pop(0)
            with self.cache("purger") as cache:
                for node in choice(self.cluster.nodes), cache:
                    t0, (got, msg) = self.record.now(), self.grab(self.clerk(), repo, leak, node=node)
                    self.record.add("search", t0=t0, node=node.name, cached=node is cache, leak=leak, got=got, msg=msg)

    # Revised changes, and approvals.

    def reviser(self, repo):
        """Pushes versions of one change, each with a file of its own. Between them come approvals, vetoes and withdrawals."""
        name, author = f"change{next(self.store.serial)}", self.staff["author"]
        for version in range(choice([1, 2, 3])):
            file = f"{name}/{version}"
            new, request = request_for(self.stores[repo], "refs/for/reviewed", self.roots[repo], {file: os.urandom(9)})
            with self.via() as node:
                t0 = self.record.now()
                if chance() < 0.5:
                    result, msg = self.deliver(author, repo, "-o", f"change={name}", f"{new}:{request['ref']}", node=node)
                else:
                    status, answer, _ = self.ask(author, "POST", f"repos/{repo}/commits", request | {"options": [f"change={name}"]}, node)
                    result, msg = result_of(status, answer), answer.get("error", "")
            self.record.add("version", t0=t0, node=node.name, repo=repo, change=name, file=file, result=result, msg=msg)
            acts = choice([[], [], ["own"], ["approve"], ["approve"], ["veto", "approve"], ["approve", "withdraw"], ["withdraw", "approve"]]) if result == "ok" else []
            for act in acts:
                approval = "POST", f"repos/{repo}/queue/{new}/approvals?branch=reviewed", {}
                call = {"own": (author, *approval), "approve": (self.staff["ann"], *approval), "withdraw": (author, "DELETE", f"repos/{repo}/queue/{new}?branch=reviewed"),
                        "veto": (self.staff["bob"], "POST", f"/api/v3/repos/coppice/{repo}/statuses/{new}", {"state": "failure", "context": "review"})}[act]
                t0, (status, answer, node) = self.record.now(), self.ask(*call)
                self.record.add("review", t0=t0, node=node.name, file=file, act=act, result=result_of(status, answer), msg=answer.get("error"))
        self.owed += [(repo, new)] * (acts == ["approve"])

    # An owner of hundreds of refs.

    def move_estate(self, repo, tips):
        self.estates[repo] |= tips
        self.run("git", "-C", self.stores[repo].path, "update-ref", "--stdin", stdin="".join(f"update {ref} {tip}\n" for ref, tip in tips.items()).encode())

    def roll_call(self, why, who, repo, due, how):
        """Records what a fetch or a push is shown of some refs whose tips are known."""
        with self.via() as node:
            t0, url = self.record.now(), self.url(node, who, f"{repo}.git")
            _, _, _, packets = self.git(self.stores[repo].path, *["ls-remote", url] if how == "fetch" else ["push", "--dry-run", url, f"{self.roots[repo]}:{MAIN}"])
        text = "\n".join(p for p in packets if re.match("ls-remote<" if how == "fetch" else "git<", p))
        if re.search(r"(?m)< \w{40,} .*\n\S+< 0000$", text):
            shown = {ref: "unread" if oid.startswith(NOT_READ) else oid for oid, ref in re.findall(r"< (\w{40,}) (refs/[\w/-]+)", text)}
            self.record.add("roll", t0=t0, node=node.name, repo=repo, why=why, how=how, due=dict(due), refs={ref: shown[ref] for ref in due if ref in shown})
            return shown

    def magnate(self):
        """Moves some of its branches by `git push origin :`, and one by a lease. A stranger fetches another by name. No one else moves them."""
        repo, who = choice(FORMATS), self.clerk("magnate")
        tips, advance = self.estates[repo], lambda ref: self.stores[repo].commit([tips[ref]], {"estate": os.urandom(9)})[0]
        self.move_estate(repo, {ref: advance(ref) for ref in random.sample(list(tips), choice([1, 3, 25]))})
        if self.deliver(who, repo, ":")[0] != "ok":
            return
        self.roll_call("owned", choice([who, self.staff["ann"]._replace(user=who.user)]), repo, tips, choice(["fetch", "push"]))
        stranger, ref = self.clerk(), choice(list(tips))
        if self.grab(stranger, repo, ref)[0] == "given":
            self.roll_call("named", stranger, repo, {ref: tips[ref], MAIN: self.roots[repo]}, choice(["fetch", "push", "push"]))
        new, true = advance(ref), chance() < 0.6
        with self.via() as node:
            t0, url, lease = self.record.now(), self.url(node, who, f"{repo}.git"), tips[ref] if true else choice(["", new])
            code, out, err, packets = self.git(self.stores[repo].path, "push", "--porcelain", f"--force-with-lease={ref}:{lease}", url, f"{new}:{ref}")
        unread = any(NOT_READ in packet and re.search(ref + r"\b", packet) for packet in packets)
        self.record.add("lease", t0=t0, node=node.name, repo=repo, ref=ref, true=true, ok=code == 0, unread=unread, msg=out[-200:] + err)
        self.move_estate(repo, {ref: new})

    # Object formats.

    def rivals(self):
        """A first push of each format goes to a new repository at once."""
        repo = f"either{next(self.store.serial)}"
        if self.ask(self.admin, "POST", "repos", {"name": repo})[0] != 200:
            return
        push = lambda kind: self.deliver(self.admin, kind, f"{self.roots[kind]}:{H}{kind}", to=repo)[0]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            results = dict(zip(FORMATS, pool.map(push, FORMATS)))
        code, out, _, _ = self.git(self.folder, "ls-remote", "--refs", self.url(choice(self.cluster.nodes), self.admin, f"{repo}.git"))
        if code == 0:
            self.record.add("rivals", repo=repo, results=results, shown=[ref.removeprefix(H) for ref in out.split()[1::2]])
        self.order("repo", "delete", repo, "--yes")

    # The distant cache.

    @contextlib.contextmanager
    def cache(self, name):
        """Runs a cache on the folder of that name. It goes by its node's name, so every rule asks of it what it asks of that node."""
        node = choice([n for n in self.cluster.nodes if n.process and not n.avoid] or self.cluster.nodes)
        front = types.SimpleNamespace(name=node.name, port=self.cluster.options.ports + CACHE_PORTS[name], busy=0, upstream=node)
        with open(f"{self.cluster.folder}/{name}.log", "a") as log:
            child = subprocess.Popen([self.cluster.options.binary, "cache", f"--upstream=http://127.0.0.1:{node.port}", f"--dir={self.folder}/{name}",
                                      f"--http=127.0.0.1:{front.port}", "--disk=64MiB"], env=self.env, stdout=log, stderr=log, start_new_session=True)
        self.children.add(child)

        def listens():
            with quiet(OSError), socket.create_connection(("127.0.0.1", front.port)):
                return True
        try:
            wait_for(lambda: listens() or child.poll() is not None, PATIENCE)
            yield front
            self.record.add("cache", node=node.name, exit=child.poll())
        finally:
            child.kill()
            child.wait()
            self.children.discard(child)

    def office(self):
        """The usual clients work through a cache whose disk may be lost or rotten. A token that it has served is revoked."""
        luck, repo, folder = chance(), choice(FORMATS), f"{self.folder}/office"
        shutil.rmtree(folder, ignore_errors=True) if luck < 0.15 else None
        for path in glob.glob(f"{folder}/**", recursive=True) if luck > 0.7 else ():
            with quiet(OSError, ValueError), open(path, "r+b") as file:
                file.seek(random.randrange(os.path.getsize(path)))
                file.write(b"?")
        with self.cache("office") as cache:
            who, serves = self.writer._replace(user="office"), lambda: cache.upstream in self.cluster.nodes and not cache.upstream.avoid
            for client in random.choices([self.fetcher, self.fetcher, self.pusher, self.poster], k=6):
                client(who, node=cache) if serves() else None
            visitor = self.token(f"visitor{next(self.store.serial)}", "read", repo)
            if visitor and self.grab(visitor, repo, MAIN, node=cache)[0] == "given" and self.order("token", "revoke", visitor.name):
                t0, (got, msg) = self.record.now(), self.grab(visitor, repo, MAIN, node=cache)
                self.record.add("visit", t0=t0, node=cache.name, got=got, msg=msg)
