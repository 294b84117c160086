#!/usr/bin/env python3
"""watch.py BINARY LOAD: runs one load of measure.py, and says what each node did in two seconds of it.

For each node it prints cores / the loop's share of a core / thousands of reads a second run as a follower / reads passed on.
FUNCTIONS='leader:20 follower:10' adds the functions under which the loops of the leader and the busiest follower spent most.
"""
import collections, os, pathlib, re, subprocess, sys, tempfile, time, tomllib, urllib.request

MEASURE = pathlib.Path(__file__).resolve().parents[1] / 'speed-after-rows-and-turns/measure.py'
BINARY, SPAN, HERTZ = os.path.realpath(sys.argv[1]), 2, 499


def nodes():
    found = {}
    for path in pathlib.Path('/proc').glob('[0-9]*'):
        try:
            args = (path / 'cmdline').read_text().split('\0')
            if os.readlink(path / 'exe') == BINARY and 'serve' in args:
                found[args[args.index('--name') + 1]] = path, args[args.index('--cluster') + 1]
        except OSError:
            pass  # the process has ended
    return dict(sorted(found.items()))


def seconds_used(path):
    return sum(map(int, (path / 'stat').read_text().rsplit(')', 1)[1].split()[11:13])) / 100


def figures(name, path, cluster):
    address = next(n['http'] for n in tomllib.load(open(cluster, 'rb'))['node'] if n['name'] == name)
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{address}/metrics').read().decode()
    counts = [sum(map(float, re.findall(rf'^holdfast_{metric}_total\S* (\S+)', text, re.M)))
              for metric in ('follower_reads', 'follower_reads_passed_on', 'requests_forwarded')]
    return [seconds_used(path), *counts, time.time()]


def await_load(run):
    before = None
    while run.poll() is None:
        time.sleep(0.25)
        try:
            total = sum(sum(figures(name, *node)[1:4]) for name, node in nodes().items())
        except OSError:
            continue  # not yet listening
        if before is not None and total - before > int(os.getenv('BUSY', 16000)) / 4:
            return time.sleep(1.6)
        before = total


def loop_stacks(data):
    stacks = collections.defaultdict(list)
    for sample in subprocess.getoutput(f'perf script -i {data} -F pid,ip,sym --no-inline 2>/dev/null').strip().split('\n\n'):
        pid, *lines = sample.strip().split('\n')
        frames = [re.sub(r'[(*)]|\[.*', '', line.split(None, 1)[-1]).split('/')[-1] for line in lines]
        if 'node.Node.runTurn' in frames:
            stacks[pid.strip()].append(frames[:frames.index('node.Node.runTurn')])
    return stacks


def describe(stacks, most):
    """Counts each sample for the innermost function of Holdfast's or Raft's that has at least 2% of them."""
    ours = [[f for f in frames if re.match(r'(core|node|link|replica|guard|kv|raft|storage|rows|gateway|session)\.', f)] for frames in stacks]
    inside = collections.Counter(f for frames in ours for f in set(frames))
    own = collections.Counter(next((f for f in frames if inside[f] >= len(ours) / 50), 'other') for frames in ours)
    return ' '.join(f'{f.split(".", 1)[-1]}={100 * n / len(ours):.0f}' for f, n in own.most_common(most))


run = subprocess.Popen([MEASURE, *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
await_load(run)
running, wanted = nodes(), dict(item.split(':') for item in os.getenv('FUNCTIONS', '').split())
with tempfile.NamedTemporaryFile() as data:
    before = {name: figures(name, *node) for name, node in running.items()}
    pids = ','.join(path.name for path, _ in running.values())
    subprocess.run(f'perf record -q -N -B -e cpu-clock -F {HERTZ} -g -o {data.name} -p {pids} ' * bool(wanted) + f'sleep {SPAN}', shell=True)
    after = {name: figures(name, *node) for name, node in running.items()}
    print(os.path.basename(BINARY), re.sub(r' (start|wfail|MB)=\S+|\[.*?\]', '', run.communicate()[0].strip()))
    stacks = loop_stacks(data.name) if wanted else collections.defaultdict(list)
for name, (path, _) in running.items():
    used, reads, passed, _, took = (new - old for new, old in zip(after[name], before[name]))
    print(f' {name}={used / took:.1f}/{len(stacks[path.name]) / HERTZ / SPAN:.2f}/{reads / took / 1000:.0f}/{passed:.0f}', end='')
print()
by_forwards = sorted(running, key=lambda name: after[name][3] - before[name][3])
for role, most in wanted.items():
    name = by_forwards[0 if role == 'leader' else -1]
    print(f' {role} {name}:', describe(stacks[running[name][0].name], int(most)))
