why: One city takes 50,000 writes a second, through 30% loss between all zones.
like: hot-city
cluster: {groups: 1}
workload: {cities: 1, drivers: 100000, reads: 0}
pace: {rate: 50000, duration: 36s, surges: []}
faults:
  - {at: 3s, for: 30s, kind: link, from: [zone:a], to: [zone:b, zone:c], both: true, drop: 0.3}
  - {at: 3s, for: 30s, kind: link, from: [zone:b], to: [zone:c], both: true, drop: 0.3}
pass: {headline: 50ms, hot-p99: 0s, bystanders: 0}
