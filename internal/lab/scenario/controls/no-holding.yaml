# A request that finds no leader goes straight back to its client, and refusals
# in a row are not slowed down.
- file: internal/core/attempts.go
  old: "case best.Node == 0:"
  new: |-
    case best.Node == 0:
      o.fail(r, replyNoLeader, Refused)
- {file: internal/gateway/session/output.go, old: "if !allRefused {", new: "if !allRefused || true {"}
