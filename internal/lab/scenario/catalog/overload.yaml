why: The offered load jumps to three times capacity. Each node has one core, so that the lab can outrun it.
cluster: {nodes: 5, groups: 1, zone-delay: 1ms, local-delay: 100us, env: [GOMAXPROCS=1]}
workload: {clients: 20000, threads: 4}
relative: true
pace: {rate: 0.5, duration: 30s, surges: [{at: 5s, for: 15s, rate: 2.5}]}
pass: {may-fail: true, surge-goodput: 0.8, memory-mb: 1024}
control: [no-admission]
