why: A follower is killed, and comes back with an empty disk.
like: healthy
faults:
  - {at: 3s, for: 5s, kind: wipe, nodes: [follower:0]}
pass: {headline: 25ms, freeze: 150ms}
