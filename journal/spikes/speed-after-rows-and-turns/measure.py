#!/usr/bin/env python3
"""measure.py BINARY LOAD...: prints a short line of figures for each load.

A load is idle:NODES, quiet:RATE, pipelined:COMMAND:GROUPS:NODE, mixed or writes (the referee's peaks, also as mixed:etcd),
or a lab scenario as NAME:SECONDS[:RATE]. With a trailing +, perf samples the nodes, and their time is split by part.
VIEW says to which function a sample is charged: own (the innermost of Holdfast's), leaf, total (each in the stack) or malloc (who allocates).
IN_FLIGHT is for the referee, and SHAPE replaces redis-benchmark's options for connections, keys and values.
The lab and the referee are taken from bin/ of this checkout, whichever build is measured.
"""
import collections, json, os, pathlib, re, signal, subprocess, sys, tempfile, time

ROOT = pathlib.Path(__file__).resolve().parents[3]
LAB, BINARY, SEED = ROOT / 'bin/holdfast-lab', os.path.realpath(sys.argv[1]), os.getenv('SEED', '1')

# A stack belongs to the first part that matches it.
PARTS = {
    'faults': 'exc_page_fault', 'gc': 'gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcDrain',
    'malloc': r'runtime\.(mallocgc|newstack|morestack)',
    'tcp': r'tcp_|(ksys_write|ksys_read|sys_recvfrom|sys_sendto).*gateway\.', 'udp': 'sys_sendmmsg|sys_recvmmsg',
    'logkernel': r'do_syscall_64.*(segment|sharedLog)',
    'wake': r'epoll|sys_futex|nanosleep|timerfd|sched_yield|link\.\(\*[bB]ell\)|'
            r'runtime\.(schedule|findRunnable|mcall|sysmon|wakep|ready|park_m|exitsyscall|netpoll|goready|newproc)\b',
    'compact': r'pebble/v2\.\(\*DB\)\.(flush|compact|runCompaction)|sstable.*[wW]rite', 'pebble': r'pebble/v2\.',
    'apply': r'Executor|node\.\(\*machine\)', 'storage': r'storage[./]|writeLog', 'raft': r'go\.etcd\.io/raft',
    'gateway': r'gateway[./]|resp\.',
}


def processes():
    """Returns the fields of /proc/PID/stat, from the state on, of the nodes and of their watchers."""
    nodes, watchers = {}, {}
    for path in pathlib.Path('/proc').glob('[0-9]*'):
        try:
            if os.readlink(path / 'exe') == BINARY:
                name, rest = (path / 'stat').read_text().rsplit(')', 1)
                (watchers if 'hf-watcher' in name else nodes)[path.name] = rest.split()
        except OSError:
            pass  # the process has ended
    return nodes, watchers


def total(group, *fields):
    return sum(int(stat[field]) for stat in group.values() for field in fields)


def footprint(group):
    pss = sum(int(re.search(r'Pss: +(\d+)', open(f'/proc/{pid}/smaps_rollup').read())[1]) for pid in group)
    return f'{len(group)}/pss={pss >> 10}MB/threads={total(group, 17)}'


def packets():
    return int(re.search(r'Udp: \d+ \d+ \d+ (\d+)', open('/proc/net/snmp').read())[1])


def start(work, *command):
    return subprocess.Popen(command, stdout=open(work / 'said', 'w'), stderr=subprocess.STDOUT)


def finish(process, patience):
    for stop in signal.SIGINT, signal.SIGKILL:
        try:
            return process.wait(patience)
        except subprocess.TimeoutExpired:
            process.send_signal(stop)
            patience = 15


def complaints(work):
    count = collections.Counter()
    for log in work.rglob('n[0-9]*.log'):
        for line in open(log, errors='replace'):
            if found := re.search(r'(ERROR|panic|fatal).{0,60}', line):
                count[re.sub(r'\d+', '#', found[0])] += 1
    return count.most_common(2) or ''


def lab_report(work, hot=False):
    if not (work / 'report').exists():
        return f'NO REPORT {(work / "said").read_text()[-350:]} {complaints(work)}'
    r = json.load(open(work / 'report'), parse_float=lambda text: round(float(text), 1))
    load, usage = r['load'], r['usage']
    line = (f'{(r["check"] or {}).get("verdict")} start={r.get("start_s")} good={load["goodput_per_s"]} '
            f'fail={load["all"]["failed"]}/{load["all"]["count"]} wfail={load["writes"]["failed"]}/{load["writes"]["count"]} '
            f'r99={load["reads"]["p99_ms"]} w50={load["writes"]["p50_ms"]} w99={load["writes"]["p99_ms"]} '
            f'worst={load["worst_write_p99_ms"]} late={load["generator_lateness_p99_ms"]} '
            f'lead={sum(g["changes"] for g in r["leaders"] or [])} us={usage["node_cpu_us_per_op"]} '
            f'cores={usage["node_cores"]}+{usage["lab_cores"]} MB={max([m["total_mb"] for m in usage["memory"] or []], default=0)} '
            f'{load["attempt_errors"] or ""} {[m[:40] for m in r["missed"] or []][:3]} {complaints(work)}')
    if hot:
        line += f' hot99={max((g["faulted"] for g in load["groups"]), key=lambda s: s["count"])["p99_ms"]}'
        line += f' r50={load["reads"]["p50_ms"]} p99s=' + ','.join(f'{m["p99_ms"] or -1:.0f}' for m in load['timeline'])
    return line


def profile(work, after):
    """Samples the nodes for 4 s, beginning so many seconds after they first keep three cores busy."""
    before = 0
    for _ in range(60):
        time.sleep(0.5)
        ticks = total(processes()[0], 11, 12)
        if ticks - before > 150:
            break
        before = ticks
    time.sleep(after)
    sample(work)


def sample(work):
    data = work / 'perf.data'
    subprocess.run(f'perf record -q -e cpu-clock -F 299 -g -o {data} -p {",".join(processes()[0])} sleep 4', shell=True)


def charged(frames):
    ours = [f for f in frames if 'holdfast/internal/' in f]
    return {'own': ours[:1] or frames[-2:-1], 'leaf': frames[:1], 'total': ours,
            'malloc': [f for f in frames if '/' in f and not f.startswith('internal/')][:'runtime.mallocgc' in frames]}[os.getenv('VIEW', 'own')]


def parts(work):
    split, own, nodes, loops = (collections.Counter() for _ in range(4))
    text = subprocess.getoutput(f'perf script -i {work}/perf.data -F pid,ip,sym --no-inline 2>/dev/null')
    for stack in text.strip().split('\n\n'):
        pid, *lines = stack.strip().split('\n')
        frames = [line.split(None, 1)[-1] for line in lines]
        stack = ';'.join(frames)
        ours = next((f.split('/')[-1] for f in frames if 'holdfast/internal/' in f), 'other')
        split[next((part for part, pattern in PARTS.items() if re.search(pattern, stack)), ours.split('.')[0])] += 1
        own.update({re.sub(r'[(*)]|\[.*\]', '', name).split('/')[-1][-32:] for name in charged(frames)})
        nodes[pid] += 1
        loops[pid] += bool(re.search(r'node\.\(\*\w+\)\.(runTurns|turn|loop)\b', stack))
    shares = lambda count, most: ' '.join(f'{name}={100 * n / nodes.total():.1f}' for name, n in count.most_common(most))
    busiest = ' '.join(f'{n / 1196:.2f}/{loops[pid] / 1196:.2f}' for pid, n in nodes.most_common(5))
    return f'\n samples={nodes.total()} {shares(split, 19)}\n cores/loop {busiest}\n {shares(own, int(os.getenv("FUNCTIONS", 12)))}'


def idle(work, size):
    began, name = time.time(), f'measure-{os.getpid()}'
    lab = start(work, LAB, 'up', '--lab', name, '--direct', '--binary', BINARY, '--dir', work,
                '--nodes', size, '--groups', str(int(size) // 5))
    try:
        while 'are ready' not in (work / 'said').read_text():
            if lab.poll() is not None or time.time() - began > 60:
                return lab_report(work)
            time.sleep(0.2)
        line = f'start={time.time() - began:.1f}'
        time.sleep(4)
        before, sent, began = processes(), packets(), time.time()
        time.sleep(4)
        after, sent, took = processes(), packets() - sent, time.time() - began
        for kind, old, new in zip(('nodes', 'watchers'), before, after):
            used = [(total({0: new[pid]}, 11, 12) - total({0: old[pid]}, 11, 12)) / 100 / took for pid in new if pid in old]
            line += f' {kind}={footprint(new)}/cores={sum(used):.2f}/most={max(used, default=0):.3f}'
        line += f' udp/s={sent / took:.0f}'
        for command in 'status', 'doctor':
            began = time.time()
            code, said = subprocess.getstatusoutput(f'timeout 20 {BINARY} {command} --cluster {next(work.glob("*/cluster.toml"))}')
            line += f' {command}={time.time() - began:.2f}s/exit{code}/{len(said.splitlines())}lines'
        line += f' {said[:200]!r}'
        finish(start(work, LAB, 'load', '--lab', name, '--rate', '5000', '--clients', '3000', '--duration', '6s',
                     '--json', work / 'report'), 30)
        return f'{line}\n at 5000/s: {lab_report(work)} nodes={footprint(processes()[0])}'
    finally:
        finish(lab, 0)


def quiet(work, rate):
    """One group with no proxy. Its packets are counted over three seconds of the load."""
    name = f'measure-{os.getpid()}'
    lab = start(work, LAB, 'up', '--lab', name, '--direct', '--binary', BINARY, '--dir', work)
    try:
        time.sleep(2.5)
        load = start(work, LAB, 'load', '--lab', name, '--rate', rate, '--duration', '5s', '--json', work / 'report')
        time.sleep(1.5)
        ticks, sent, began = total(processes()[0], 11, 12), packets(), time.time()
        time.sleep(3)
        ticks, sent, count = total(processes()[0], 11, 12) - ticks, packets() - sent, (time.time() - began) * int(rate)
        finish(load, 20)
        return f'cost={ticks * 1e4 / count:.0f} packets={sent / count:.2f} {lab_report(work)}'
    finally:
        finish(lab, 0)


def pipelined(work, command, groups, node, sampled=False):
    """redis-benchmark on 64 connections to one of five nodes, 16 commands deep. Node 0 leads group 0. Its reads find no key."""
    lab = start(work, LAB, 'up', '--lab', f'measure-{os.getpid()}', '--direct', '--binary', BINARY, '--dir', work, '--groups', groups)
    try:
        time.sleep(3)
        password = next(work.glob('*/password')).read_text().strip()
        port = re.findall(r'client = .*:(\d+)', next(work.glob('*/cluster.toml')).read_text())[int(node)]
        load = ['redis-benchmark', '-p', port, '-a', password, *os.getenv('SHAPE', '-c 64 -P 16 -r 100000').split(), '-t', command, '--csv', '-n']
        count = int(os.getenv('REQUESTS', 1500000))
        subprocess.check_output([*load, str(count // 4)], stderr=subprocess.STDOUT)
        ticks, benchmark = total(processes()[0], 11, 12), start(work, *load, str(count))
        if sampled:
            sample(work)
        finish(benchmark, 60)
        ticks, figures = total(processes()[0], 11, 12) - ticks, (work / 'said').read_text().splitlines()[-1].replace('"', '').split(',')
        return f'rate={figures[1]} p50={figures[4]} p99={figures[6]} cost={ticks * 1e4 / count:.1f}'
    finally:
        finish(lab, 0)


def peak(work, name, system='holdfast', sampled=False):
    server = ['--bin', BINARY] if system == 'holdfast' else ['--system', system, '--etcd-once=false']
    referee = start(work, ROOT / 'bin/referee', *server, '--direct', '--closed', os.getenv('IN_FLIGHT', '512'), '--seed', SEED,
                    '--out', '/dev/null', ROOT / f'bench/referee/scenarios/peak/{name}.json')
    if sampled:
        profile(work, 3)
    finish(referee, 90)
    said = (work / 'said').read_text()
    return ' '.join(re.findall(r'\b(?:verdict|ok_per_s|cpu_s_per_1000|write_p99_ms|failed|leader_changes|referee)=\S+', said)) or said[-300:]


def scenario(work, name, seconds, rate=None, sampled=False):
    pace = ['--rate', rate] if rate else []
    if rate and name == 'hot-city':
        pace = ['--set', 'pace: {surges: [{at: 10s, for: 20s, rate: %s, hot: true}]}' % rate]
    lab = start(work, LAB, 'run', name, '--binary', BINARY, '--duration', seconds + 's', '--seed', SEED, *pace,
                '--json', work / 'report', '--out', work / 'out')
    if sampled:
        profile(work, 2 if name == 'hot-city' else 5)
    finish(lab, int(os.getenv('PATIENCE', 110)))
    return lab_report(work, hot=name == 'hot-city')


for load in sys.argv[2:]:
    name, *settings = load.rstrip('+').split(':')
    sampled, began = load.endswith('+'), time.time()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        work = pathlib.Path(directory)
        if name in ('idle', 'quiet'):
            line = (idle if name == 'idle' else quiet)(work, *settings)
        elif name == 'pipelined':
            line = pipelined(work, *settings, sampled=sampled)
        else:
            line = (peak if name in ('mixed', 'writes') else scenario)(work, name, *settings, sampled=sampled)
        print(f'{load} ({time.time() - began:.0f}s) {line}{parts(work) if sampled else ""}', flush=True)
