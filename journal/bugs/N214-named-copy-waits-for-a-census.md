# N214. After `keep` and reboots, one silent node can keep a group stopped

**State:** open.

**How it showed.** The review of [O43](O43-named-copy-lacks-a-census.md) found it by reading.

**Cause.** The rejected replica takes a snapshot only from the named copy. That copy must lead to send it, and cannot campaign without a census.

**What was tried.** Nothing was tried.

**Left to try.** Let the named copy send its snapshot as a follower.

**Test.** `TestANamedCopyRebuildsARejectedOneBesideASilentSpare` in `internal/core` is expected to fail.
