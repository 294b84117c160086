why: The dispatch example claims the nearest of 100,000 drivers who have each moved 100 times, healthy and under 30% loss.
cluster: {nodes: 5, groups: 1, zone-delay: 1ms, local-delay: 100us}
workload: {clients: 30, cities: 20}
pace: {rate: 100, duration: 30s}
rides: {drivers: 100000, moved-before: 100, claims: 200, moves: 1000}
faults:
  - {at: 10s, for: 10s, kind: link, from: [leader-zone], to: [other-zone:0], drop: 0.3}
  - {at: 20s, for: 10s, kind: link, from: [all], to: [all], drop: 0.3}
pass: {claim-p99: 15ms}
