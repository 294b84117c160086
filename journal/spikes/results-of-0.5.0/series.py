#!/usr/bin/env python3
"""series.py LAB SERVER SEED LOAD...: runs each load on fresh data, and prints one line of figures for it.

A load is a scenario of the lab, or one of the variants below. The figures are the worst write p99, the writes' median,
failed requests, changes of leader, the nodes' processor µs a request, and the core-seconds that the host withheld.
"""
import json, os, pathlib, subprocess, sys, tempfile

LAB, SERVER, SEED, *LOADS = sys.argv[1:]
# The last four were chosen by someone who tuned nothing, and were first run on the finished code.
VARIANTS = {
    'gray-300k': ['full-rate-gray', '--rate', '300000'],
    'six-writing': ['full-rate-gray', '--nodes', '6', '--groups', '12', '--rate', '70000', '--duration', '15s',
                    '--set', 'workload: {reads: 10, puts: 50, hashes: 20, transactions: 10, clients: 3000}'],
    'thirty-new': ['full-rate-gray', '--nodes', '30', '--rate', '90000', '--duration', '15s',
                   '--set', 'workload: {new-share: 0.3, city-zipf: 1.1}'],
    'large-values': ['full-rate', '--rate', '50000', '--duration', '15s', '--set', 'workload: {min-value: 2048, max-value: 12288}'],
    'steps': ['full-rate', '--set', 'pace: {rate: 20000, duration: 15s, surges: [{at: 3s, for: 3s, rate: 190000}, {at: 9s, for: 4s, rate: 190000}]}'],
}


def withheld():
    return int(open('/proc/stat').readline().split()[8]) / os.sysconf('SC_CLK_TCK')


def short(value):
    if not isinstance(value, (int, float)):
        return 'inf'
    return f'{value:.0f}' if value >= 100 else f'{value:.3g}'


def line(report):
    load, leaders = report['load'], report['leaders'] or []
    figures = dict(w=load['worst_write_p99_ms'], m=load['writes']['p50_ms'], f=load['all']['failed'],
                   l=sum(group['changes'] for group in leaders), us=report['usage']['node_cpu_us_per_op'])
    if figures['f']:
        figures['n'] = load['all']['count']
    said = ' '.join(f'{name}={short(value)}' for name, value in figures.items())
    others = [missed.split('was ')[1].split()[0] for missed in report['missed'] or [] if 'of the other groups' in missed]
    return ' '.join([str((report['check'] or {}).get('verdict')), said, *(f'others={p99}' for p99 in others)])


for name in LOADS:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        work, before = pathlib.Path(directory), withheld()
        with open(work / 'said', 'w') as said:
            subprocess.run(['timeout', '-s', 'INT', '-k', '15', '130', LAB, 'run', *VARIANTS.get(name, [name]), '--seed', SEED,
                            '--binary', os.path.realpath(SERVER), '--json', work / 'report', '--out', work / 'out'], stdout=said, stderr=said)
        try:
            result = line(json.loads((work / 'report').read_text()))
        except (OSError, ValueError, KeyError, TypeError):
            result = f'NO REPORT {(work / "said").read_text()[-100:]!r}'
        print(name.removeprefix('full-rate-'), result, f's={withheld() - before:.0f}', flush=True)
