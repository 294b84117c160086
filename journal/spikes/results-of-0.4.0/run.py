#!/usr/bin/env python3
"""run.py SERVER SEED LOAD...: runs each load on fresh data, and prints a short line of figures for it.

SERVER is a Holdfast binary, a valkey-server, or etcd. A load is one of these:
  fault:SCENARIO          a scenario of the referee, through its switch
  peak:WORKLOAD:IN_FLIGHT a peak of the referee, on loopback
  lab:SCENARIO:SECONDS    a scenario of the lab. A fourth field replaces its rate, or for hot-city that of the surge.
A trailing + also prints the p99 of each quarter second of a lab scenario.
With LANES=4, four loads run at a time, each on a quarter of the cores. The lab and the referee come from bin/.
"""
import concurrent.futures, json, os, pathlib, queue, subprocess, sys, tempfile, time

ROOT = pathlib.Path(__file__).resolve().parents[3]
SERVER, SEED, *LOADS = sys.argv[1:]
LANES = int(os.getenv('LANES', 1))


def short(value):
    if not isinstance(value, (int, float)):
        return 'inf'
    return f'{value:.0f}' if value >= 100 else f'{value:.3g}'


def figures(**named):
    return ' '.join(f'{name}={short(value)}' for name, value in named.items())


def referee(work, scenario, *flags):
    server = ['--system', 'etcd'] if SERVER == 'etcd' else ['--bin', os.path.realpath(SERVER)]
    server += ['--system', 'valkey'] if SERVER.endswith('-server') else []
    return [ROOT / 'bin/referee', *server, '--seed', SEED, '--out', work / 'report', *flags,
            ROOT / f'bench/referee/scenarios/{scenario}.json']


def fault(work, scenario):
    return referee(work, scenario, *(['--in-order'] if 'wandering' in scenario else []))


def peak(work, workload, in_flight):
    return referee(work, f'peak/{workload}', '--direct', '--closed', in_flight, '--etcd-once=false')


def lab(work, scenario, seconds, rate=None):
    pace = ['--rate', rate] if rate else []
    if rate and scenario == 'hot-city':
        pace = ['--set', 'pace: {surges: [{at: 10s, for: 20s, rate: %s, hot: true}]}' % rate]
    return [ROOT / 'bin/holdfast-lab', 'run', scenario, '--binary', os.path.realpath(SERVER), '--duration', f'{seconds}s',
            '--seed', SEED, *pace, '--json', work / 'report', '--out', work / 'out']


def referee_line(report, kind):
    window, servers = report.get('in_faults') or report['whole_run'], report['servers']
    line = f'{report["verdict"]} ' + figures(w=window['headline_ms'], f=100 * window['failed_share'], l=report['leaders']['changes'])
    if kind == 'peak':
        line += ' ' + figures(rate=report['ok_per_s'], us=1000 * servers['cpu_s_per_1000_ok_ops'])
    else:
        line += ' ' + figures(r=window['reads']['p99_ms'], z=report['longest_freeze_ms'])
    warnings = {'SAT': report['referee']['saturated'], 'CRASH': servers['crashes'], 'BEHIND': servers['unrecovered']}
    return ' '.join([line, *(name for name, raised in warnings.items() if raised)])


def lab_line(report, timeline):
    load, usage = report['load'], report['usage']
    line = f'{(report["check"] or {}).get("verdict")} ' + figures(
        w=load['worst_write_p99_ms'], w50=load['writes']['p50_ms'], w99=load['writes']['p99_ms'], f=load['all']['failed'],
        n=load['all']['count'], l=sum(group['changes'] for group in report['leaders'] or []), us=usage['node_cpu_us_per_op'],
        c=usage['node_cores'], lab=usage['lab_cores'], late=load['generator_lateness_p99_ms'], up=report.get('start_s'))
    if report['scenario'] == 'hot-city':
        groups = sorted((group['faulted'] for group in load['groups']), key=lambda spread: spread['count'])
        line += ' ' + figures(hot=groups[-1]['p99_ms'], others=max(group['p99_ms'] or float('inf') for group in groups[:-1]))
    if timeline:
        line += ' ' + ','.join(short(moment['p99_ms'] and float(f'{moment["p99_ms"]:.2g}')) for moment in load['timeline'])
    return line


def run(load):
    kind, *settings = load.rstrip('+').split(':')
    cores, began = free_lanes.get(), time.time()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        work = pathlib.Path(directory)
        command = {'fault': fault, 'peak': peak, 'lab': lab}[kind](work, *settings)
        with open(work / 'said', 'w') as said:
            subprocess.run(['timeout', '-s', 'INT', '-k', '15', os.getenv('PATIENCE', '130'), 'taskset', '-c', cores, *command],
                           stdout=said, stderr=said)
        try:
            report = json.loads((work / 'report').read_text())
            line = lab_line(report, load.endswith('+')) if kind == 'lab' else referee_line(report, kind)
        except (OSError, ValueError, KeyError, TypeError) as error:
            line = f'NO REPORT ({type(error).__name__}) {(work / "said").read_text()[-160:]!r}'
    free_lanes.put(cores)
    return f'{":".join(settings).split("/")[-1]} {time.time() - began:.0f}s {line}'


free_lanes, all_cores = queue.Queue(), sorted(os.sched_getaffinity(0))
width = len(all_cores) // LANES
for lane in range(LANES):
    free_lanes.put(','.join(map(str, all_cores[lane * width:(lane + 1) * width])))
with concurrent.futures.ThreadPoolExecutor(LANES) as pool:
    for result in pool.map(run, LOADS):
        print(result, flush=True)
