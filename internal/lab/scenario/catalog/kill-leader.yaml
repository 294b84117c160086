why: The leader is killed, and comes back with its disk.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: kill, nodes: [leader]}
pass: {headline: 600ms, freeze: 600ms, leader-changes: 1}
