why: Every link, process, disk and clock fault, at random.
cluster: {nodes: 15, groups: 120, zone-delay: 1ms, local-delay: 100us, faulty: true}
workload: {clients: 3000, puts: 11, hashes: 2, transactions: 2}
pace: {rate: 5000, duration: 30m}
chaos: true
pass: {may-fail: true, leader-changes: -1, memory-growth: 1.25}
