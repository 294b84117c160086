why: The whole load, while every node loses a tenth of its time in pauses of 5 to 50 ms.
like: full-rate
faults:
  - {at: 3s, for: 24s, kind: stutter, nodes: [all]}
pass: {headline: 150ms}
