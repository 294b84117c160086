why: A leader is killed at peak, under 20,000 clients that back off.
like: fleet
pace: {rate: 100000, duration: 20s}
faults:
  - {at: 10s, kind: kill, nodes: [leader]}
pass: {headline: 0s, freeze: 0s, leader-changes: 1, only-led-by: [leader], recovery: 2s}
control: [plain-timers, no-admission, no-holding]
