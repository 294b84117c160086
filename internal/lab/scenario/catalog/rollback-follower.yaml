why: A follower comes back with a disk that has forgotten entries that it acknowledged.
like: healthy
faults:
  - {at: 1s, for: 6s, kind: rollback, nodes: [follower:0]}
pass: {headline: 25ms, freeze: 150ms}
