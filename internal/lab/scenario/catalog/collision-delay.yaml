why: Every round trip between zones takes 220 to 250 ms, against a timeout of 300 ms.
like: healthy
workload: {clients: 3000, timeout: 1s}
faults:
  - {at: 3s, for: 15s, kind: link, from: [zone:a], to: [zone:b, zone:c], both: true, delay: 109ms, jitter: 15ms}
  - {at: 3s, for: 15s, kind: link, from: [zone:b], to: [zone:c], both: true, delay: 109ms, jitter: 15ms}
pass: {headline: 600ms, freeze: 500ms}
control: [plain-timers]
