why: No faults, for the cost of an ordinary day.
cluster: {nodes: 5, groups: 1, zone-delay: 1ms, local-delay: 100us}
workload: {clients: 600, cities: 20, city-zipf: 1}
pace: {rate: 1600, duration: 20s}
pass: {headline: 10ms, freeze: 100ms}
