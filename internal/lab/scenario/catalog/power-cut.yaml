why: Every node loses its unsynced writes and its seal at once.
like: kill-all
cluster: {faulty: true}
faults:
  - {at: 5s, for: 1s, kind: power-cut, nodes: [all]}
