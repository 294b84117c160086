"""phases.py [FROM:TO:LABEL ...]: each phase that node.sh noted, or else the machines' shares and the nodes' counters between two Unix times."""
import sys, json, datetime, collections, numpy as np
from nodes import load, shares, span, dm
every = load(); N = {k: n for k, n in every.items() if isinstance(k, int)}; others = [n for k, n in every.items() if k not in N]
stolen = lambda n, a, b: round(100 * span(n, a, b)[8] / max(1, span(n, a, b)[1:9].sum()))
def logged(n):
    for line in n['log'].splitlines():
        try: entry = json.loads(line); yield datetime.datetime.fromisoformat(entry['time']).timestamp(), entry
        except ValueError: pass
def phase(label, first, last, together=False, among=N):
    done = {k: n for k, n in among.items() if first in n['ev'] and last in n['ev']}
    if not done: return
    zero = min(n['ev'][first] for n in done.values()); began = {k: zero if together else n['ev'][first] for k, n in done.items()}
    took = sorted((n['ev'][last] - began[k], k) for k, n in done.items()); most = took[len(took) * 9 // 10][0]
    print(f'{label}: {len(done)} of {sum(first in n["ev"] for n in among.values())}; least, half, 90%, last', [round(took[i][0], 1) for i in (0, len(took) // 2, len(took) * 9 // 10, -1)])
    print('  ', shares(list(done.values()), [(began[k], began[k] + max(2, min(most, n['ev'][last] - began[k]))) for k, n in done.items()]))
    for t, k in took[:-5:-1]: print('   last:', k, N[k]['cores'], 'cores', round(t, 1), {x: y for x, y in shares([N[k]], [(began[k], began[k] + max(t, 2))]).items() if x in ('busy', 'iowait', 'steal')})
def between(a, b, label):
    print(label, shares(list(N.values()), [(a, b)] * len(N)))
    print('   senders', shares(others, [(a, b)] * len(others)), sorted(stolen(n, a, b) for n in others))
    for cores in (1, 2, 4, 8):
        first = [n for k, n in N.items() if k % 5 == 0 and n['cores'] == cores]
        if first: s = shares(first, [(a, b)] * len(first)); print('   first leaders of', cores, {k: s[k] for k in ('n', 'busy', 'steal', 'tunnel', 'delay')})
    total = collections.Counter()
    for n in N.values():
        M = [m[0] for m in n['M'] if a - 1 <= m[0] <= b + 1]
        for k, v in dm(n, a, b).items(): total[k] += max(0, v) / (M[-1] - M[0])
    print('   a second:', {k: round(v, 1) for k, v in total.items() if v})
    print('   elected:', [(round(t - a), e.get('group'), e.get('reason')) for n in N.values() for t, e in logged(n) if a <= t <= b and e['msg'] == 'leader elected' and e['leader'] == e['node']][:20])
if __name__ == '__main__':
    for s in sys.argv[1:]: a, b, label = s.split(':'); between(float(a), float(b), label)
    if not sys.argv[1:]:
        for n in N.values():
            led = [t for t, e in logged(n) if e['msg'] == 'leader elected' and e['leader'] == e['node'] and t < n['ev'].get('first-kill', 0)]
            if led: n['ev']['first-led'] = led[0]
        phase('first start, led', 'first-start', 'first-led', True, {k: n for k, n in N.items() if k % 5 == 0}); phase('first start, ready', 'first-start', 'first-ready', True)
        phase('build', 'data-begun', 'data-build'); phase('rebuild', 'wiped-start', 'wiped-ready'); phase('zone', 'zone-start', 'zone-ready')
        phase('roll, one node', 'roll-turn', 'roll-ready')
        for k, n in N.items(): n['ev']['roll-began'] = N[k // 5 * 5 + 4]['ev'].get('roll-turn', 0)
        phase('roll, a group', 'roll-began', 'roll-ready', among={k: n for k, n in N.items() if k % 5 == 0})
