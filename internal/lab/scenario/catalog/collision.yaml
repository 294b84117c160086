why: The round trip between zones jitters up to 250 ms, against a timeout of 300 ms.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [zone:a], to: [zone:b, zone:c], both: true, jitter: 124ms}
  - {at: 3s, for: 15s, kind: link, from: [zone:b], to: [zone:c], both: true, jitter: 124ms}
pass: {headline: 500ms, freeze: 500ms}
