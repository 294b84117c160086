#!/usr/bin/env python3
"""run.py LANES JOB...: runs the jobs side by side, each on a share of the cores, and prints a line for each.

A job is SERVER:SEED:SCENARIO, for a scenario of the referee, or SERVER:SEED:RATE, for so many writes a second from
the lab's clients that retry at once, for 8 s on top of 200, on lines of 3.5 Mbit/s. With a + after the rate, the lines
heal when those 8 s end. All the programs come from bin/.
"""
import concurrent.futures, json, os, pathlib, queue, statistics, subprocess, sys, tempfile

ROOT = pathlib.Path(__file__).resolve().parents[3]
BEGINS, ENDS = 3, 11
WRITES = '''why: Writes on narrow lines.
like: healthy
workload: {reads: 0, clients: 3000, retry-at-once: true}
pace: {rate: %s, duration: 16s, surges: [{at: %ds, for: %ds, rate: %s}]}
faults:
  - {at: 0s, for: %ds, kind: link, from: [all], to: [all], line: 3.5, buffer: 50ms}
pass: {may-fail: true, headline: 0s, freeze: 0s}
'''


def referee(server, seed, scenario, work):
    order = ['--in-order'] if 'wandering' in scenario else []
    yield [ROOT / 'bin/referee', '--bin', server, '--seed', seed, '--out', work / 'report', *order,
           ROOT / f'bench/referee/scenarios/{scenario}.json']
    report = json.loads((work / 'report').read_text())
    felt = report['in_faults']
    yield (f'{report["verdict"]} failed={100 * felt["failed_share"]:.2f}% headline={felt["headline_ms"]} reads={felt["reads"]["p99_ms"]} '
           f'freeze={report["longest_freeze_ms"]} leaders={report["leaders"]["changes"]} attempts={felt["attempts_per_request"]:.2f}'
           + ' saturated' * report['referee']['saturated'] + ' BEHIND' * bool(report['servers']['unrecovered']))


def lab(server, seed, rate, work):
    (work / 'writes.yaml').write_text(WRITES % (200, BEGINS, ENDS - BEGINS, rate.rstrip('+'), ENDS if '+' in rate else 16))
    yield [ROOT / 'bin/holdfast-lab', 'run', work / 'writes.yaml', '--binary', server, '--seed', seed, '--json', work / 'report', '--out', work / 'out']
    report = json.loads((work / 'report').read_text())
    moments = report['load']['timeline']
    goodput = statistics.mean(m['goodput_per_s'] for m in moments if BEGINS <= m['at_s'] < ENDS)
    after = [f'{float(m["p99_ms"] or "inf"):.0f}' for m in moments if ENDS <= m['at_s'] < 16]
    yield (f'{report["check"]["verdict"]} goodput={goodput:.0f} leaders={sum(g["changes"] for g in report["leaders"] or [])} '
           f'p99-after={",".join(after[::2])}')


def run(job):
    server, seed, load = job.split(':')
    cores = free_lanes.get()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        steps = (lab if load[0].isdigit() else referee)(ROOT / 'bin' / server, seed, load, pathlib.Path(directory))
        said = subprocess.run(['timeout', '-s', 'INT', '100', 'taskset', '-c', cores, *next(steps)], capture_output=True, text=True)
        free_lanes.put(cores)
        try:
            return f'{server}:{seed}:{load.split("/")[-1]} {next(steps)}'
        except (OSError, ValueError, KeyError, TypeError) as error:
            return f'{job} NO REPORT {error!r} {said.stderr[-120:]!r}'


lanes, free_lanes, all_cores = int(sys.argv[1]), queue.Queue(), sorted(os.sched_getaffinity(0))
for lane in range(lanes):
    free_lanes.put(','.join(map(str, all_cores[lane * len(all_cores) // lanes:(lane + 1) * len(all_cores) // lanes])))
with concurrent.futures.ThreadPoolExecutor(lanes) as pool:
    for line in pool.map(run, sys.argv[2:]):
        print(line, flush=True)
