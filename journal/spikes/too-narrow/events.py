#!/usr/bin/env python3
"""events.py LANES SCENARIO SEED...: runs the referee once for each seed, with the programs in bin/, built with events.patch on d48c9b1a.
That patch also has two switches: FIX=a stops a lone node from gathering, and FIX=as also keeps the copies of a strained host on long paths.

It prints each run's figures, and for each kind of event its first second, its count and its largest value in ms.
A stall is a sleep of 2 ms that took over 20, in a process of its own on one of the run's cores.
With SEED:MS, the referee and its servers are all paused for so many ms, 10 s into the load, as if their host had stalled.
With SEED:+MS, two busy loops compete for each of their cores for that long.
Events before the second that FROM names are left out, and so are the kinds that OMIT lists.
"""
import concurrent.futures, json, multiprocessing, os, pathlib, queue, signal, subprocess, sys, tempfile, time

ROOT = pathlib.Path(__file__).resolve().parents[3]


def watch_for_stalls(core, trace):
    os.sched_setaffinity(0, {core})
    while True:
        began = time.time()
        time.sleep(0.002)
        if (took := time.time() - began) > 0.02:
            with open(trace, 'a') as out:
                print(int(1000 * began), 'stall', int(1000 * took), file=out)


def family(pid):
    children = map(int, subprocess.run(['ps', '-o', 'pid=', '--ppid', str(pid)], capture_output=True).stdout.split())
    return [pid] + [member for child in children for member in family(child)]


def pause(referee, trace, cores, how_long):
    seconds = int(how_long) / 1000
    while referee.poll() is None and not (os.path.exists(trace) and 'start' in open(trace).read()):
        time.sleep(0.05)
    time.sleep(10)
    if '+' in how_long:
        for hog in [subprocess.Popen(['timeout', str(seconds), 'taskset', '-c', str(core), 'sh', '-c', 'while :; do :; done']) for core in 2 * cores]:
            hog.wait()
        return
    pids = family(referee.pid)[1:]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def summarise(trace):
    events = sorted((int(at), name, int(ms)) for at, name, ms in map(str.split, open(trace)))
    start, kinds = next(at for at, name, _ in events if name == 'start'), {}
    for at, name, ms in events:
        if name not in os.environ.get('OMIT', '').split() and 1000 * float(os.environ.get('FROM', 2)) < at - start < 18000:
            kinds.setdefault(name, []).append(((at - start) / 1000, ms))
    words = []
    for name, seen in kinds.items():
        at, most = max(seen, key=lambda event: event[1])
        words.append(f'{name}@{seen[0][0]:.1f}' + f'-{seen[-1][0]:.1f}x{len(seen)}' * (len(seen) > 1) + f'={most}@{at:.1f}' * (most > 0))
    return ' '.join(words)


def run(job):
    seed, _, pause_ms = job.partition(':')
    cores = free_lanes.get()
    with tempfile.TemporaryDirectory(dir='/dev/shm') as work:
        watchers = [multiprocessing.Process(target=watch_for_stalls, args=(core, f'{work}/trace')) for core in cores[:2]]
        for watcher in watchers:
            watcher.start()
        referee = subprocess.Popen(['timeout', '-s', 'INT', '70', 'taskset', '-c', ','.join(map(str, cores)), ROOT / 'bin/referee', '--bin', ROOT / 'bin/holdfast',
                               '--seed', seed, '--out', f'{work}/report', *['--in-order'] * ('wandering' in scenario), ROOT / f'bench/referee/scenarios/{scenario}.json'],
                              env={**os.environ, 'TRACE': f'{work}/trace'}, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if pause_ms:
            pause(referee, f'{work}/trace', cores, pause_ms)
        _, said = referee.communicate()
        for watcher in watchers:
            watcher.terminate()
        free_lanes.put(cores)
        try:
            report = json.load(open(f'{work}/report'))
            felt = report['in_faults']
            return (f'{job} {report["verdict"]} {felt["headline_ms"]}ms {100 * felt["failed_share"]:.2f}% L{report["leaders"]["changes"]} '
                    + 'saturated ' * report['referee']['saturated'] + summarise(f'{work}/trace'))
        except (OSError, ValueError, KeyError, StopIteration) as error:
            return f'{job} NO REPORT {error!r} {said[-120:]!r}'


lanes, scenario, free_lanes, all_cores = int(sys.argv[1]), sys.argv[2], queue.Queue(), sorted(os.sched_getaffinity(0))
for lane in range(lanes):
    free_lanes.put(all_cores[lane * len(all_cores) // lanes:(lane + 1) * len(all_cores) // lanes])
with concurrent.futures.ThreadPoolExecutor(lanes) as pool:
    for line in pool.map(run, sys.argv[3:]):
        print(line, flush=True)
