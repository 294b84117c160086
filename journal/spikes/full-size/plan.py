"""plan.py GROUPS HOST_PREFIX: size each node's machine by its group's load. Writes cluster.toml and names, and prints the machines in order."""
import binascii, collections, sys
groups, prefix, rate = int(sys.argv[1]), sys.argv[2], 190_000
weights = [(city + 1) ** -.9 for city in range(600)]
load = [.1 * rate / groups] * groups
for city, weight in enumerate(weights):
    load[binascii.crc_hqx(b'city%d' % city, 0) % 16384 * groups // 16384] += .9 * rate * weight / sum(weights)
def cores(node):
    r = load[node // 5]
    if node % 5 == 0: return 8 if r > 6000 else 4 if r > 2500 else 2  # the first leader
    return 4 if r > 8000 else 2 if r > 2200 else 1
order = sorted(range(5 * groups), key=lambda n: (n % 3, cores(n), n))
host = {n: f'{prefix}{i}' for i, n in enumerate(order)}
open('names', 'w').writelines(f'{host[n]} n{n}\n' for n in sorted(host))
with open('cluster.toml', 'w') as f:
    print(f'groups = {groups}', file=f)
    for n, h in sorted(host.items()):
        print(f'\n[[node]]\nname = "n{n}"\nzone = "{"abc"[n % 3]}"\npeer = "{h}:7100"\nclient = "{h}:6400"\nhttp = "{h}:7200"', file=f)
print([(count, 'abc'[zone], size) for (zone, size), count in collections.Counter((n % 3, cores(n)) for n in order).items()], sum(map(cores, order)), 'cores')
print('busiest groups:', [(g, round(load[g])) for g in sorted(range(groups), key=lambda g: -load[g])[:6]], 'quietest:', sorted(range(groups), key=lambda g: load[g])[:6])
