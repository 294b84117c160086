why: Every node is killed at once, and all come back a second later.
like: healthy
faults:
  - {at: 5s, for: 1s, kind: kill, nodes: [all]}
pass: {headline: 0s, freeze: 11s, may-fail: true, leader-changes: -1}
