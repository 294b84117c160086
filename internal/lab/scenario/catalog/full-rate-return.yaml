why: The whole load, as a zone that was down for ten seconds returns and catches up.
like: full-rate
faults:
  - {at: 4s, for: 10s, kind: kill, nodes: [zone:b]}
judged: {at: 14s, for: 15s}
pass: {freeze: 0s, leader-changes: 1, only-led-by: [zone:b]}
