why: The leader freezes, and wakes believing that it still leads.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: pause, nodes: [leader]}
pass: {headline: 600ms, freeze: 600ms, leader-changes: 1}
