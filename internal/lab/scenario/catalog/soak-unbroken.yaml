why: No node restarts, so a leak has time to show. The caches are small, so that they are full in the first third.
cluster: {nodes: 5, groups: 40, zone-delay: 1ms, local-delay: 100us, id-retention: 1m, flags: [--cache-size, "16"]}
workload: {clients: 1000, city-zipf: 0, puts: 11, hashes: 2, transactions: 2}
pace: {rate: 4000, duration: 15m}
faults:
  - {at: 0s, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}
  - {at: 0s, kind: link, from: [n2], to: [all], both: true, block: true, flap: 5s}
pass: {may-fail: true, leader-changes: -1, memory-growth: 1.05}
