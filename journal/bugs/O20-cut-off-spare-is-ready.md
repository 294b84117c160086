# O20. A node without replicas reports "ready" while it is cut off

**State:** fixed.

**How it showed.** It was found by reading, and then staged in the simulator. A load balancer would go on sending it clients, whose requests all fail.

**Cause.** Readiness looked only at replicas, and such a node has no heartbeats either.

**Fix.** After 2 s of silence it calls on the voters in turn. After 6 s it counts itself as down, so `/readyz` gives 503 and its slot map names other nodes. Both spans scale with `election_timeout`.

**Cost.** An idle node without replicas sends one small message about every 2 s. It stays ready if it hears any node, even one that is itself cut off from a majority.

**Test.** `TestANodeWithoutReplicasKnowsWhenItIsCutOff` in `core`, and `TestANodeWithoutReplicasIsNotReadyWhileItIsCutOff` in `admin`.

**Review.** Nobody else has tried to break it yet.
