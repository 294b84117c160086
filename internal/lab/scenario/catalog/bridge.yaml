why: The leader's zone and one other are cut both ways. The third reaches both.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [leader-zone], to: [other-zone:0], both: true, block: true}
pass: {headline: 25ms, freeze: 150ms}
