why: 30% of packets from the leader's zone to one other are lost.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [leader-zone], to: [other-zone:0], drop: 0.3}
pass: {headline: 25ms, freeze: 150ms}
