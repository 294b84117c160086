# N219. A blocking pop takes an element for a client that has just gone

**State:** open.

**How it showed.** The manual admits it, and the fix of [X9](X9-late-pop-after-a-null.md) left it. In the simulator a client hangs up after its pop has committed, and before the reply has reached its node.

**Cause.** A pop is a write, and the protocol has no acknowledgement of a reply.

**Why no fix is possible.** A pop must commit before its reply leaves, or a crash could give the element to two clients. From the commit on, others see the list without it: one may pop the next element, or find the list empty and be told so.
To put it back would be a push that no client made, which no order of the clients' commands explains. The client can always hang up after the node's last check and before that commit.
If the reply has left, a client that read it and then died looks the same as one that died just before. The element must stay gone for the first.

**Test.** `TestAPopThatIsUnderWayTakesNothingForAClientThatHangsUp` in `internal/sim` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.

**What a user would see.** An element is popped, and no client gets it.

**What it takes, and how often.** The client hangs up while its pop or the reply is under way, or its connection is dead and its node cannot tell. Under `ONCE`, a retry with the same ID gets the element. `BLMOVE` and consumer groups keep it.
