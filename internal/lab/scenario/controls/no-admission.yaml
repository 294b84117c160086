# Every request is read as soon as Go gets to it, and queued whatever the wait.
- file: internal/core/leader.go
  old: "g.shed(route)\n\t\treturn"
  new: ""
- file: internal/core/origin.go
  old: "if len(o.byTicket) >= maxHeld || o.bytes+len(req.Body) > maxHeldBytes {"
  new: "if false {"
- {file: internal/node/inbox.go, old: "len(next.calls) < maxQueuedCalls", new: "true"}
- {file: internal/gateway/backlog.go, old: "case p == nil && ", new: "case false && "}
- {file: internal/gateway/senders.go, old: "s.running < runtime.GOMAXPROCS(0)", new: "runtime.GOMAXPROCS(0) > 0"}
# The node does not notice that a client has given up, or is asking again.
- {file: internal/core/attempts.go, old: " || r.abandoned():", new: ":"}
- {file: internal/core/origin.go, old: "; first != nil && ", new: "; false && "}
