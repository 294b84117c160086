#!/usr/bin/env python3
"""Takes one cluster through an upgrade, three joins and two deaths, under load, on loopback.

    one-life.py OLD_PROGRAM NEW_PROGRAM

Plain clients increment counters and retry nothing, so every error is counted. They stay off the node that is about to stop,
as a balancer would. It exits with 1 if a request failed, a counter was wrong, or a sound leader changed during a healing.
"""
import json, os, shutil, socket, subprocess, sys, tempfile, threading, time

OLD, NEW = map(os.path.abspath, sys.argv[1:])
FOUNDERS, GROUPS, CLIENTS = 9, 12, 8
PASSWORD = "a-password-for-this-trial"
home, seals = tempfile.mkdtemp(prefix="one-life-"), tempfile.mkdtemp(prefix="one-life-", dir="/dev/shm")
running, usable, faults, waits = {}, set(), [], []
stopping = threading.Event()


def run(program, *words):
    done = subprocess.run([program, *words], cwd=home, capture_output=True, text=True, timeout=120)
    if done.returncode != 0:
        sys.exit(f"{words}: {done.stdout}{done.stderr}")
    return done.stdout


def own(n):
    return ["--name", f"n{n}", "--data", f"data{n}", "--seal-dir", f"{seals}/n{n}"]


def start(program, n, *place):
    with open(f"{home}/log{n}", "a") as log:
        running[n] = subprocess.Popen([program, "serve", *own(n), "--key-file", "key", "--password-file", "password",
                                       *(place or ["--cluster", "cluster.toml"])], cwd=home, stdout=log, stderr=log)


def until(test):
    deadline = time.monotonic() + 90
    while not test():
        if time.monotonic() > deadline:
            sys.exit("timed out:\n" + run(NEW, "status", "--cluster", "cluster.toml"))
        time.sleep(0.2)


def ready(n):
    try:
        with socket.create_connection(("127.0.0.1", 7200 + n), timeout=2) as link:
            link.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
            return b" 200 " in link.recv(100)
    except OSError:
        return False


def groups():
    return json.loads(run(NEW, "status", "--cluster", "cluster.toml", "--json"))["groups"]


def client(number):
    counts, links, turn = {}, {}, 0
    while not stopping.is_set():
        turn += 1
        nodes = sorted(usable)
        n, key = nodes[turn % len(nodes)], f"counter:{number}:{turn % 50}"
        if running[n].pid not in links:
            link = socket.create_connection(("127.0.0.1", 6400 + n), timeout=5).makefile("rw")
            print(f"AUTH {PASSWORD}\r", file=link, flush=True)
            link.readline()
            links[running[n].pid] = link
        link, began = links[running[n].pid], time.monotonic()
        print(f"INCR {key}\r", file=link, flush=True)
        reply, counts[key] = link.readline().strip(), counts.get(key, 0) + 1
        waits.append(time.monotonic() - began)
        if reply != f":{counts[key]}":
            faults.append(f"n{n} answered {reply!r} for {counts[key]}")
        time.sleep(0.005)


def withdraw(n):
    usable.discard(n)
    time.sleep(0.5)


def stage(name, work):
    began, before, seen = time.monotonic(), len(faults), len(waits)
    work()
    print(f"{name}: {time.monotonic() - began:.1f} s, {len(waits) - seen} writes, {len(faults) - before} faults, slowest {max(waits[seen:]) * 1000:.0f} ms", flush=True)


def roll():
    for n in range(FOUNDERS):
        withdraw(n)
        running[n].terminate()
        running[n].wait()
        start(NEW, n)
        until(lambda: ready(n))
        usable.add(n)


def finalize():
    run(NEW, "finalize", "--cluster", "cluster.toml", "--password-file", "password")
    with open(f"{home}/cluster.toml", "r+") as file:
        text = file.read()
        file.seek(0)
        file.write('replace_after = "5s"\n' + text)
    time.sleep(2)


def join():
    for n in range(FOUNDERS, FOUNDERS + 3):
        start(NEW, n, "--seed", "127.0.0.1:7200", "--zone", "abc"[n % 3], "--peer", f"127.0.0.1:{7100 + n}", "--client", str(6400 + n), "--http", str(7200 + n))
        until(lambda: ready(n))
        usable.add(n)


def kill_for_good(n):
    withdraw(n)
    before = groups()
    running[n].kill()
    until(lambda: all(f"n{n}" not in g["voters"] and len(g["voters"]) == 5 and not g.get("learners") for g in groups()))
    for was, now in zip(before, groups()):
        if was["leader"] != f"n{n}" and (was["leader"], was["term"]) != (now["leader"], now["term"]):
            faults.append(f"a needless election: {was} became {now}")


try:
    with open(f"{home}/cluster.toml", "w") as file:
        print(f"groups = {GROUPS}", file=file)
        for n in range(FOUNDERS):
            print(f'[[node]]\nname = "n{n}"\nzone = "{"abc"[n % 3]}"\npeer = "127.0.0.1:{7100 + n}"\n'
                  f'client = "127.0.0.1:{6400 + n}"\nhttp = "127.0.0.1:{7200 + n}"', file=file)
    with open(os.open(f"{home}/password", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        print(PASSWORD, file=file)
    run(OLD, "keygen", "--out", "key")
    for n in range(FOUNDERS):
        run(OLD, "init", "--cluster", "cluster.toml", *own(n))
        start(OLD, n)
    until(lambda: all(map(ready, range(FOUNDERS))))
    usable.update(range(FOUNDERS))
    clients = [threading.Thread(target=client, args=(i,), daemon=True) for i in range(CLIENTS)]
    for thread in clients:
        thread.start()
    stage("rolling upgrade", roll)
    stage("finalize", finalize)
    stage("three joins", join)
    stage("n1 dies for good", lambda: kill_for_good(1))
    stage("n5 dies for good", lambda: kill_for_good(5))
    faults += ["a client has ended" for thread in clients if not thread.is_alive()]
    print(*faults[:10], sep="\n")
finally:
    stopping.set()
    time.sleep(0.2)
    for process in running.values():
        process.kill()
        process.wait()
    shutil.rmtree(home)
    shutil.rmtree(seals)
sys.exit(1 if faults else 0)
