why: Every disk is full for two seconds. Writes are refused, and none is lost.
like: kill-all
cluster: {faulty: true}
faults:
  - {at: 5s, for: 2s, kind: full, nodes: [all]}
