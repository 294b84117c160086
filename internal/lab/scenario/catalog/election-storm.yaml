why: All 120 groups share a host that keeps going deaf to one peer and loses 30% from the rest.
like: fleet
cluster: {nodes: 5}
pace: {rate: 8000, duration: 5m6s}
faults:
  - {at: 3s, for: 5m, kind: link, from: [n0], to: [n3], block: true, flap: 700ms}
  - {at: 3s, for: 5m, kind: link, from: [n1, n2, n4], to: [n3], drop: 0.3}
pass: {leader-changes: 1, only-led-by: [n3]}
control: [plain-timers]
