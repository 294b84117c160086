# H5. The Go client stays with a node that it cannot use

**State:** fixed.

**How it showed.** With one of a zone's two nodes under an untrusted certificate, 18 of 30 writes failed with `ErrUnknown`, though nothing was sent. As many failed when its client port dropped packets and callers had 500 ms.

**Cause.** The client judged by the error whether a command had been sent, and avoided no node once the caller's time was up.

**Fix.** It notices whether go-redis has written the command. One that was not written leaves no doubt, and goes to another node. A node that fails or outlasts a deadline is avoided until it answers a `PING`.

**Cost.** The caller who first meets a silent node still waits for it. A wrong password is tried once on each node.

**Test.** `badnode_test.go` in `client`.

**Review.** Nobody else has tried to break it yet.
