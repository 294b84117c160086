why: The delay between zones is ten times normal.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [zone:a], to: [zone:b, zone:c], both: true, delay: 9ms}
  - {at: 3s, for: 15s, kind: link, from: [zone:b], to: [zone:c], both: true, delay: 9ms}
pass: {headline: 55ms, freeze: 150ms}
