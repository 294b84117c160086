#!/usr/bin/env python3
"""lab.py BINARY SCENARIO [lab run flags]: runs the lab, and prints one row. Linux only.

It adds what the lab does not report: the CPU of the busiest node, which is the leader.
"""
import json, os, subprocess, sys, tempfile, time

def ticks(binary):
    """Returns the CPU time of each node that runs the binary."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if open(f"/proc/{pid}/cmdline").read().split("\0")[:2] == [binary, "serve"]:
                found[pid] = sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13]))
        except OSError:
            pass
    return found

binary, arguments = os.path.abspath(sys.argv[1]), sys.argv[2:]
with tempfile.TemporaryDirectory() as scratch:
    path = os.path.join(scratch, "report.json")
    command = [binary, "lab", "run", *arguments, "--json", path, "--out", os.path.join(scratch, "out")]
    lab = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(4)  # the load has begun
    before, began = ticks(binary), time.time()
    time.sleep(4)
    used = max((now - before.get(pid, now) for pid, now in ticks(binary).items()), default=0)
    cores = used / os.sysconf("SC_CLK_TCK") / (time.time() - began)
    output = lab.communicate()[0]
    if not os.path.exists(path):
        sys.exit(output)
    report = json.load(open(path))

load = report["load"]
print(os.path.basename(binary), " ".join(arguments), "\n   ",
      f"{load['goodput_per_s']:.0f}/s;",
      *(f"{kind} {load[kind]['p50_ms']}/{load[kind]['p99_ms']} ms;" for kind in ("reads", "writes")),
      f"worst write p99 {load['worst_write_p99_ms']}; freeze {load['longest_freeze_ms']}; failed {load['all']['failed']};",
      f"changes {sum(group['changes'] for group in report['leaders'])};",
      f"us/op {cores * 1e6 / load['goodput_per_s']:.1f} leader, {report['usage']['node_cpu_us_per_op']:.1f} all;",
      f"packets {report['proxy_packets']['forwarded']}; lateness {load['generator_lateness_p99_ms']}; {report['check']['verdict']}")
