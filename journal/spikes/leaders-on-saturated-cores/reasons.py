#!/usr/bin/env python3
"""Runs labs side by side, and prints the reason for each change of leader.

Usage: reasons.py LAB OUT 'CORES SCENARIO FLAGS...' ...
"""
import collections, datetime, glob, json, re, shlex, shutil, subprocess, sys


def reasons(out):
    """Returns the elections after the start, by second, reason and former leader, and the count of each sickness."""
    elections, resignations, sick = [], {}, collections.Counter()
    for path in glob.glob(out + "/**/*.log", recursive=True):
        for line in open(path, errors="replace"):
            if not re.search("leader elected|leader resigned|far worse", line):
                continue
            f = dict(w.split("=", 1) for w in shlex.split(line) if "=" in w)
            if "kind" in f:
                sick[f["kind"]] += 1
            elif f["msg"] == "leader resigned":
                resignations[f["group"], int(f["term"]) + 1] = f["reason"], f["previous"], f["evidence"]
            elif f["reason"] != "start":
                at = datetime.datetime.strptime(re.search(r"\d\d:\d\d:\d\d\.\d{1,3}", line)[0], "%H:%M:%S.%f")
                elections.append((at, (f["group"], int(f["term"])), (f["reason"], f["previous"], f["evidence"])))
    elections = sorted((at, *resignations.get(term, cause)) for at, term, cause in elections)
    zero = next((e[0] for e in elections if e[1] == "died"), elections and elections[0][0])
    grouped = {}
    for at, reason, previous, evidence in elections:
        grouped.setdefault((reason, previous), []).append(((at - zero).total_seconds(), evidence))
    return grouped, dict(sick)


lab, parent, runs = sys.argv[1], sys.argv[2], []
for i, spec in enumerate(sys.argv[3:]):
    cores, *args = shlex.split(spec)
    out = f"{parent}/{i}"
    shutil.rmtree(out, ignore_errors=True)
    command = ["taskset", "-c", cores, "timeout", "75", lab, "run", *args, "--out", out, "--json", out + "/report.json"]
    runs.append((args[0], out, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)))
for name, out, process in runs:
    text = process.communicate()[0][-150:]
    try:
        r = json.load(open(out + "/report.json"))
        load, usage = r["load"], r["usage"]
        text = (f"{r['check']['verdict']} changes={sum(l['changes'] for l in r['leaders'])} failed={load['all']['failed'] / load['all']['count']:.1%}"
                f" p99={load['writes']['p99_ms']} late={load['generator_lateness_p99_ms']} cores={usage['node_cores']:.1f}+{usage['lab_cores']:.1f}")
    except OSError:
        pass
    grouped, sick = reasons(out)
    text += f" {sick or ''}"
    for (reason, previous), seen in grouped.items():
        text += f" |{len(seen)} {reason} {previous} {seen[0][0]:+.1f}s" + ("" if reason == "died" else " " + re.sub(r"[(),]|no support from |the disk of | has| for", "", seen[0][1].split(": ")[-1])[-45:])
    print(f"{name[:5]} {text}"[:1960 // len(runs)])
