why: The leader's disk hangs.
like: healthy
cluster: {faulty: true}
faults:
  - {at: 3s, for: 15s, kind: stall, nodes: [leader]}
pass: {headline: 1500ms, freeze: 1500ms, leader-changes: 1}
