# M200. A move after a large reply stops every replica of its target, at every start

**State:** fixed.

**How it showed.** A model tester popped eight elements of nearly 1 MiB with one `LPOP`, and moved that slot while one node led both groups. All five nodes exited with `kv: malformed request`, and again at each start.
With two leaders nobody died, and the move sent one parcel over and over. Another model tester found that the same reply in a backup kept `restore-groups` from finishing, after it had given the group up.

**Cause.** A write's reply is stored under its ID, and travels with its slot. It may be as large as a request, so the step that carries it is larger. The limit was in `DecodeRequest`, which a node's own requests
pass only after they have been committed.

**Fix.** Decoding takes any size, at every level, since no replica ever got past such an entry. So a group that 9e828116 left dead starts again, and its move ends. The leader checks each request's size before the log.
From level 5 a step may have 10 MiB. Below that it is refused, since it would stop a replica of 9e828116, and the move aborts and says why.

**Options that lost.** Refusal alone revives nobody. A pair that spans parcels needs a partial pair in the target's data, and would be no help at level 4 either. To admit the step once all members run this program would break the way back.
`restore-groups` cannot simply refuse at level 4, since a cluster that has lost a group cannot be finalized.

**Cost,** until `finalize` only. If such a reply comes between the last ordinary parcel and the release, the slots have no server until `finalize`, or until its ID is forgotten: 90 s, or 15 minutes under `ONCE`.
`restore-groups` keeps the ID of a reply within 512 bytes of the limit, but not the reply, so a retry gets `EXPIRED`.

**Test.** `go test ./internal/kv -run 'MaxRequest|LargestReply'`. With `HOLDFAST_FULL=1`, `go test ./test/operations -run 'Largest|LargeStep'` lets the real 9e828116 die and revives it, tries the move beside that program,
and takes the largest value of each kind through moves, a snapshot, a backup and all three restores. Both testers' scripts pass.
