why: 600 processes with one replica each, for five minutes, through loss, a cut and a crash.
like: fleet
cluster: {nodes: 600}
pace: {rate: 40000, duration: 5m}
faults:
  - {at: 1m, for: 2m, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}
  - {at: 1m, for: 2m, kind: link, from: [zone:a], to: [zone:c], both: true, block: true}
  - {at: 4m, for: 30s, kind: kill, nodes: [leader]}
pass: {headline: 0s, freeze: 0s, leader-changes: 1, only-led-by: [leader], start: 1m}
