# Scripts that do not depend on timing

**Problem.** Adding microseconds to the heartbeat failed the scripts of `internal/core` in nine draws of ten. Most failures only printed another winner.
An engineer who sees that nine times runs `-rewrite` the tenth time without reading, and then the scripts check nothing. They also ran at level 1, which no new cluster uses.

**Method.** Each draw adds 37 µs times its number to the heartbeat and changes the seed. All scripts run with `-rewrite` in a copy, and the false claims and the differences are counted.
`go test ./internal/core -run Scripts -script-seed N` repeats the second half of that.

**Options.**

| Option | Verdict |
| --- | --- |
| Print only "a leader is elected" | It is steady, but most of the 290 printed elections never varied, and each of those pins the order of candidates. |
| Fix the seed and the phases of the heartbeats | It hides the dependence until the next change of the product's timing, which is the case that matters. |
| Name the set of rightful winners where timing decides, and keep the count and the terms | Chosen. The verb is `winners`. A needless election, a wasted term or a winner outside the set still fails. |
| Stage the race away | Chosen wherever the script is about what follows the election, or lost a race in its own staging. |

**What the draws showed,** in 24 draws at level 4 before the change:

| Script | Draws that failed | Cause | Change |
| --- | --- | --- | --- |
| `catchup_busy_group` | nearly all | Four groups are born in any order. | The first elections of the other groups are not printed. |
| `disk_too_few_witnesses` | nearly all | It printed "2.994s". | `why` prints whole seconds. |
| `disk_damage`, `dispute_damage`, `members_extent`, `members_removed_witness`, `write_once` | 1 to 15 | Equal candidates. | `winners` |
| `clock_life` | 13 | It needs n1 to win after a restart. | n1 has the longest log of a bare majority. |
| `disk_leader` | 10 | **A bug of the product,** [O40](bugs/O40-new-leader-says-disks-are-full.md). | It is fixed, and has a case of its own. |
| `state_hash` | 5 | In the other 19 a crash undid the unflushed divergence, so that nothing was rebuilt and **the last part checked nothing**. | The divergence is flushed, and the handover to the named copy is now expected. |
| `state_hash_clock` | 11 | It handed over before the leader had heard that n3 was rebuilt. | It waits 100 ms. |
| `read_frozen_clock` | 2 | The healed node first heard that nobody heard it, and rightly refused. | Its own packets are healed first. |
| `founding_other_birth` | 6, 2 and 5 to 12 | A stray arrives before or after a node has applied its birth, and its accusation before or after it is refused. These are forms of [C6](bugs/C6-two-clusters-one-founding.md). | Two cases wait for the birth. The third is now a Go test over twelve seeds, which judges either outcome. |

**What the newest level changed.** A comparison follows each snapshot, so `dispute_copies` holds the digests back, and in `disk_no_data_window` a leader without a majority has an entry waiting and resigns.
`keep` hands over to the named copy in `dispute_last_commit`. `members_regrown` and `members_census_outlived` waited for two dead nodes that had left the group, as 3f89889 does in every cluster
([M1](bugs/M1-one-dead-machine-stops-every-group.md)). They now mark those as retired, *before* the claim that nobody is elected, which the dead nodes would otherwise make true by themselves.

**What is left,** in 32 fresh draws: `dispute_kept_restarts` (21), `members_census_outlived` (3, a term), `dispute_last_commit` (2), `clock_expiry` (1, by a millisecond) and `route_patchy`
(1: a leader that loses its direct links to three voters just as the delay falls from 280 to 60 ms resigns before the relay is in use).
