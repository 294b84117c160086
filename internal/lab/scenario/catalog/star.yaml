why: Only one follower reaches every node.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, block: true,
     from: [leader, follower:1, follower:2, follower:3],
     to: [leader, follower:1, follower:2, follower:3]}
pass: {headline: 25ms, freeze: 150ms}
