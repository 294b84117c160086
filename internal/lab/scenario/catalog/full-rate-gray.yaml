why: The whole load, through 30% one-way loss and a bridge cut.
like: full-rate
faults:
  - {at: 3s, for: 24s, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}
  - {at: 3s, for: 24s, kind: link, from: [zone:a], to: [zone:c], both: true, block: true}
pass: {headline: 100ms}
