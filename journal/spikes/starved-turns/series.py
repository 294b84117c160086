#!/usr/bin/env python3
"""series.py OLD: the alternating runs of journal/starved-turns.md. It prints a line for each.

OLD is a checkout of the commit to compare with. Both it and this one must have been built into bin/, this one with
switches.patch applied and with the referee. SECONDS_IN_ALL ends the series early.
"""
import json, os, subprocess, sys, tempfile, time

OLD, NEW, BEGAN = os.path.realpath(sys.argv[1]), os.getcwd(), time.time()
SURGE = ['--set', 'pace: {surges: [{at: 10s, for: 20s, rate: 200000, hot: true}]}']


def lab(label, scenario, server, seed, lab=NEW, seconds=8, flags=(), without=''):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as work:
        subprocess.run([f'{lab}/bin/holdfast-lab', 'run', scenario, '--binary', f'{server}/bin/holdfast', '--duration', f'{seconds}s',
                        '--seed', str(seed), '--json', f'{work}/report', '--out', f'{work}/out', *flags],
                       env={**os.environ, 'WITHOUT': without}, capture_output=True)
        report = json.load(open(f'{work}/report'), parse_float=lambda text: round(float(text), 1))
    load, usage = report['load'], report['usage']
    line = (f'{label} {seed} {report["check"]["verdict"]} failed={load["all"]["failed"]} w50={load["writes"]["p50_ms"]} '
            f'w99={load["writes"]["p99_ms"]} worst={load["worst_write_p99_ms"]} late={load["generator_lateness_p99_ms"]} '
            f'leaders={sum(g["changes"] for g in report["leaders"] or [])} cost={usage["node_cpu_us_per_op"]} lab={usage["lab_cores"]}')
    if load['all']['failed'] or scenario == 'hot-city':
        line += f' {load["attempt_errors"]}'
    if label in ('new', 'gray-old', 'gray-new', 'hot-old', 'hot-new'):
        line += ' p99s=' + ','.join(f'{moment["p99_ms"] or -1:.0f}' for moment in load['timeline'])
    return line


def peak(label, load, server):
    command = [f'{NEW}/journal/spikes/speed-after-rows-and-turns/measure.py', f'{server}/bin/holdfast', load]
    return label + ' ' + subprocess.run(command, env={**os.environ, 'IN_FLIGHT': '1536'}, capture_output=True, text=True).stdout.strip()


def run(measure, *arguments, **options):
    if time.time() - BEGAN < int(os.getenv('SECONDS_IN_ALL', 3600)):
        print(measure(*arguments, **options), flush=True)


def main():
    run(lab, 'warm-up', 'full-rate', OLD, 1, seconds=5)  # a fresh virtual machine is slow until its memory has been touched
    for seed in 1, 2, 3:
        run(lab, 'old-in-old-lab', 'full-rate', OLD, seed, lab=OLD)
        run(lab, 'old', 'full-rate', OLD, seed)
        run(lab, 'new', 'full-rate', NEW, seed)
        for change in 'gaps', 'gathering', 'small', 'spreading':
            run(lab, 'without-' + change, 'full-rate', NEW, seed, without=change)
        for label, server in ('old', OLD), ('new', NEW):
            run(lab, 'gray-' + label, 'full-rate-gray', server, seed)
            run(lab, 'hot-' + label, 'hot-city', server, seed, flags=SURGE)
    for load in 'mixed', 'writes':
        for label, server in ('old', OLD), ('new', NEW):
            run(peak, label, load, server)


if __name__ == '__main__':
    main()
