# U71. A group that is being added waits for `vouch` after a power cut, if the cluster has a spare

**State:** fixed.

**How it showed.** In `TestMixtures/mixture1` with seed 4117, on `f643cd38`. All seven nodes lost power during `add-groups`. Three founders had elected a leader, and the other two had made their replicas a second before.
Every node came back with its disk, but the new group had no leader 40 s later. `add-groups` could not finish, and the group's nodes were not ready. The other groups served, and `doctor` asked for `vouch`.
The run ended there, so its ledgers were not judged. The same test shows it on `9e828116`.

**Cause.** A founder that has no entry yet looks as `init` left it, so it might be a former member. A census rules that out only if every node has an *extent*, its record of how many nodes it has ever known (`core/extent.go`).
A spare starts on an empty directory, and gets no extent until it has held a replica. The exception for births does not apply, because three voters have committed entries.
So a spare that never held a replica counts as a node that has lost its disk and rebooted. [The guarantees](../../docs/guarantees.md) name the wait for such a node, but did not say that a spare is one.
By this reading, the same wait follows wherever a group needs a census for an empty voter. That was not staged.

**Fix.** A node with no replica gets its extent once it has read the register from the catalog, and every group has confirmed its members. It then knows of every node that a group can have moved to,
which is all that a leader's catching up gives any other node. It syncs its empty log once, to store that.

In a cluster of over 32 nodes a spare seeks that confirmation only once somebody asks for its status, as `status`, `/readyz` and `/metrics` do.

**Test.** `go test ./internal/sim -run BeingAddedOutlives`, which was expected to fail.
