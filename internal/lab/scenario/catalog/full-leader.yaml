why: The leader's disk is full for a while.
like: stall-leader
faults:
  - {at: 3s, for: 15s, kind: full, nodes: [leader]}
