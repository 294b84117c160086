#!/usr/bin/env python3
"""Runs labs side by side, and prints a line for each: goodput, recovery, processor time, and why leaders changed.

Usage: labs.py LAB OUT '[NAME=VALUE...] LAB_CORES NODE_CORES NODE_PROGRAM SCENARIO FLAGS...' ...

Each NAME=VALUE is set for that lab and its nodes, but GOMAXPROCS only for the lab. With LINKS=SECONDS, the nodes'
counters of packets are sampled that often into OUT/N.links. With LAB=PROGRAM, that run has another lab.
With OPERATOR=1, a patient client keeps connecting to each node in turn, and its longest wait for a greeting is printed.
"""
import collections, glob, json, os, re, shlex, shutil, socket, statistics, subprocess, sys, threading, time, urllib.request


def resignations(out):
    """Counts the leaders that resigned during the load or after it, by reason."""
    reasons = collections.Counter()
    for path in glob.glob(out + "/**/*.log", recursive=True):
        for line in open(path, errors="replace"):
            if "leader resigned" in line:
                reasons[dict(word.split("=", 1) for word in shlex.split(line) if "=" in word)["reason"]] += 1
    return "".join(f" {reason}:{count}" for reason, count in reasons.items())


def surge(report):
    """Gives the goodput in the surge and the answers that came too late, then the clients' backlog and the cluster's recovery."""
    s, seconds = report["surge"], lambda ms: f"{ms / 1000:.1f}" if isinstance(ms, (int, float)) else "never"
    return (f" {s['goodput']:.0%}+{s['too_late']:.0%} of {report['capacity_per_s'] / 1000:.0f}k"
            + f" back={seconds(s['backlog_ms'])}({s['backlog_goodput']:.0%})+{seconds(s['recovery_ms'])}")


def describe(report):
    load, usage = report["load"], report["usage"]
    errors = "/".join(str(load["attempt_errors"].get(cause, 0) // 1000) for cause in ("TRYAGAIN", "timeout", "could not connect"))
    return (f"{report['check']['verdict']} ch={sum(l['changes'] for l in report['leaders'])}"
            + (surge(report) if "capacity_per_s" in report else f" p99={load['writes']['p99_ms']} pk={report['proxy_packets']['forwarded'] // 1000}k")
            + f" fail={load['all']['failed'] / load['all']['count']:.0%} err={errors}k late={load['generator_lateness_p99_ms']:.0f}"
            + f" cpu={usage['node_cores']:.1f}+{usage['lab_cores']:.1f}")


def sample_links(out, every, process):
    """Writes a line of the nodes' summed counters for each period, with the median round trip and the links that are relayed."""
    keys, last, began = ("packets_sent", "copies", "resends", "relayed", "passed_on"), collections.defaultdict(int), time.time()
    with open(out + ".links", "w", buffering=1) as log:
        while process.poll() is None:
            time.sleep(every)
            sums, trips, relays = collections.Counter(), [0], 0
            try:
                addresses = re.findall(r'http\s*=\s*["\'](.*?)["\']', open(re.search(r"\S+cluster.toml", open(out + ".args").read())[0]).read())
                for address in addresses:
                    status = json.load(urllib.request.urlopen(f"http://{address}/status", timeout=3))
                    now = {key: sum(link[key] for link in status["links"]) for key in keys}
                    now.update({key: status["counters"][key] for key in ("forwarded", "resent", "shed")})
                    for key, value in now.items():
                        sums[key], last[address, key] = sums[key] + value - last[address, key], value
                    trips += [link["round_trip_ns"] // 10**6 for link in status["links"]]
                    relays += sum(link["relay"] != 0 for link in status["links"])
            except (OSError, TypeError, ValueError):
                pass
            print(f"{time.time() - began:.0f}s rtt={statistics.median(trips):.0f} relays={relays}", *(f"{k}={v}" for k, v in sums.items()), file=log)


def operate(out, process, waits):
    """Connects and logs in five times a second, while the load runs."""
    def log_in(host, port, password):
        began = time.time()
        try:
            with socket.create_connection((host, int(port)), timeout=5) as conn:
                conn.sendall(b"AUTH " + password + b"\r\n")
                waits.append(time.time() - began if conn.recv(100).startswith(b"+OK") else float("inf"))
                waits[-1] = max(waits[-1], time.time() - began)
        except OSError:
            waits.append(float("inf"))

    turn = 0
    while process.poll() is None and "waiting for every" not in (said := open(out + ".txt").read()):
        if time.sleep(0.2) or "requests/s" in said:
            home, turn = re.search(r"(\S+)cluster.toml", open(out + ".args").read())[1], turn + 1
            nodes = re.findall(r'client\s*=\s*["\'](.*?):(\d+)', open(home + "cluster.toml").read())
            threading.Thread(target=log_in, args=(*nodes[turn % len(nodes)], open(home + "password", "rb").read())).start()


operators = collections.defaultdict(list)
parent, runs = os.path.abspath(sys.argv[2]), []
for i, spec in enumerate(sys.argv[3:]):
    words, settings = shlex.split(spec), {}
    while "=" in words[0]:
        settings.update([words.pop(0).split("=", 1)])
    lab_cores, node_cores, program, *args = words
    out, env = f"{parent}/{i}", {**os.environ, **settings}
    shutil.rmtree(out, ignore_errors=True)
    os.makedirs(parent, exist_ok=True)
    with open(out + ".sh", "w") as pinned:
        pinned.write(f'#!/bin/sh\necho "$@" > {out}.args\n{"unset GOMAXPROCS" if "GOMAXPROCS" in settings else ""}\n'
                     f'exec taskset -c {node_cores} {os.path.abspath(program)} "$@"\n')
    os.chmod(out + ".sh", 0o755)
    command = ["taskset", "-c", lab_cores, "timeout", env.get("LIMIT", "90"), env.get("LAB", sys.argv[1]), "run", *args,
               "--set", f"cluster: {{binary: {out}.sh}}", "--out", out, "--json", out + "/report.json"]
    name = " ".join([f"{lab_cores}{'' if node_cores == lab_cores else '+' + node_cores}", os.path.basename(os.path.dirname(program)), *settings.values()])
    runs.append((name, out, subprocess.Popen(command, env=env, stdout=open(out + ".txt", "w"), stderr=subprocess.STDOUT)))
    if "OPERATOR" in env:
        threading.Thread(target=operate, args=(out, runs[-1][2], operators[out]), daemon=True).start()
    if "LINKS" in env:
        threading.Thread(target=sample_links, args=(out, float(env["LINKS"]), runs[-1][2]), daemon=True).start()
for name, out, process in runs:
    process.wait()
    try:
        text = describe(json.load(open(out + "/report.json")))
    except (OSError, TypeError, ValueError, LookupError):
        text = open(out + ".txt").read()[-80:].replace("\n", " ")
    if waits := operators[out]:
        text += f" op={max(waits):.1f}s,{sum(wait > 3 for wait in waits)}/{len(waits)}"
    print(name, text + resignations(out))
