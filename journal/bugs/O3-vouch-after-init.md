# O3. `vouch` accepts an emptied or an old disk after `init`

**State:** fixed.

**How it showed.** A node that has served loses its directory, and is given to `init` again, on a machine that has not rebooted. Two things then went wrong.

- `init` found the seal of the earlier life, and only warned. `vouch` accepted the empty directory, so the node counted as a trusted voter without the writes that it had acknowledged.
- `init` set the seal's count back to 2. If the node then served from the new directory, and its first disk was put back, the seal was no longer ahead of that disk. `vouch` accepted it.

**Cause.** `init` treated an earlier life as a reboot, so that a new cluster on the same machines would need no operator. It threw the evidence away to do so. A test asserted the first of the two.

**Fix.** A directory that `init` or `restore` makes over such a seal is not one that `vouch` may help, until a leader has proved it (`storage/create.go`). That also holds for a seal of this node's name
whose directory, at another path, is gone. The log's count goes on from the seal's, and it records the counts below as skipped, so that peers who saw one still accuse it.

Recording a *loss* would have been simpler, and wrong: a cluster that is made anew on the same machines would have had a majority of old disks, and would have waited for `--accept-loss`.

A reboot before `init` takes the seal away. Only a peer can then show the earlier life; see [C8](C8-vouch-for-an-old-disk.md).

**Cost.** A cluster that really is new or restored, on machines that ran another since they booted, must start all its nodes. To vouch instead, delete the seal that `init` names, and run it again.

**Test.** `go test ./internal/storage -run 'EarlierLife|AbleToShowAnOldDisk'`. All three failed before the fix. `go test ./test/operations -run MadeAgain` runs it on real processes.

**Review.** A model that had not written the fix **broke it once**. If `init` made the new directory at another path while the earlier one was still there, it left the question to the first start, which has the key. If the earlier
directory was gone by then, nothing asked it, and `vouch` made a trusted voter of the empty one. `vouch` now refuses a directory that matches its own seal, if there is another of the node's name that no key shows to be a namesake's.
A second cluster that shares a seal directory and a cluster file must therefore start a node once before vouching for it. `TestVouchRefusesWhatInitMadeBesideAnEarlierIncarnation` failed before that.
The reviewer also ran `init` after an empty start, at the same path and at another, and `init`, a start, `--accept-loss` and `init` again. `vouch` refused each.
