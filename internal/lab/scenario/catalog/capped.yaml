why: Links out of the leader carry 50 Mbit/s, and duplicate and reorder packets.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [leader], to: [all], mbits: 50, duplicate: 0.05, reorder: 0.05}
pass: {headline: 50ms, freeze: 150ms}
