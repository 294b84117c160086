#!/usr/bin/env python3
"""series.py RUN...: makes each run in the lab, and prints a line of figures for it.

A run is LOAD:VARIANT:SEED. The loads are those of LOADS. The variant `release` runs the program that RELEASE names.
Any other runs bin/holdfast, with the variant in X for switches.patch. A run that ends in `,` also prints the p99 of each
quarter second. With LANES=4, four runs are made at a time, each on a quarter of the cores.
"""
import concurrent.futures, json, os, pathlib, queue, random, signal, subprocess, sys, tempfile, threading

LANES = int(os.getenv('LANES', 1))
SMALL_FLEET = ['fleet', '--duration', '15s', '--rate', '6400', '--set', '{cluster: {nodes: 20, groups: 4, yielding: true}, workload: {clients: 2000}}']
LOADS = {
    'full-rate': ['full-rate', '--duration', '8s'],
    'gray': ['full-rate-gray', '--duration', '8s'],
    'hot': ['hot-city', '--duration', '8s', '--set', 'pace: {surges: [{at: 10s, for: 20s, rate: 200000, hot: true}]}'],
    'warm': ['hot-city', '--duration', '8s'],
    'lossy': ['hot-city', '--duration', '8s', '--set', 'faults: [{at: 10s, for: 20s, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}]'],
    'busy': ['fleet', '--duration', '15s', '--rate', '22000', '--set', '{cluster: {nodes: 5, groups: 1, yielding: true}, workload: {clients: 2400}}'],
    'even': SMALL_FLEET,
    'uneven': SMALL_FLEET,
}
# The shares of their time for which the nodes are paused. Each load's mean is a quarter.
PAUSED = {'busy': [0.25] * 5, 'even': [0.25] * 20, 'uneven': [0.1] * 14 + [0.6] * 6}
SHORTEST_PAUSE, LONGEST_PAUSE = 0.005, 0.1


def nodes_of(lab):
    """Returns a descriptor for each node process that the lab has started, in the order of their names."""
    nodes = {}
    for children in pathlib.Path(f'/proc/{lab.pid}/task').glob('*/children'):
        for pid in children.read_text().split():
            arguments = pathlib.Path(f'/proc/{pid}/cmdline').read_text().split('\0')
            if 'serve' in arguments:
                nodes[arguments[arguments.index('--name') + 1]] = os.pidfd_open(int(pid))
    return [nodes[name] for name in sorted(nodes)]


def keep_pausing(node, share, draw, ended):
    mean_run = (SHORTEST_PAUSE + LONGEST_PAUSE) / 2 * (1 - share) / share
    while not ended.wait(draw.expovariate(1 / mean_run)):
        signal.pidfd_send_signal(node, signal.SIGSTOP)
        ended.wait(draw.uniform(SHORTEST_PAUSE, LONGEST_PAUSE))
        signal.pidfd_send_signal(node, signal.SIGCONT)


def follow(lab, shares, seed):
    """Pauses the nodes from when they are ready until the load has ended."""
    ended, lines = threading.Event(), []
    for line in lab.stdout:
        lines.append(line)
        if 'were ready in' in line and shares:
            drawn = random.Random(seed).sample(shares, len(shares))
            for number, (node, share) in enumerate(zip(nodes_of(lab), drawn, strict=True)):
                threading.Thread(target=keep_pausing, args=(node, share, random.Random(f'{seed} {number}'), ended), daemon=True).start()
        elif 'waiting for every replica' in line:
            ended.set()
    ended.set()
    lab.wait()
    return lines


def short(value):
    return f'{value:.0f}' if isinstance(value, (int, float)) else 'inf'


def describe(report, logs, timeline):
    load = report['load']
    figures = dict(
        worst=load['worst_write_p99_ms'], w50=load['writes']['p50_ms'], w99=load['writes']['p99_ms'], r99=load['reads']['p99_ms'],
        f=load['all']['failed'], retried=sum(load['attempt_errors'].values()), l=sum(group['changes'] for group in report['leaders'] or []),
        us=report['usage']['node_cpu_us_per_op'], late=load['generator_lateness_p99_ms'], sick=sum('steered away' in log for log in logs))
    line = ' '.join([report['check']['verdict'], *(f'{name}={short(value)}' for name, value in figures.items() if value != 0)])
    return line + ' ' + ','.join(short(moment['p99_ms']) for moment in load['timeline']) if timeline else line


def trace(load, logs, lines):
    text, hot = '', load == 'hot'
    threads = [line.split()[1:] for line in lines if line.startswith('THREAD')]
    for t in threads[::len(threads) // 3]:
        text += f'\n{t[0]} ' + ' '.join(t[10:] if hot else t[1:])
    rows = [[line.split()[1:] for line in log.splitlines() if line.startswith('TRACE')] for log in logs]
    began = next(int(r[-1]) for r in rows[3] if int(r[0]) > 6) - 130
    for n, shown in (3, 'k/s cpu loop turn wait led'), (0, 'k/s loop wait kept'), (2, 'k/s loop wait kept'):
        for name, column in zip('k/s cpu loop turn sync wait led kept'.split(), zip(*[r for r in rows[n] if int(r[-1]) > began][:26])):
            if name in shown:
                text += f'\nn{n}{name} ' + ' '.join(column)
    return text


def run(name):
    load, variant, seed = name.rstrip(',').split(':')
    cores = free_lanes.get()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        work = pathlib.Path(directory)
        server = os.path.realpath(os.environ['RELEASE'] if variant == 'release' else 'bin/holdfast')
        command = ['taskset', '-c', cores, 'bin/holdfast-lab', 'run', *LOADS[load], '--binary', server, '--seed', seed, *(['--set', 'workload: {threads: 4}'] if 'threads' in variant else []),
                   '--json', work / 'report', '--out', work / 'out']
        lab = subprocess.Popen(command, env={**os.environ, 'X': variant, 'PROF': directory}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        lines = follow(lab, PAUSED.get(load), seed)
        free_lanes.put(cores)
        if not (work / 'report').exists():
            return f'{name} made no report: {lines[-2:]}'
        logs = [path.read_text() for path in sorted(work.glob('out/**/n*.log'))]
        line = describe(json.loads((work / 'report').read_text()), logs, name.endswith(','))
        if 'prof' in variant:
            top = subprocess.run(['go', 'tool', 'pprof', '-top', '-cum', '-nodecount=75', *work.glob('n3.prof' if load == 'hot' else '*.prof')], capture_output=True, text=True).stdout
            line += ' ' + ' '.join(l.split()[4].split('.')[0] + ':' + l.split()[5].split('.')[-1][:22] for l in top.splitlines() if l.count('%') == 3 and 'flat' not in l)
        return f'{name} {line}' + (trace(load, logs, lines) if 'trace' in variant else '')


free_lanes, allowed = queue.Queue(), sorted(os.sched_getaffinity(0))
for lane in range(LANES):
    free_lanes.put(','.join(map(str, allowed[lane * len(allowed) // LANES:(lane + 1) * len(allowed) // LANES])))
with concurrent.futures.ThreadPoolExecutor(LANES) as pool:
    for result in pool.map(run, sys.argv[1:]):
        print(result, flush=True)
