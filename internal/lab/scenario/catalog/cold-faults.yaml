why: Cold and new keys, while a follower is away, the leader is killed and every node loses power. Each start finds the page cache empty.
like: cold-keys
workload: {cold-share: 0.3, new-share: 0.2, reads: 40, hashes: 5, transactions: 2}
pace: {duration: 40s}
faults:
  - {at: 2s, for: 8s, kind: kill, nodes: [follower:0]}
  - {at: 16s, for: 2s, kind: kill, nodes: [leader]}
  - {at: 24s, for: 1s, kind: power-cut, nodes: [all]}
pass: {headline: 0s, freeze: 11s, catch-up: 10s, may-fail: true, leader-changes: -1}
