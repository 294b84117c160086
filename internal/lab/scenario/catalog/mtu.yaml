why: The leader's packets over 600 bytes are lost, so its heartbeats pass and its entries do not.
like: healthy
faults:
  - {at: 3s, for: 15s, kind: link, from: [leader], to: [all], block: true, over: 600}
pass: {headline: 1500ms, freeze: 1500ms, leader-changes: 1}
