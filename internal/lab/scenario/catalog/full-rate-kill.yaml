why: The whole load, and a node is killed.
like: full-rate
faults:
  - {at: 10s, kind: kill, nodes: [leader]}
pass: {headline: 0s, freeze: 0s, leader-changes: 1, only-led-by: [leader], recovery: 2s, recovered-p99: 50ms}
