why: The leader sends, and hears its clients, but hears no other node.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [all], to: [leader], block: true}
pass: {headline: 600ms, freeze: 600ms, leader-changes: 1}
