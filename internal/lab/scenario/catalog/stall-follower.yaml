why: A follower's disk hangs, which clients should not notice.
like: healthy
cluster: {faulty: true}
faults:
  - {at: 3s, for: 15s, kind: stall, nodes: [follower:0]}
pass: {headline: 25ms, freeze: 150ms}
