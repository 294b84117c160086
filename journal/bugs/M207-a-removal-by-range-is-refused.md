# M207. A removal by range from a sorted set is refused as too much work

**State:** fixed.

**How it showed.** A model tester removed 250 members of 50 KB, though 260 fitted. It also left 2,040 members of 1 KB that share a score and a long prefix.

**Cause.** A span of under 256 members was deleted at once, whatever its bytes. Members that stayed were put back by search, and each comparison read a whole member.

**Fix.** From level 5, a span of over 2 MiB is discarded as a long one is, and the members that stay are put back by rank.

**Cost.** The space of such a span may be freed by later sweeps.

**Test.** `go test ./internal/kv -run FitsWithLongMembers`, which shows the refusal at level 4, and has members of 1 MiB too. The tester's script passes.
