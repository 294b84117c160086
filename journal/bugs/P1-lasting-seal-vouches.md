# P1. A seal that is restored with the data vouches for an old disk

**State:** fixed.

**How it showed.** The seal was on a second volume, as the runbook offered. All the storage of one machine was restored, while the two other
holders of a write were out of reach. A client read the old value after the new one had been confirmed.

**Cause.** Any seal that matched the log vouched for it, although one on a volume can be restored along with that log.

**Fix.** A seal that is not in memory never vouches (`fbc0cea`). It still shows an old log to be old. `doctor` names a node that keeps one,
and `vouch` asks for a place in memory.

**Cost.** The runbook's offer is withdrawn: after a power cut of all five, any three no longer recover with such seals. Both cannot be had,
because a restored machine and one that lost power have the same volumes. With a seal on a volume, a mere crash counts as a reboot too.
Where there is no tmpfs, as on macOS, one must be mounted before `vouch` can be used. Nothing changes with the default flags, or with the unit in `deploy`.

**Test.** `go test ./internal/storage -run TestASealThatWasRestored`, which was seen to fail without the fix. The schedule that showed the
bug was run again, and holds.

**Review.** A second model read the draft, and found that `vouch` would report success with such a seal, only for the next start to undo
it. A third read the result, and found no way for a seal on a volume to vouch. But on macOS no directory counted as memory, so a group with a dead voter had no
way on. A tmpfs now counts there too, and `vouch` says to mount one (`8c6710c`). That code passes `go vet`, but like the rest it has not been run on macOS, and it has no test.
A fourth read `8c6710c`, ran `go vet` for macOS and the tests of seals on Linux, and found no fault.

Keeping the operator's word on the volume, for the next start only, was weighed and left out. A careful operator takes a snapshot just then, while the node is
stopped. Once restored, it would vouch for an old disk, which is this bug again.
