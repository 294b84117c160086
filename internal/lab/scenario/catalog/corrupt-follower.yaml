why: A follower comes back with a flipped bit in every file.
like: healthy
faults:
  - {at: 3s, for: 5s, kind: corrupt, nodes: [follower:0]}
pass: {headline: 25ms, freeze: 150ms}
