# X50. Some mistakes in changes of members go unnoticed

**State:** partly fixed.

**How it showed.** [An outside test](../outside-test-of-rows-and-healing.md) saw the first. The pages on [adding groups](../adding-groups.md) and [joining](../joining.md) note the others.

**Cause.** A mistyped zone looks like a new one. Nothing records that a node was drained. A node with no file learns only of edits that a running node has seen.

**Fix.** A join is refused if its peer address is of another family than every other node's.

It is refused too if its zone is new, and differs from another only in case, in one character or by a swap of two. `--new-zone` overrules that. Names that differ in a digit, or in a word's last letter, are taken for a series.

`drain` and `replace` now mark any node that they empty, as they did a spare, and `add-groups` passes over a marked node that holds nothing. The mark is a hold, which every node keeps. The register would have needed the catalog's leader for a drain.

A node compares its cluster file with the one that it last ran with, which its disk already held, and has the catalog record what differs. That now includes marks of `retired`. A node whose file has not changed records nothing, so an old file undoes no edit.

A model tester found that a mark then outlived the entry which gave it. Now it is withdrawn when the entry leaves the file, and a node that runs withdraws its own unless its file has it. Both tests in `follow_test.go` failed before that.

**What is left.** A slip that could be the name of a new zone, such as `v` for `c`, is accepted. Asking for the flag with every new zone would catch it, but [the contract](../../docs/guarantees.md#stable-interfaces) promises that the same command adds a node in a new zone, and the two runs differ only in what the operator meant.
An edit is not passed on if every node that has the file restarts once more before the catalog has had a leader, or while all the seeds run `9e828116`, for `retired`.

**Cost.** A drain tells every node of its mark first, and so waits a moment for those that are down. A few true names of zones, such as `node` beside `mode`, need the flag.

**Test.** `TestAJoinWithTheOtherFamilyOfAddressesIsRefused`, and `TestAJoinWithAMistypedZoneIsRefused`, which was expected to fail. In `test/operations`, `TestADrainedNodeIsGivenNoNewGroup` failed without the fix with "group 2: founded on n3, n2, n1",
and `TestAnEditThatIsMadeWhileANodeIsOffReachesANodeThatHasNoFile` with "the joined node has the file:". Each passed 10 times of 10. `TestAJoinWithASlipThatCouldNameANewZoneIsRefused` is expected to fail.

**What a user would see.** A join with a mistyped zone is accepted. An edit of the cluster file does not reach the nodes that have none.

**What it takes, and how often.** The slip could be the name of a new zone, as `v` for `c` could. Or every node that has the file restarts again before the catalog has had a leader.
