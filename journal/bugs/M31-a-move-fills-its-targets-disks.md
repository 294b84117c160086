# M31. A move fills its target's disks, and the target's own clients are refused

**State:** fixed.

**How it showed.** A model that tested from outside moved 400 MB into a group whose disks of 300 MB had 133 MB in use. The target's own slots got `OOM` for 74 s, until the move gave up. No release had it.

**Cause.** Parcels were refused only when clients' writes were, and a refusal was retried for a minute while the copy kept its space.

**Fix.** A leader refuses parcels once it has less than twice its reserve free, or hears of any member whose disk is full. The first such refusal aborts the move. The same trial then refused none of the target's writes.

**Cost.** A group with a full follower takes no slots. Followers say only whether they are full, so if most have smaller disks than their leader, clients can still be refused until the copy's space is back.

**Test.** `go test ./internal/sim -run ShortOfRoom`.

**Review.** The model that wrote moves fixed it. Nobody else has read the fix.
