why: The whole load, from the fourth second after a zone's machines have fallen silent.
like: full-rate
faults:
  - {at: 5s, for: 25s, kind: pause, nodes: [zone:b]}
judged: {at: 8s, for: 21s}
pass: {freeze: 0s, leader-changes: 1, only-led-by: [zone:b]}
