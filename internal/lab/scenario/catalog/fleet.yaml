why: 120 groups on 15 nodes and 20,000 clients, with no faults.
cluster: {nodes: 15, groups: 120, zone-delay: 1ms, local-delay: 100us}
workload: {clients: 20000}
pace: {rate: 12000, duration: 30s}
pass: {headline: 50ms, freeze: 250ms}
