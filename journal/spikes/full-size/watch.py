"""watch.py DIR OUT: every 2 s, append what changed in the machine's counters, and every 10 s in the node's metrics."""
import json, os, re, sys, time, urllib.request
home, out = sys.argv[1], open(sys.argv[2], 'a', buffering=1)
def read(path):
    try:
        with open(path) as f: return f.read()
    except OSError: return ''
def ticks(pid):
    f = read(f'/proc/{pid}/stat').rpartition(')')[2].split()
    return (int(f[11]), int(f[12]), int(f[21])) if f else (0, 0, 0)
def machine():
    cpu = [int(x) for x in read('/proc/stat').split('\n')[0].split()[1:9]]
    pid = read(home + '/pid').strip() or '0'
    user, system, pages = ticks(pid)
    try: delay = sum(int((read(f'/proc/{pid}/task/{t}/schedstat') or '0 0').split()[1]) for t in os.listdir(f'/proc/{pid}/task')) // 10**6
    except OSError: delay = 0
    disk = [0] * 7
    for f in map(str.split, read('/proc/diskstats').splitlines()):
        if re.fullmatch(r'[vs]d[a-z]|nvme\dn\d', f[2]):
            disk = [a + int(f[i]) // d for a, i, d in zip(disk, (3, 5, 6, 7, 9, 10, 12), (1, 2, 1, 1, 2, 1, 1))]
    net = [0] * 4
    for f in (l.replace(':', ' ').split() for l in read('/proc/net/dev').splitlines()[2:]):
        if f[0].startswith('cluster'): net = [a + int(f[i]) // d for a, i, d in zip(net, (1, 2, 9, 10), (1024, 1, 1024, 1))]
    stalls = [int((re.findall(r'total=(\d+)', read('/proc/pressure/' + k)) or [0])[0]) // 1000 for k in ('cpu', 'io')]
    return cpu + [user, system, delay, sum(sum(ticks(p)[:2]) for p in tunnels)] + disk + net + stalls, pages // 256
# user nice system idle iowait irq softirq steal | node: user system run-delay-ms | tunnel | disk: reads KiB ms writes KiB ms busy-ms | in: KiB packets, out: KiB packets | stalled ms: cpu io | resident MiB
WANTED = re.compile(r'^holdfast_(request_duration_seconds_(?:sum|count)|disk_sync_duration_seconds_(?:sum|count)|elections_total|requests_(?:forwarded|shed|resent)_total|reads_cold_total|follower_reads_total|link_sent_bytes_total|link_sent_packets_total|link_full|disk_(?:free|data|archive|compaction_debt)_bytes|disk_scrubbed_bytes_total|client_connections|sick|group_commands_total|peer_snapshots|peer_backlog_bytes)(?:\{(.*)\})? (\S+)$', re.M)
def metrics():
    sums = {}
    for name, labels, value in WANTED.findall(urllib.request.urlopen('http://127.0.0.1:7200/metrics', timeout=1).read().decode()):
        name += ''.join('.' + x for x in re.findall(r'(?:kind|purpose)="(\w+)"', labels))
        sums[name] = round(sums.get(name, 0) + float(value), 3)
    return sums
tunnels = [p for p in os.listdir('/proc') if p.isdigit() and read(f'/proc/{p}/comm').startswith(('mesh0d', 'tailscale'))]
last, _ = machine()
for _ in range(1800):
    time.sleep(2 - time.time() % 2)
    (now, resident), at = machine(), time.time()
    print(f'{at:.1f}', *(a - b if a >= b else a for a, b in zip(now, last)), resident, file=out)
    last = now
    if int(at) % 10 < 2:
        try: print('M', f'{at:.1f}', json.dumps(metrics(), separators=(',', ':')), file=out)
        except Exception: pass
