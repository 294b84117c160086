why: Trips are assigned while links lose packets, two zones are cut apart and a leader crashes.
cluster: {nodes: 5, groups: 3, zone-delay: 1ms, local-delay: 100us}
workload: {clients: 150, cities: 20, city-zipf: 1}
pace: {rate: 1000, duration: 40s}
rides: {drivers: 100, claims: 50, moves: 100}
faults:
  - {at: 4s, for: 10s, kind: link, from: [leader-zone], to: [other-zone:0], drop: 0.3}
  - {at: 16s, for: 10s, kind: link, from: [leader-zone], to: [other-zone:0], both: true, block: true}
  - {at: 29s, for: 6s, kind: kill, nodes: [leader]}
# It runs on any laptop, however busy, so it has no marks for speed or for elections.
pass: {leader-changes: -1}
