why: One direction between two zones loses 30%, and another pair of zones is cut.
like: fleet
faults:
  - {at: 3s, for: 24s, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}
  - {at: 3s, for: 24s, kind: link, from: [zone:a], to: [zone:c], both: true, block: true}
