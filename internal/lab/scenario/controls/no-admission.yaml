# Every request is read as soon as Go gets to it, and queued whatever the wait.
- file: internal/core/leader.go
  old: "g.shed(route)\n\t\treturn"
  new: ""
- file: internal/core/origin.go
  old: "if o.limits.IsFull(req.User) && !req.FinishesAdmittedWork() {"
  new: "if false {"
- {file: internal/node/inbox.go, old: "len(next.calls)-n.inbox.looks >= maxQueuedCalls", new: "false"}
- {file: internal/gateway/poller.go, old: "w.until = w.now + passTime", new: "w.until = w.now + time.Hour"}
- {file: internal/gateway/poller.go, old: "max(1, runtime.GOMAXPROCS(0)/2)", new: "runtime.GOMAXPROCS(0)<<20"}
- {file: internal/gateway/acceptqueue.go, old: "if p.room() == 0 {", new: "if false {"}
- {file: internal/admission/limits.go, old: "firstAttempt && (l.held > Crowd || r.User != 0)", new: "false"}
# The node does not notice that a client has given up, or is asking again.
- {file: internal/core/attempts.go, old: " || r.abandoned():", new: ":"}
- {file: internal/core/origin.go, old: "; first != nil && ", new: "; false && "}
