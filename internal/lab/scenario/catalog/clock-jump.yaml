why: The wall clocks of the leader and a follower jump by hours, forward and back.
like: healthy
cluster: {faulty: true}
faults:
  - {at: 2s, for: 6s, kind: clock, nodes: [leader, follower:0], jump: 5h}
  - {at: 11s, for: 6s, kind: clock, nodes: [leader, follower:1], jump: -5h}
pass: {headline: 25ms, freeze: 150ms}
