why: The whole load from clients that hedge, and a leader's machine falls silent.
like: full-rate
workload: {hedge: 20ms}
faults:
  - {at: 10s, for: 10s, kind: pause, nodes: [leader]}
pass: {headline: 400ms, others-p99: 50ms, freeze: 0s, leader-changes: 1, only-led-by: [leader]}
