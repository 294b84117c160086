# K9. A former member that is rolled back counts among three old disks

**State:** open.

**How it showed.** n6 replaced n5 while n3 and n4 were down. Later n1, n2 and the retired n5 were restored from images, and started beside
n3 and n4 while n6 was away. The five were unanimous by the old list, and elected a leader without an acknowledged write. Only two of the
group's present disks were old.

**Cause.** A quorum of all the voters is safe if one of the majority that committed the next change remembers it. Here that whole majority
was rolled back, and one of it was no longer counted as a member. A list of the full size needs no census.

**Fix.** None was tried. The five have the same disks as after a power cut before the change, so only another node can tell them. A census
before every unanimous election would ask n6. It would make each group wait, after a power cut, for every node of the cluster. If n3 or n4
saw the three further along than their copies, the group already waits ([C2](C2-known-old-disks-elect.md),
[K4](K4-restarted-witness-and-vouch.md)).

**Cost.** None, since nothing was changed.

**Test.** `go test ./internal/sim -run TestAFormerMemberThatIsRolledBack`, which is expected to fail.

**Review.** There is no fix to review.
