why: Every node is restarted in turn, under load.
like: fleet
faults:
  - {at: 3s, kind: restart, nodes: [all]}
pass: {headline: 600ms, freeze: 600ms, leader-changes: -1}
