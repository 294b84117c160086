why: Real overload, by writes alone, drives replication latency towards the election timeout.
like: overload
workload: {reads: 0}
pace: {surges: [{at: 5s, for: 15s, rate: 1}]}
pass: {surge-goodput: 0}
control: [plain-timers, no-admission]
