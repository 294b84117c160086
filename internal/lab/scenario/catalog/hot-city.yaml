why: One city's group gets 100,000 requests a second, beside seven ordinary groups on the same nodes.
like: fleet
cluster: {nodes: 5, groups: 8, yielding: true}
pace: {rate: 8000, duration: 30s, surges: [{at: 10s, for: 20s, rate: 100000, hot: true}]}
pass: {headline: 0s, hot-p99: 25ms, bystanders: 2}
