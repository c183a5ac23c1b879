"""A cluster of node processes, the proxies between them, and the faults that are played on it."""
import contextlib, glob, http.client, json, mmap, os, random, shutil, signal, socket, struct, subprocess, sys, threading, time
from disks import Disk

GRACE, PATIENCE, MAX_NODES = 10, 120, 48  # seconds; seconds in which a cluster must heal; names that a run can use up
SETTLE = 5  # seconds after a node or a link fails or returns in which ordinary requests may still fail
HOLD, FIREWALL, RESET = 1, 2, 4  # what a link from a to b does: holds a's bytes; holds connections that a made; breaks them
STALL = 0.25  # seconds from which a delay that the checker itself causes is recorded
quiet = contextlib.suppress


def stalled(folder, who, what, since):
    """Notes a delay that no fault asked for. Every process of the checker appends to one file, and all read one clock."""
    if (now := time.monotonic()) - since > STALL:
        with quiet(OSError), open(f"{folder}/stalls.jsonl", "a") as file:
            file.write(json.dumps({"who": who, "what": what, "t0": since, "t1": now}) + "\n")


def pulse(folder, who):
    """Finds when a thread of this process that is ready to run cannot, for want of a core or of Python's lock."""
    while True:
        due = time.monotonic() + 0.05
        time.sleep(0.05)
        stalled(folder, who, "did not run", due)


def switchboard(path):
    """Memory that the checker shares with its proxies: the state of each link, and the pid of each node."""
    with open(path, "r+b") as file:
        memory = memoryview(mmap.mmap(file.fileno(), 0))
    return memory[:MAX_NODES ** 2], memory[MAX_NODES ** 2:].cast("i")


def caller(connection, pids, owners):
    """Which node made a connection. The kernel names the socket at its other end, and /proc says who has that.

    One search fills `owners` for all the connections that are waiting."""
    hosts, ports = zip(connection.getpeername(), connection.getsockname())
    query = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + struct.pack(
        ">HH", *ports) + b"".join(socket.inet_aton(host) + bytes(12) for host in hosts) + bytes(4) + b"\xff" * 8
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(query), 20, 1, 0, 0) + query)
        name = "socket:[%d]" % struct.unpack_from("=I", kernel.recv(4096), 84)
    if name not in owners and name != "socket:[0]":
        owners.clear()
        for node, pid in enumerate(pids):
            with quiet(OSError):
                for fd in os.listdir(f"/proc/{pid}/fd") if pid else ():
                    with quiet(OSError):
                        owners[os.readlink(f"/proc/{pid}/fd/{fd}")] = node
    if name not in owners:
        raise OSError("the caller has gone")
    return owners[name]


def proxy(board, host, me, listen, target):
    """Stands at a node's advertised address. It runs as a process of its own."""
    (links, pids), searching, owners = switchboard(board), threading.Lock(), {}
    here = os.path.dirname(board), f"the proxy of n{me}"
    threading.Thread(target=pulse, args=here, daemon=True).start()

    def pump(source, sink, link, dialled):
        with quiet(OSError):
            while True:
                data = source.recv(1 << 16)
                while links[link] & HOLD or links[dialled] & FIREWALL:
                    time.sleep(0.02)
                if not data or links[link] & RESET:
                    break
                sink.sendall(data)
        for end in source, sink:
            with quiet(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve(near, accepted):
        with quiet(OSError, struct.error), near, socket.create_connection(("127.0.0.1", target)) as far:
            with searching:  # Many searches at once would starve the pumps.
                peer = caller(near, pids, owners)
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            inward, outward = peer * MAX_NODES + me, me * MAX_NODES + peer
            back = threading.Thread(target=pump, args=(far, near, outward, inward))
            back.start()
            stalled(*here, f"held a new connection from n{peer}", accepted)
            pump(near, far, inward, inward)
            back.join()

    server = socket.create_server((host, listen), backlog=512)
    while True:
        threading.Thread(target=serve, args=(server.accept()[0], time.monotonic()), daemon=True).start()


def wait_for(holds, seconds):
    deadline = time.monotonic() + seconds
    while not (held := holds()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return held


class Node:
    def __init__(self, number, zone, roles, folder, ports, host, disk):
        self.number, self.zone, self.roles, self.name = number, zone, roles, f"n{number}"
        self.disk, self.log, self.old = disk and Disk(f"{folder}/disks/n{number}"), f"{folder}/n{number}.log", f"{folder}/n{number}.old"
        self.dir, self.port, self.address = f"{self.disk.root if disk else folder}/n{number}", ports + number, f"{host}:{ports + 100 + number}"
        self.process, self.busy, self.avoid = None, 0, False


class Cluster:
    def __init__(self, options, folder, record):
        self.options, self.folder, self.record, self.random = options, folder, record, random.Random(options.seed)
        self.env = os.environ | {"COPPICE_SECRET": os.urandom(32).hex(), "GOMAXPROCS": "4", "COPPICE_TINY_LIMITS": str(int(options.tiny))}
        self.admin = subprocess.check_output([options.binary, "node", "token"], env=self.env, text=True).strip()
        with open(f"{folder}/board", "wb") as file:
            file.write(bytes(MAX_NODES ** 2 + 4 * MAX_NODES))
        self.links, self.pids = switchboard(f"{folder}/board")
        self.nodes, self.everyone, self.proxies, self.founded, self.grown = [], [], [], False, False
        self.patience, self.closed = PATIENCE, False
        self.probe = lambda nodes: None  # the clients set this: it sends a burst of requests to some nodes

    def found(self):
        for i in range(self.options.nodes):
            self.add(f"z{i % 3}")
        self.start(*self.nodes)
        self.founded = self.heal("founding")

    def close(self):
        self.closed = True
        for process in [node.process for node in self.everyone if node.process] + self.proxies:
            process.kill()
            process.wait()
        for disk in filter(None, (node.disk for node in self.everyone)):
            disk.unmount()

    def add(self, zone, roles="gateway,refs,packs,worker"):
        host = f"127.0.0.{1 + len(self.everyone) * self.options.machines}"  # Nodes that advertise one host count as one machine.
        node, ports = Node(len(self.everyone), zone, roles, self.folder, self.options.ports, host, self.options.disks), self.options.ports
        arguments = f"{self.folder}/board", host, node.number, ports + 100 + node.number, ports + 50 + node.number
        self.proxies.append(subprocess.Popen([sys.executable, "-B", __file__, *map(str, arguments)]))
        self.everyone.append(node)
        self.nodes = self.nodes + [node]
        threading.Thread(target=self.watch, args=(node,), daemon=True).start()
        return node

    def start(self, *nodes):
        for node in nodes:
            peers = [n for n in self.nodes if n is not node and "refs" in n.roles] if self.founded else self.nodes[:3]
            flags = {"name": node.name, "zone": node.zone, "roles": node.roles, "dir": node.dir, "http": f"127.0.0.1:{node.port}",
                     "listen": f"127.0.0.1:{node.port + 50}", "advertise": node.address, "peers": ",".join(n.address for n in peers),
                     "expect": self.options.nodes, "grace": f"{GRACE}s", "cache-memory": 16, "cache-disk": 16, "checkout-disk": 32}
            if node.disk:  # What the checker has done to the folder must outlast the next cut.
                node.disk.sync()
            with open(node.log, "a") as log:
                node.process = subprocess.Popen([self.options.binary, "node", *(f"--{k}={v}" for k, v in flags.items())],
                                                env=self.env, stdout=log, stderr=log, start_new_session=True)
            self.pids[node.number] = node.process.pid
            self.record.add("step", what="start", node=node.name)

    def kill(self, *nodes):
        for node in nodes:
            self.record.add("process", node=node.name, exit=node.process.poll())
            node.process.kill()
        for node in nodes:
            node.process.wait()
            node.process, self.pids[node.number] = None, 0
        for step in Disk.cut_power, Disk.restore_power:
            for disk in filter(None, (node.disk for node in nodes)):
                step(disk)

    def call(self, node, method, path, body=None, token=None, timeout=60):
        """One call of the API. With no answer, the status is 0."""
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout)) as link:
                link.request(method, path if path[0] == "/" else "/api/v1/" + path, json.dumps(body) if isinstance(body, dict) else body,
                             {"Authorization": f"Bearer {token or self.admin}", "Content-Type": "application/json"})
                answer = link.getresponse()
                text = answer.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": "TIMEOUT" if isinstance(error, TimeoutError) else repr(error)}
        with quiet(ValueError, IndexError):
            return answer.status, json.loads(text.split("\n")[-1])
        return answer.status, {"error": text}

    def command(self, node, *args):
        """Runs the program as an administrator would, and returns whether it succeeded."""
        t0, env = self.record.now(), {"COPPICE_URL": f"http://127.0.0.1:{node.port}", "COPPICE_TOKEN": self.admin}
        try:
            done = subprocess.run([self.options.binary, *args], env=env, text=True, capture_output=True, timeout=PATIENCE)
            ok, words = done.returncode == 0, done.stdout[-300:] + done.stderr[-400:]
        except subprocess.TimeoutExpired:
            ok, words = False, "TIMEOUT"
        self.record.add("command", t0=t0, node=node.name, what=args[:2], ok=ok, msg=words)
        return ok

    def watch(self, node):
        """Records over and over what a node says of itself and of the groups."""
        while node in self.nodes and not self.closed:
            t0, ready, status = self.record.now(), self.call(node, "GET", "/readyz", timeout=5)[0] == 200, self.call(node, "GET", "status", timeout=10)[1]
            groups, advice = status.get("groups", []), " ".join(status.get("advice") or ())
            self.record.add("status", t0=t0, node=node.name, ready=ready, leaders={g["name"]: g.get("leader") for g in groups},
                            waiting=[g["name"] for g in groups if g.get("resumes_without")],
                            advised=[verb for verb in ("resume", "recover") if f"coppice {verb}" in advice])
            time.sleep(0.7)

    def insist(self, method, path, body=None):
        """An administrator's call, repeated through any node until it succeeds. It returns the last answer."""
        answers = []
        if not wait_for(lambda: answers.append(self.call(random.choice(self.nodes), method, path, body)) or answers[-1][0] == 200, self.patience):
            self.record.add("healed", after=f"{method} {path}", ok=False, status=answers[-1][1])
            self.patience = 0  # A cluster that is broken for good must not hold up each later call too.
        return answers[-1]

    def heal(self, after, but=()):
        """Waits for "healthy". With `but`, it waits until every group is whole, and every other node has rebuilt itself."""
        others, began, status = [n for n in self.nodes if n not in but], self.record.now(), {}

        def healthy():
            status.clear()
            status.update(self.call(random.choice(others), "GET", "status", timeout=10)[1])
            ready = {n["name"] for n in status.get("nodes", []) if n["state"] == "ready"} == {n.name for n in others}
            return ready and (status["health"] == "healthy" or bool(but) and all(g["health"] == "healthy" for g in status["groups"]))
        ok = bool(wait_for(healthy, PATIENCE))
        self.record.add("healed", t0=began, after=after, ok=ok, status=None if ok else status)
        return ok

    # The parts of faults.

    def groups(self):
        return self.call(self.nodes[0], "GET", "status")[1].get("groups", [])

    def minority(self):
        """One node or one whole zone. Half the time it has a leader."""
        leaders = {group.get("leader") for group in self.groups()}
        order, led, whole = self.random.sample(self.nodes, len(self.nodes)), self.random.random() < 0.5, self.random.random() < 0.5
        first = next((n for n in order if n.name in leaders), order[0]) if led else order[0]
        return self.zone(first.zone) if whole else [first]

    def zone(self, name):
        return [n for n in self.nodes if n.zone == name]

    def hold(self, kind, victims, least=0):
        """Lets a fault last, often beyond the grace period, and until the other nodes have been seen to work."""
        began, names = self.record.now(), [n.name for n in victims]
        time.sleep(max(least, self.random.uniform(2, 8) + self.random.choice([0, GRACE * 1.3])))
        wait_for(lambda: self.record.progress(began, names), 45)
        self.probe(victims)
        time.sleep(0.5)
        self.record.add("fault", t0=began, kind=kind, nodes=names)

    @contextlib.contextmanager
    def span(self, op, **facts):
        began = self.record.now()
        yield
        self.record.add(op, t0=began, **facts)

    @contextlib.contextmanager
    def frozen(self, nodes):
        began = self.record.now()
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        yield
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)
        self.record.add("frozen", t0=began, nodes=[n.name for n in nodes])

    @contextlib.contextmanager
    def cut(self, victims, out=HOLD, back=HOLD, others=None):
        """Afterwards, what was held up either arrives late or is lost."""
        pairs = [(a.number, b.number) for a in victims for b in others or self.nodes if b not in victims]
        with self.span("cut", out=out, back=back, nodes=[n.name for n in victims], others=[n.name for n in others or ()]):
            for step in (out, back), None, *[(RESET, RESET)] * self.random.randrange(2), (0, 0):
                for a, b in pairs if step else ():
                    self.links[a * MAX_NODES + b], self.links[b * MAX_NODES + a] = step
                time.sleep(0.1) if step else (yield)

    def snapshot(self, nodes):
        """Keeps a copy of each node's folder. Half the time an earlier copy stays instead."""
        for node in nodes:
            if self.random.random() < 0.5 or not os.path.exists(node.old):
                shutil.rmtree(node.old, ignore_errors=True)
                with self.frozen([node]):
                    time.sleep(0.05)
                    subprocess.run(["cp", "-a", "--sparse=always", node.dir, node.old], check=True)

    def replace_disk(self, nodes, old):
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(node.dir)
            if old:
                subprocess.run(["cp", "-a", node.old, node.dir], check=True)
            self.record.add("step", what="old disk" if old else "empty disk", node=node.name)

    def remove(self, node):
        began, (status, answer) = self.record.now(), self.insist("DELETE", f"nodes/{node.name}")
        left = status == 200 and wait_for(lambda: node.process.poll() is not None, 2 * PATIENCE)
        self.record.add("healed", t0=began, after=f"removal of {node.name}", ok=left, status=answer)
        if left:
            self.nodes, node.process, self.pids[node.number] = [n for n in self.nodes if n is not node], None, 0
            for folder in node.dir, node.old:
                shutil.rmtree(folder, ignore_errors=True)

    # The faults. None loses more than a minority of the disks at once.

    def fault_kill(self):
        self.kill(*(victims := self.minority()))
        self.hold("kill", victims)
        for _ in range(self.random.randrange(3)):  # and again while they start
            self.start(*victims)
            time.sleep(self.random.uniform(0.1, 1.5))
            self.kill(*victims)
        self.start(*victims)

    def fault_pause(self):
        with self.frozen(victims := self.minority()):
            self.hold("pause", victims)

    def fault_isolate(self):
        with self.cut(victims := self.minority()):
            self.hold("isolate", victims)

    def fault_one_way(self):
        out, back = self.random.choice([(HOLD, 0), (0, HOLD), (FIREWALL, 0), (0, FIREWALL)])
        with self.cut(victims := self.minority(), out, back):
            self.hold("one-way", victims)

    def fault_one_link(self):
        """One node and the catalog's leader cannot reach each other, and both reach all the rest."""
        leader = next((n for n in self.nodes for g in self.groups() if g["name"] == "catalog" and g.get("leader") == n.name), self.nodes[0])
        other = self.random.choice([n for n in self.nodes if n is not leader])
        with self.cut([other], others=[leader]):
            self.hold("one link", [other, leader], least=SETTLE + 8)

    def fault_two_apart(self):
        """One node is dead, and another that shares no group with it crashes and returns. With three nodes there is no such other."""
        groups, dead = [{m["node"] for m in g["members"]} for g in self.groups()], self.random.choice(self.nodes)
        apart = [n for n in self.nodes if n.zone != dead.zone and not any({n.name, dead.name} <= g for g in groups)] if groups else []
        self.kill(dead)
        for other in self.random.sample(apart, len(apart))[:1]:
            time.sleep(3)
            self.kill(other)
            self.start(other)
            wait_for(lambda: self.call(other, "GET", "/readyz")[0] == 200, PATIENCE)
        self.hold("two apart", [dead], least=SETTLE + 8)
        self.start(dead)

    def fault_flap(self):
        """Brief pauses and cuts, each of a minority, so that many requests lose their replies."""
        for _ in range(10):
            victims = self.zone(f"z{self.random.randrange(3)}")
            others = self.random.choice([None, self.zone(f"z{self.random.randrange(3)}")])
            with self.frozen(victims) if self.random.random() < 0.4 else self.cut(victims, HOLD, self.random.choice([0, HOLD]), others):
                time.sleep(self.random.uniform(0.2, 1.5))
            time.sleep(self.random.uniform(0, 0.5))

    def fault_deposed(self):
        """Leaders are frozen and cut off until they have been replaced. They wake to requests that have waited, still cut off, or crash."""
        for _ in range(3):
            leaders = [g.get("leader") for g in self.groups() if g["name"] != "catalog"]
            victims = self.zone(self.random.choice([n for n in self.nodes if n.name in leaders] or self.nodes).zone)
            with self.cut(victims):
                with self.frozen(victims):
                    time.sleep(self.random.uniform(2, 5))
                    self.probe(victims)
                    time.sleep(0.3)
                time.sleep(self.random.uniform(0.1, 1.5))
            if self.random.random() < 0.5:
                self.kill(*victims)
                self.start(*victims)
            self.heal("a leader was deposed")

    def fault_empty_disk(self, old=False):
        victims = self.minority()
        if old:
            self.snapshot(victims)
            time.sleep(self.random.uniform(1, 5))
        self.replace_disk(victims, old)
        if self.random.random() < 0.5:
            self.hold("lost disk", victims)
        self.start(*victims)

    def fault_old_disk(self):
        self.fault_empty_disk(old=True)

    def fault_rot(self):
        """Bits flip among a minority's packs as they run, and their caches go. Then `fsck` reads every copy, as a daily scrub would."""
        with self.frozen(victims := self.minority()):
            for node in victims:
                shutil.rmtree(f"{node.dir}/cache", ignore_errors=True)
                for path in glob.glob(f"{node.dir}/packs/**", recursive=True):
                    with quiet(OSError, ValueError), open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
                        for _ in range(min(1 + len(data) // 50_000, 200)):
                            data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        self.hold("rot", victims)
        for repo in [repo["name"] for repo in self.insist("GET", "repos")[1]["repos"]]:
            code, report = self.call(self.nodes[0], "POST", f"repos/{repo}/fsck", timeout=PATIENCE)  # It may have been deleted since.
            self.record.add("healed", after=f"fsck of {repo}", ok=report.get("ok", code == 404), status=report)

    def fault_amnesia(self):
        """Two zones take writes. One then forgets them and the other freezes, as the third, which never had them, returns."""
        behind, forgetful, keeper = (self.zone(f"z{i}") for i in self.random.sample(range(3), 3))
        self.snapshot(forgetful)
        with contextlib.ExitStack() as later:
            with self.cut(behind):
                self.hold("isolate", behind)
                later.enter_context(self.frozen(keeper))
                self.replace_disk(forgetful, old=self.random.random() < 0.7)
            self.start(*forgetful)
            time.sleep(self.random.uniform(4, 8))
            self.probe(self.nodes)
            time.sleep(1)

    def fault_sleeper(self):
        """A gateway sleeps in mid-request while its peers' disks are rolled back, one zone after another."""
        self.start(gateway := self.add("z0", roles="gateway"))
        if self.heal("a gateway joined"):
            zones = [[n for n in self.zone(f"z{i}") if n is not gateway] for i in self.random.sample(range(3), 3)]
            self.snapshot(sum(zones, []))
            time.sleep(3)
            self.probe([gateway])
            time.sleep(self.random.uniform(0, 0.1))
            with self.frozen([gateway]):
                for zone in zones:
                    if self.heal("a rollback", but=[gateway]):
                        self.replace_disk(zone, old=True)
                        self.start(*zone)
                self.heal("a rollback", but=[gateway])
                self.probe([gateway])
                time.sleep(0.5)
            time.sleep(3)
        self.remove(gateway)

    def fault_blackout(self):
        self.kill(*self.nodes)
        for node in self.random.sample(self.nodes, len(self.nodes)):
            for cache in "cache", "checkouts", "scratch":
                subprocess.run(["rm", "-rf", f"{node.dir}/{cache}"])
            self.start(node)
            time.sleep(self.random.random())

    def fault_power_cut(self):
        """Every node stops, and one zone stays dead or returns empty. Only here must the groups wait, and is `coppice resume` run."""
        lost, wiped = self.zone(f"z{self.random.randrange(3)}"), self.random.random() < 0.5
        rest = [n for n in self.nodes if n not in lost]
        self.kill(*self.nodes)
        for node in lost * wiped:
            shutil.rmtree(node.dir)
        with self.span("wait", nodes=[n.name for n in lost], wiped=wiped):
            self.start(*rest, *lost * wiped)
            stuck = lambda groups: groups and all(g.get("resumes_without") for g in groups)
            wait_for(lambda: stuck(self.call(rest[0], "GET", "status")[1].get("groups")), 60)
            self.probe(rest)
            time.sleep(6)
        self.command(self.random.choice(rest), "resume")
        self.hold("power cut", lost)
        self.start(*lost * (not wiped))

    def fault_rolling(self):
        for node in self.random.sample(self.nodes, 3):
            if self.insist("GET", f"nodes/{node.name}/can-stop")[0] == 200:
                began, node.avoid = self.record.now(), True
                node.process.terminate()
                stopped = wait_for(lambda: node.process.poll() is not None, 45)
                self.record.add("healed", t0=began, after=f"SIGTERM to {node.name}", ok=stopped)
                node.process.kill()
                node.process.wait()
                self.start(node)
                wait_for(lambda: self.call(node, "GET", "/readyz")[0] == 200, PATIENCE)
                node.avoid = False
                self.record.add("planned", t0=began, nodes=[node.name])

    def fault_replace(self):
        """A node is added, and another is removed."""
        began, old = self.record.now(), self.random.choice(self.nodes)
        self.start(new := self.add(old.zone))
        if self.heal("a node joined"):
            self.remove(old)
        self.record.add("planned", t0=began, nodes=[old.name, new.name])

    def fault_given_up(self):
        """A node is away until it has been given up as dead, and then returns as it was."""
        self.insist("PUT", "settings/replace-after", {"value": "10s"})
        victims = [self.random.choice(self.nodes)]
        with self.frozen(victims) if self.random.random() < 0.5 else self.cut(victims):
            time.sleep(12)
            self.hold("given up", victims)
        self.insist("PUT", "settings/replace-after", {"value": "10m"})

    def fault_grow(self):
        """Three nodes join, once in a run, so that slots migrate to a new shard. A node crashes meanwhile."""
        if not self.grown:
            self.grown, victim = True, self.random.choice(self.nodes)
            self.start(*[self.add(f"z{i}") for i in range(3)])
            time.sleep(self.random.uniform(1, 5))
            self.kill(victim)
            self.start(victim)


FAULTS = [name[6:].replace("_", "-") for name in vars(Cluster) if name.startswith("fault_")]

if __name__ == "__main__":
    proxy(*sys.argv[1:3], *map(int, sys.argv[3:]))
