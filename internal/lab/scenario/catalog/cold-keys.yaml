why: Each replica is four times its node's memory, a disk read takes 1 ms, and a tenth of the requests go to cold keys.
cluster: {nodes: 3, groups: 1, direct: true, faulty: true, memory-mb: 128, read-delay: 1ms}
workload: {clients: 600, cities: 20, city-zipf: 1, drivers: 500, min-value: 1000, max-value: 1000, stock: 27000, cold-share: 0.1}
rest: 5s
pace: {rate: 4000, duration: 20s}
pass: {headline: 50ms, freeze: 500ms}
