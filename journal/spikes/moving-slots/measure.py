#!/usr/bin/python3
"""Times moves of slots between two groups on ten processes, and what clients feel meanwhile.

usage: measure.py HOLDFAST_LAB MEGABYTES VALUE_BYTES REQUESTS_A_SECOND RATE...

Slots 0-4095 are filled, and moved once for each rate, there and back in turn, under the lab's load.
Three probes each alternate SET and GET: in a slot that moves, and in one that stays in either group.
"""
import binascii, multiprocessing, os, re, socket, subprocess, sys, time

lab, megabytes, value_bytes, per_second, rates = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], sys.argv[5:]
name = f"moves{os.getpid()}"


def tags(first, last):
    return [b"{t%d}" % i for i in range(4000) if first <= binascii.crc_hqx(b"t%d" % i, 0) % 16384 <= last]


class Connection:
    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.do(b"AUTH", password)

    def do(self, *words):
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
        return self.socket.recv(4096)


def fill(share, shares=4):
    connection, moving, each = Connection(ports[0]), tags(0, 4095), max(1, min(100, 100_000 // value_bytes))
    for batch in range(share, megabytes * 10**6 // value_bytes // each, shares):
        words = [w for i in range(each) for w in (b"%strip:%d:%d" % (moving[batch % len(moving)], batch, i), os.urandom(value_bytes))]
        while connection.do(b"MSET", *words) != b"+OK\r\n":
            time.sleep(0.05)


def probe(tag, port, stop, results):
    connection, samples = Connection(port), []
    while not stop.is_set():
        value = b"%d" % len(samples)
        for words, want in ((b"SET", tag, value), b"+OK\r\n"), ((b"GET", tag), b"$%d\r\n%s\r\n" % (len(value), value)):
            began = time.monotonic()
            right = connection.do(*words) == want
            samples.append((began, time.monotonic() - began, right))
        time.sleep(0.001)
    results.put(samples)


up = subprocess.Popen([lab, "up", "--lab", name, "--nodes", "10", "--groups", "2", "--direct"], stdout=subprocess.PIPE, text=True)
try:
    greeting = ""
    while "Watch it" not in greeting and up.poll() is None:
        greeting += up.stdout.readline()
    ports = [int(p) for p in re.findall(r"clients 127.0.0.1:(\d+)", greeting)]
    password_file, cluster_file = re.search(r"cat (\S+)\)", greeting)[1], re.search(r"--cluster (\S+)", greeting)[1]
    password = open(password_file, "rb").read().strip()
    with multiprocessing.Pool(4) as pool:
        pool.map(fill, range(4))
    load = subprocess.Popen([lab, "load", "--lab", name, "--rate", per_second, "--duration", "10m"], stdout=subprocess.DEVNULL)
    time.sleep(4)
    stop, results = multiprocessing.Event(), {}
    for i, (label, first) in enumerate((("moving", 0), ("in group 0", 4096), ("in group 1", 8192))):
        results[label] = multiprocessing.Queue()
        multiprocessing.Process(target=probe, args=(tags(first, first + 4095)[0], ports[i + 2], stop, results[label]), daemon=True).start()
    spans = [("no move", time.monotonic(), time.monotonic() + 3)]
    time.sleep(3)
    for i, rate in enumerate(rates):
        began = time.monotonic()
        said = subprocess.run([lab, "move-slots", "0-4095", "--to", str(1 - i % 2), "--rate", rate, "--cluster", cluster_file, "--password-file", password_file], capture_output=True, text=True)
        sent, seconds = map(float, re.search(r"([\d.]+) MB in ([\d.]+) s", said.stdout).groups()) if said.returncode == 0 else sys.exit(said.stdout + said.stderr)
        time.sleep(0.5)
        spans.append((f"--rate {rate}: {sent:.0f} MB in {seconds} s, {sent / seconds:.0f} MB/s", began, time.monotonic()))
    stop.set()
    samples = {label: queue.get() for label, queue in results.items()}
    for what, began, ended in spans:
        line = f"{value_bytes} B, {what}; p99/max ms:"
        for label, every in samples.items():
            took = sorted(s[1] * 1000 for s in every if began <= s[0] < ended)
            line += f" {label} {took[len(took) * 99 // 100]:.1f}/{took[-1]:.0f}"
        print(line)
    print("wrong or failed:", sum(not s[2] for every in samples.values() for s in every))
finally:
    if "load" in globals():
        load.kill()
    up.terminate()
    up.wait()
