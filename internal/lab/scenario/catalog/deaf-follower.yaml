why: A follower sends, and hears its clients, but hears no other node.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [all], to: [follower:0], block: true}
pass: {headline: 300ms, freeze: 150ms}
