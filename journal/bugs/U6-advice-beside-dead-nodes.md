# U6. Dead nodes that are in no group go unreported, and the advice omits `vouch --yes`

**State:** fixed.

**How it showed.** Two dead nodes had been replaced by spares, and `doctor` was silent. After a power cut every group waited to hear them. The reasons advised stopping nodes to vouch, though `holdfast vouch --yes` ended the wait at once. Two dead spares did the same. Nothing was lost.

**Cause.** `doctor` passed over a silent node that is in no group, though a census may wait for it. The reasons were older than the word for running nodes.

**Fix.** `doctor` names such a node, and asks for `holdfast forget`. Every reason that advised a plain `vouch` now names `vouch --yes`, and so does a census that waits for nodes that are unsure of their files.

**Cost.** None. Two reasons of a census still advise no word, though one might end the wait: a voter that is as `init` left it, and a short list of voters that cannot be confirmed.
Both are signs that the group may live on other nodes, where a word could lose writes.

**Test.** `go test ./internal/guard ./internal/core -run Script`, and `forgetAsDoctorAsks` in `test/operations`.
