why: Nothing from the leader's zone reaches one other zone. The way back works.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [leader-zone], to: [other-zone:0], block: true}
pass: {headline: 25ms, freeze: 150ms}
