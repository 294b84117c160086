why: The disks take 4 MB/s, six times what the load needs, and every node is paused for 2 s. No leader changes, and writes succeed again.
cluster: {nodes: 5, groups: 120, zone-delay: 1ms, local-delay: 100us, faulty: true, disk-mb-per-s: 4}
workload: {clients: 2000, city-zipf: 0.3, key-zipf: 0, min-value: 1800, max-value: 1990, reads: 20, puts: 74}
pace: {rate: 400, duration: 30s}
faults:
  - {at: 4s, for: 2s, kind: pause, nodes: [all]}
pass: {freeze: 5s, leader-changes: 0}
