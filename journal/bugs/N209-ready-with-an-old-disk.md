# N209. A node whose disk is old can be ready without one of its replicas

**State:** open.

**How it showed.** The fix of [C200](C200-emptied-founder-is-ready.md) left it. In the simulator, a node comes back from a reboot with a disk from before it was given a replica, while that group's other members are down. It is ready without that replica.

**Cause.** A node that starts with some replicas waits only briefly for the others to be confirmed. Otherwise one group with no leader would take every restarted node out of service.

**What was tried.** Nothing was tried for this form.

**Left to try.** An emptied node could record that it is unconfirmed, so that a restart does not end its wait. Any node could ask the catalog which groups list it.

**Test.** `TestANodeWhoseOldDiskLacksAReplicaIsNotReady` in `internal/core` is expected to fail.
