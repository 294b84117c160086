why: The whole load, as a node returns with an empty disk and is rebuilt.
like: full-rate
faults:
  - {at: 8s, for: 6s, kind: wipe, nodes: [n0]}
judged: {at: 14s, for: 15s}
pass: {freeze: 0s, leader-changes: 1, only-led-by: [n0]}
