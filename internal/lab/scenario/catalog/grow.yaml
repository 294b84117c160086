why: One city is hot, and 30% of packets from zone a to both others are lost. The operator grows 12 groups to 24, and gives the city its own.
cluster: {nodes: 15, groups: 12, zone-delay: 1ms, local-delay: 100us}
workload: {clients: 600}
pace: {rate: 2000, duration: 60s, surges: [{at: 0s, for: 60s, rate: 1000, hot: true}]}
faults:
  - {at: 2s, kind: link, from: ["zone:a"], to: ["zone:b", "zone:c"], drop: 0.3}
commands:
  - {at: 10s, run: doctor, fails: true, says: 'group 5 is hot.* slot 7665 '}
  - {run: rebalance --groups 24, privileged: true, says: 'give slot 7665.* group 5 to itself'}
  - {run: rebalance --groups 24 --apply, privileged: true, says: done}
  - {run: slots, says: '(?s)group 5: 1 slot: 7665\n.*group 23: \d+ slots'}
  - {run: rebalance --groups 24, privileged: true, says: nothing needs to move}
