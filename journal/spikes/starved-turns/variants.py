#!/usr/bin/env python3
"""run.py PLAN: the first call runs each line of PLAN; every call prints the next page of what they said.
A line is: scenario seconds [KEY=value | --flag value]..."""
import collections, json, os, pathlib, re, subprocess, sys, tempfile, time, shlex
OUT = pathlib.Path(os.getenv('TMPDIR', '/tmp')) / 'said.txt'
def drops():
    return int(re.search(r'Udp: \d+ \d+ (\d+)', open('/proc/net/snmp').read())[1])
def cpu():
    return list(map(int, open('/proc/stat').readline().split()[1:9]))
PARTS = {
    'faults': 'exc_page_fault', 'gc': 'gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcDrain',
    'malloc': r'runtime\.(mallocgc|newstack|morestack)',
    'tcp': r'tcp_|(ksys_write|ksys_read|sys_recvfrom|sys_sendto).*gateway\.', 'udp': 'sys_sendmmsg|sys_recvmmsg',
    'logk': r'do_syscall_64.*(segment|sharedLog)',
    'wake': r'epoll|sys_futex|nanosleep|timerfd|sched_yield|ppoll|select|link\.\(\*[bB]ell\)|'
            r'runtime\.(schedule|findRunnable|mcall|sysmon|wakep|ready|park_m|exitsyscall|netpoll|goready|newproc)\b',
    'compact': r'pebble/v2\.\(\*DB\)\.(flush|compact|runCompaction)|sstable.*[wW]rite', 'pebble': r'pebble/v2\.',
    'apply': r'Executor|node\.\(\*machine\)', 'storage': r'storage[./]|writeLog', 'raft': r'go\.etcd\.io/raft',
    'gateway': r'gateway[./]|resp\.'}
def profile(work, most):
    text = subprocess.getoutput(f'perf script -i {work}/perf.data -F comm,ip,sym --no-inline 2>/dev/null')
    comms, split, own, total = collections.Counter(), collections.defaultdict(collections.Counter), collections.Counter(), collections.Counter()
    short = lambda n: re.sub(r'[(*)]|\[.*\]', '', n).split('/')[-1].split('.', 1)[-1][-26:]
    for stack in text.strip().split('\n\n'):
        comm, *lines = stack.strip().split('\n')
        comm = comm.strip(); comm = 'lab' if 'lab' in comm else 'node' if comm.startswith(('holdfast', 'hf')) else comm[:7]
        frames = [l.split(None, 1)[-1] for l in lines]
        s = ';'.join(frames); ours = [f for f in frames if 'holdfast/internal/' in f]
        comms[comm] += 1
        part = next((p for p, pat in PARTS.items() if re.search(pat, s)), ours[0].split('/')[-1].split('.')[0] if ours else 'other')
        if comm == 'lab': part = ('P' if 'lab/proxy' in s else '') + part
        split[comm][part] += 1
        if comm == 'node':
            own[short(ours[0]) if ours else short(frames[-2] if len(frames) > 1 else '?')] += 1
            total.update({short(f) for f in ours})
    sh = lambda c, n, t: ' '.join(f'{k}={100*v/t:.1f}' for k, v in c.most_common(n))
    a, n = comms.total() / 100 * 100 / 32 * 100, max(1, comms['node'])
    return f'\n CORES {sh(comms,5,a)}\n LAB {sh(split["lab"],9,a)}\n NODE% {sh(split["node"],20,n)}\n OWN {sh(own,most,n)}\n TOTAL {sh(total,most,n)}'
def one(line):
    name, seconds, *rest = shlex.split(line)
    env = dict(w.split('=', 1) for w in rest if re.match('[A-Z_]+=', w)); flags = [w for w in rest if not re.match('[A-Z_]+=', w)]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as d:
        work = pathlib.Path(d); d0 = drops(); t0 = time.time()
        lab = subprocess.Popen([*env.get('LABWRAP','').split(), env.get('LAB', 'bin/holdfast-lab'), 'run', name, '--binary', os.path.realpath(env.get('BIN', 'bin/holdfast')), '--duration', seconds + 's', '--seed', env.get('SEED', '1'), *flags,
            '--json', work / 'report', '--out', work / 'out'], env={**os.environ, **env, 'HF_STATS': f'{d}/stats'}, stdout=open(work / 'said', 'w'), stderr=subprocess.STDOUT)
        idle = ''
        for _ in range(40 if "--rate" not in flags else 4):
            a = cpu(); time.sleep(.5); b = cpu()
            if lab.poll() is not None or time.time() - t0 > 3 and (b[0]+b[2]+b[6]-a[0]-a[2]-a[6]) > 500 and (work/'said').read_text().count('\n') >= int(env.get('LINES', 2)): break
        time.sleep(int(env.get('AFTER', 2))); a = cpu()
        if 'PERF' in env: subprocess.run(f'perf record -q -a -e cpu-clock -F 299 -g -o {work}/perf.data sleep 3', shell=True)
        else: time.sleep(2)
        b = cpu(); t = sum(b) - sum(a); idle = f'idle={32*(b[3]+b[4]-a[3]-a[4])/t:.1f} steal={32*(b[7]-a[7])/t:.1f}'
        try: lab.wait(int(env.get('PATIENCE', 60)))
        except subprocess.TimeoutExpired:
            lab.terminate(); lab.wait()
        head = f'[{line}] {time.time()-t0:.0f}s '
        if not (work / 'report').exists(): return head + 'NO REPORT ' + (work / 'said').read_text()[-400:]
        r = json.load(open(work / 'report'), parse_float=lambda t: round(float(t), 1)); l, u, p = r['load'], r['usage'], r['proxy_packets']
        s = head + (f'{(r["check"] or {}).get("verdict")} fail={l["all"]["failed"]} r99={l["reads"]["p99_ms"]} w50={l["writes"]["p50_ms"]} w99={l["writes"]["p99_ms"]} worst={l["worst_write_p99_ms"]} late={l["generator_lateness_p99_ms"]} '
            f'lead={sum(g["changes"] for g in r["leaders"] or [])} us={u["node_cpu_us_per_op"]} cores={u["node_cores"]}+{u["lab_cores"]} {idle} pk={p["forwarded"]//1000}k/late{p["late"]//1000}k/rcv{drops()-d0} {l["attempt_errors"] or ""}')
        if 'TL' in env: s += ' p99s=' + ','.join(f'{m["p99_ms"] or -1:.0f}' for m in l['timeline'][:-1])
        if 'ST' in env and (work / 'stats').exists():
            rows = [(w[0], w[1], {k: float(v) for k, v in (x.split('=') for x in w[2:])}) for w in map(str.split, open(work / 'stats'))]
            per = collections.Counter()
            for t, _, f in rows: per[t] += f['calls']
            good = sorted(t for t in per if per[t] > .6 * max(per.values()))[2:-1]
            rows = [x for x in rows if x[0] in good]
            if rows:
                mean = lambda rs: ' '.join(f'{k}={sum(f[k] for _,_,f in rs)/len(rs):.0f}' for k in rs[0][2])
                top = max({n for _, n, _ in rows}, key=lambda n: sum(f['cpu'] for _, m, f in rows if m == n))
                s += f'\n MEAN {mean(rows)}\n TOP {mean([x for x in rows if x[1]==top])}'
                if env['ST'] == '2':
                    for k in 'calls', 'load', 'pkts', 'trip', 'held', 'gated', 'cpu':
                        s += f'\n {k} ' + ' '.join(f'{sum(f[k] for _,m,f in rows if m==n)/sum(m==n for _,m,f in rows)/(1000 if k in ("calls","pkts","trip") else 1):.0f}' for n in sorted({x[1] for x in rows}, key=int))
        if 'PERF' in env: s += profile(work, int(env['PERF']))
        return s
if not OUT.exists():
    t0 = time.time(); OUT.write_text('')
    for line in open(sys.argv[1]):
        if line.strip() and time.time() - t0 < int(os.getenv('BUDGET', 420)):
            try: s = one(line.strip())
            except Exception as e: s = f'{line} {e!r}'
            OUT.write_text(OUT.read_text() + s + '\n')
text = OUT.read_text(); print(text[:1950], end=''); OUT.write_text(text[1950:])
