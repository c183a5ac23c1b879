#!/usr/bin/env python3
"""A disk with a volatile write cache, as one FUSE file for a loop device: failing_disk.py IMAGE MOUNTPOINT. Commands on stdin: fail FROM-TO..., cut, resume, release, tear SEED SECTOR."""
import ctypes, os, random, struct, sys, threading, time
img = os.open(sys.argv[1], os.O_RDWR); size = os.fstat(img).st_size; dev = os.open("/dev/fuse", os.O_RDWR)
assert ctypes.CDLL(None).mount(b"torn", sys.argv[2].encode(), b"fuse", 0, f"fd={dev},rootmode=100600,user_id=0,group_id=0,allow_other".encode()) == 0
unflushed, late, is_cut, running, lock, DELAY = [], [], False, threading.Event(), threading.Lock(), float(os.environ.get("FLUSH", .004)); running.set()
bad = []
def control():
    global is_cut
    for line in sys.stdin:
        word, *args = line.split(); said = ""
        with lock:
            if word == "cut": is_cut = True; running.clear()
            if word == "resume": is_cut = False; late.clear(); unflushed.clear(); running.set()
            if word == "fail": bad[:] = [tuple(map(int, a.split("-"))) for a in args]
            if word == "release": running.set()
            if word == "tear":
                rnd, unit = random.Random(args[0]), int(args[1]); keep = rnd.choice([.1, .5, .5, .9, .97]); kept = total = 0
                for at, old in reversed(late): os.pwrite(img, old, at)
                for at, old, _ in reversed(unflushed): os.pwrite(img, old, at)
                for at, _, new in unflushed:
                    for k in range(0, len(new), unit):
                        total += 1
                        if rnd.random() < keep: os.pwrite(img, new[k:k + unit], at + k); kept += 1
                late.clear(); unflushed.clear(); is_cut = False; said = f"{kept}/{total}"
        print(said, flush=True)
    os._exit(0)
threading.Thread(target=control, daemon=True).start(); print(flush=True)
while True:
    try: m = os.read(dev, 2 << 20)
    except FileNotFoundError: continue
    except OSError: os._exit(0)
    op, unique = struct.unpack_from("<IQ", m, 4); out, error = b"", 0
    if op == 26: out = struct.pack("<IIIIHHIIHH8I", 7, 31, 1 << 17, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8)
    elif op == 3: out = struct.pack("<QII6Q10I", 1000, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
    elif op == 14: out = struct.pack("<QII", 0, 1, 0)
    elif op == 15: at, n = struct.unpack_from("<QI", m, 48); out = os.pread(img, n, at)
    elif op == 16 and any(a <= struct.unpack_from("<Q", m, 48)[0] < b for a, b in bad): error = -int(os.environ.get("ERRNO", 5))
    elif op == 16:
        at, n = struct.unpack_from("<QI", m, 48)
        with lock:
            old = os.pread(img, n, at); late.append((at, old)) if is_cut else unflushed.append((at, old, m[80:80 + n])); os.pwrite(img, m[80:80 + n], at)
        out = struct.pack("<II", n, 0)
    elif op == 20:
        if not is_cut: time.sleep(DELAY)
        with lock:
            flushed = not is_cut
            if flushed: unflushed.clear()
        if not flushed: running.wait()
    elif op == 17: out = bytes(80)
    elif op in (2, 36, 42): continue
    elif op not in (18, 25): error = -38
    try: os.write(dev, struct.pack("<IiQ", 16 + len(out), error, unique) + out)
    except FileNotFoundError: pass
