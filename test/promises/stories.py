"""Clients that take a few steps in a fixed order, which random requests seldom do. Like the others, they judge nothing."""
import os, random, time
from random import choice, random as chance
from clients import CLASHING, H, HOT, TAGS, TEAM, ZERO, Clients
from cluster import wait_for
from rules import MAIN

OWN_REFS, COPIES = 20, 4  # more than a push is shown by hints; backups that a run restores while nodes fail
LASTING = [f"{H}{name}" for name in "main hot/ team/ stale/ dir/ agents/ claims/ undo/ locked/".split()] + ["refs/tags/"]  # all but ttl/
BY_NAME = "fetch", "--keep", "--no-tags", "--depth=1", "URL"


def one_branch(ref):
    return f"branch/{ref.split('/', 2)[2]}/~/r.git"


class Stories(Clients):
    def begin(self, large):
        super().begin(large)
        self.renewed, self.kept, self.copies = self.token("renewed"), [], []
        for name in "o0", "o1":
            self.spawn(self.owner, name, {}, rest=0.2)
        for story, rest in (self.heir, 1), (self.launcher, 0.5), (self.minter, 2), (self.prover, 1), (self.citizen, 0.2), (self.citizen, 0.2):
            self.spawn(story, rest=rest)
        self.spawn(self.archivist, rest=20)

    def read_back(self):
        for copy in self.copies:
            self.read_copy(*copy)
        super().read_back()
        self.back_up(owed=True)

    def newcomer(self, who=None):
        return (who or self.writer)._replace(user=f"n{next(self.store.serial)}")

    def create(self, who):
        """Makes an unlisted branch, and returns its name if that was acknowledged."""
        ref = f"{H}agents/{who.user}/{next(self.store.serial)}"
        return ref if self.post(who, ref, ZERO, *self.make(ref, False)) == "ok" else None

    def survey(self, who, **expected):
        return self.fetch(who, self.folder, "ls-remote", "URL", check=False, covers=["refs/"], **expected)

    def owner(self, name, fetched):
        """Works on branches that no other name pushes, fetches another's by name, and then lists, each time with any credential."""
        own, who = [f"{H}agents/{name}/{i}" for i in range(OWN_REFS)], self.writer._replace(user=name)
        self.pusher(choice([who, who, self.renewed])._replace(user=name), own)
        if chance() < 0.2:
            with self.scratch() as where:
                ref, began = f"{H}claims/{int(self.record.now()) - 2}", self.record.now()
                if self.fetch(who, where, *BY_NAME, f"{ref}:{H}x", names=[ref], check=False):
                    fetched[ref] = [began, self.record.now()]
        self.survey(choice([who, self.renewed, self.reader])._replace(user=name), user=name, owned=own, fetched=dict(list(fetched.items())[-3:]))

    def heir(self):
        """A branch has a maker and up to three other pushers. Each is listed it. Strangers try to delete it, and then an owner does."""
        if not (ref := self.create(maker := self.newcomer())):
            return
        tip, owners = self.seen[ref], [maker]
        for who in maker, self.newcomer():
            new, objects, _ = self.store.commit([tip], {"claim": os.urandom(9)})
            self.post(who, ref, ZERO, new, objects, how="lease")
        for _ in range(random.randrange(4)):
            who, (new, objects, _) = self.newcomer(choice([self.writer, self.renewed])), self.store.commit([tip], {"help": os.urandom(9)})
            if self.post(who, ref, tip, new, objects) != "ok":
                break
            tip, owners = new, owners + [who]
        for who in owners:
            self.survey(choice([who, self.renewed, self.reader])._replace(user=who.user), owned=[ref], only=[ref])
        for who in self.newcomer(), self.renewed._replace(user=maker.user):
            with self.scratch() as where:
                self.fetch(who, where, *BY_NAME, f"{ref}:{H}x", names=[ref], check=False)
            who, folder = who._replace(banned="pruned"), choice([ref[:ref.rindex("/") + 1], f"{H}agents/"])
            spared = [f"^{H}*NOT_ALL_REFS_ARE_SHOWN"] * random.randrange(2)
            choice([lambda: self.post(who, ref, tip, ZERO, []), lambda: self.push(who, {ref: ZERO}),
                    lambda: self.push(who, {}, "--prune", f"{folder}*:{folder}*", *spared, pruned=[ref] * (folder == f"{H}agents/" and not spared))])()
        self.survey(maker, owned=[ref], only=[ref])
        self.post(choice(owners), ref, tip, ZERO, [], entitled="pruned")

    def launcher(self):
        """Someone new lists and changes a ref, which may be another's and unlisted, through the URL for that ref alone."""
        ref, who = choice([choice(HOT + TEAM + CLASHING + TAGS), f"{H}claims/{max(0, int(self.record.now()) - 5)}"]), self.newcomer()
        exact = {"path": one_branch(ref), "exact": [ref, MAIN]}
        self.fetch(choice([who, self.reader]), self.folder, *choice([[], ["-c", "protocol.version=0"]]), "ls-remote", "URL", check=False, **exact)
        lease = f"--force-with-lease={ref}:{self.seen.get(ref, ZERO).replace(ZERO, '')}"
        choice([lambda: self.push(who, {ref: choice([ZERO, self.make(ref, False)[0]])}, lease, how="lease", entitled="exact", **exact),
                lambda: self.push(who, {ref: self.make(ref, False)[0]}, "--force", how="lease", entitled="exact", **exact),
                lambda: self.post(who, ref, ZERO, *self.make(ref, True), how="lease", path=exact["path"]),
                lambda: self.push(who._replace(banned="exact"), {f"{H}both/a": self.make(ref, False)[0]}, **exact)])()

    def mint(self, parent, node=None, **grant):
        with self.via(node) as node:
            t0, (status, answer) = self.record.now(), self.cluster.call(node, "POST", "tokens", {"access": "write", "repo": "r"} | grant, parent.token)
        self.record.add("catalog", t0=t0, node=node.name, result="ok" if status == 200 else "refused", grant=grant, banned=parent.banned)
        self.tokens += [answer["token"]] if status == 200 else []
        return (parent._replace(token=answer["token"]), answer["id"]) if status == 200 else (None, None)

    def minter(self):
        """A token mints two, and one of those a third. Each keeps to its grant, and a revocation ends just what descends from it."""
        if not (root := self.token(f"root{next(self.store.serial)}", refs=[f"{H}agents/*"])):
            return
        root = self.newcomer(root)
        (child, child_id), (sibling, _), (brief, _) = self.mint(root, refs=[f"{H}agents/{root.user}/*"]), self.mint(root), self.mint(root, ttl="1s")
        minted, grandchild = self.record.now(), child and self.mint(child)[0]
        if not (grandchild and sibling and brief and (ref := self.create(grandchild))):
            return
        for node in self.cluster.nodes:
            self.spawn(self.look, choice([child, grandchild, sibling]), ref, node)
        self.trespass(choice([child, grandchild])._replace(banned="minted"), f"{H}agents/beyond/{root.user}")
        self.mint(grandchild._replace(banned="minted"), **choice([{"refs": [f"{H}agents/*"]}, {"repo": "other"}, {"access": "admin", "repo": ""}]))
        self.survey(root, owned=[ref])
        self.end(child_id, choice([root.token, child.token, None]), [child, grandchild], ref)
        self.post(sibling, ref, self.seen[ref], ZERO, [], entitled="minted")
        time.sleep(max(0, minted + 3 - self.record.now()))
        self.spy(brief._replace(banned="minted"))
        self.end(root.name, None, [sibling], ref)

    def end(self, name, by, heirs, ref):
        """Revokes a token, and at once tries those that descend from it on every node."""
        if self.cluster.call(choice(self.cluster.nodes), "DELETE", f"tokens/{name}", token=by, timeout=5)[0] == 200:
            for node in self.cluster.nodes:
                who = choice(heirs)._replace(banned="minted")
                self.spawn(*choice([(self.trespass, who, ref, node), (self.spy, who, node), (self.outlive, who, ref, node)]))

    def outlive(self, who, ref, node):
        """A node that is cut off may still mint for a revoked token, but what it mints must be dead too."""
        if child := self.mint(who._replace(banned=None), node)[0]:
            for node in self.cluster.nodes:
                self.trespass(child._replace(banned="minted"), ref, node)

    def prover(self):
        """Asks by id for a commit inside a branch that never moves, at once or much later, and for a commit that no one has sent."""
        who = self.newcomer()
        ref, (inner, objects, _) = f"{H}agents/{who.user}/kept", self.store.commit([choice(self.trunk)], {"inner": os.urandom(9)})
        tip, more, _ = self.store.commit([inner], {"outer": os.urandom(9)})
        if self.post(who, ref, ZERO, tip, objects + more, choice(["whole", "hang up"])) != "ok":
            self.look(self.reader, ref)
        self.kept += [tip, inner] * (self.seen.get(ref) == tip)
        wishes = [(choice(self.kept[-2:]), True), (choice(self.kept), True)] if self.kept else []
        for wanted, exists in wishes + [(os.urandom(20).hex(), False)] * (chance() < 0.3):
            with self.scratch() as where:
                self.fetch(self.newcomer(self.reader), where, *BY_NAME, wanted, wants=wanted, since=-1e9, check=False, facts={"exists": exists})

    def citizen(self):
        """Someone's day at one node: clone, push, push again, pull, force, fetch by name and delete. No one else touches the branch."""
        with self.via() as node, self.scratch(init=False) as where:
            who = self.writer._replace(user=f"d{random.randrange(60)}")
            ref, wide = f"{H}agents/{who.user}/{next(self.store.serial)}", {"node": node, "covers": ["refs/"], "check": False}
            commit, trunk = lambda base: self.store.commit([base], {"day": os.urandom(9)})[0], self.trunk[-1]
            push, second = lambda new, *flags: self.push(who, {ref: new}, *flags, node=node) == "ok", commit(first := commit(trunk))
            for step, do in {
                    "clone": lambda: self.fetch(who, where, "clone", "--bare", "--depth=1", "URL", ".", **wide),
                    "create": lambda: push(first),
                    "extend": lambda: push(second),
                    "pull": lambda: self.fetch(who, where, "fetch", "--depth=1", "URL", f"+{H}*:{H}*", owned=[ref], **wide),
                    "force": lambda: push(commit(trunk), f"--force-with-lease={ref}:{second}"),
                    "fetch": lambda: self.fetch(self.reader, where, "fetch", "--depth=1", "URL", ref, node=node, names=[ref], check=False),
                    "delete": lambda: push(ZERO)}.items():
                t0, ok = self.record.now(), bool(do())
                self.record.add("errand", t0=t0, node=node.name, step=step, ref=ref, ok=ok, msg="" if ok else self.last.words)
                if not ok:
                    return

    def archivist(self):
        if len(self.copies) < COPIES * self.record.now() / (self.cluster.options.minutes * 60) and self.record.now() > 20:
            self.back_up(owed=False)

    def back_up(self, owed):
        """Adds a backup to one folder, and restores it. Either may fail while nodes do, and is then run again, as the guide says."""
        folder, name, t0 = f"{self.folder}/backups", f"copy{next(self.store.serial)}", self.record.now()
        run = lambda *args: wait_for(lambda: self.cluster.command(choice(self.cluster.nodes), *args), 0 if owed else 240)
        taken, t1 = run("backup", "r", folder), self.record.now()
        ok = taken and self.cluster.command(self.cluster.nodes[0], "backups", "verify", folder) and run("restore", name, folder)
        self.record.add("backup", t0=t0, ok=ok and self.read_copy(name, t0, t1))
        self.copies += [(name, t0, t1)] * ok

    def read_copy(self, name, t0, t1):
        """A restored repository is a read of the original, which lasted as long as its backup did."""
        with self.scratch(init=False) as where:
            who = self.writer._replace(token=self.cluster.admin)
            clone = lambda: self.git(where, "clone", "--mirror", self.url(choice(self.cluster.nodes), who, f"~/{name}.git"), "copy")[0] == 0
            cloned, words, where = wait_for(clone, 120), self.last.words, f"{where}/copy"
            code, out, err, _ = self.git(where, "fsck", "--strict", "--no-dangling")
            refs = dict(line.split() for line in self.git(where, "for-each-ref", "--format=%(refname) %(objectname)")[1].splitlines())
        self.record.add("copy", t0=t0, t1=t1, name=name, refs=refs, covers=LASTING, fsck=words if not cloned else (out + err)[-400:] if code else "")
        return cloned
