why: Every link carries 50 Mbit/s, and the load needs about twice that. The excess is shed.
like: healthy
workload: {min-value: 4000, max-value: 16000, clients: 3000}
pace: {rate: 6000, duration: 16s}
faults:
  - {at: 3s, for: 9s, kind: link, from: [all], to: [all], mbits: 50}
pass: {may-fail: true, headline: 0s, freeze: 0s}
