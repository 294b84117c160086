# Does a test fail when a safety rule is removed?

## The problem

The spike's fuzzer passed with three safety rules missing: the cap on a suspect's acknowledgements,
the full wait after a restart, and the doubt that survives a second reboot (`research/`). Most rules
matter only when two or three rare things happen in a set order. Green tests say little about them.

## What we built

**Scripts.** 97 golden scripts stage those orders by hand (46 for the guard, 24 for the replica, 27 for
the host), and run in under 3 s on two cores. `internal/sim/script` explains the language.

| Option | Outcome |
| --- | --- |
| Print every message, as etcd/raft's scripts do | Not tried. Five nodes send 667 beats a second, and any retuning would rewrite every file |
| Run everything on the simulator | Kept for the host. Its packets are encrypted and batched, so it cannot hold back one vote while beats pass |
| A second stage with replicas alone (`replicatest`) | Kept for the guard and the replica. It can drop, hold or reorder one kind of message on one link |

Scripts state claims (`within 500ms n2 leads`), and their output is only elections, resignations,
snapshots and refusals. So `-rewrite` cannot bless a bug.

**Mutants.** `test/mutation/testdata` lists over 160 rules, each with the edit that removes it. The edits
go through the compiler's `-overlay`, so the product has no switch for misbehaving. We passed over
switches in the code for that reason, and over a general mutation tool because it would mostly change
timings and messages. An edit that no longer applies, does not compile or times out fails the check.

    HOLDFAST_FULL=1 go test -v ./test/mutation

All are caught. With 143 rules that took 57 to 82 s on 8 cores of a busy machine.

## What it found

With every scenario that we had thought of written and passing, **28 of the first 145 mutants
survived**. Among them were the drift margin and "a promise never shortens", each of which had a script
written just for it.

- The drift script cut the leader off at an ordinary moment, when the lease is a beat older than the
  promise. Those 30 ms hid a 12 ms margin. The cut must come just after a quorum round.
- The shrinking-promise script raised the delay by 600 ms in one step, which deposed the leader before
  the case began. It passed, and tested nothing.
- Several scripts cut both directions. The leader then resigns for lack of support before a false lease
  can show. The dangerous fault is the one-way one, with the notes lost too.
- A later speed-up of new leaders made `early_other_log` miss its case while still passing. The next run
  of the check said so.

One invariant did much of the work. "No lease after a later election" needs an election to finish inside
a window of a few milliseconds. "While there is a lease, a majority would refuse every candidate" fails
as soon as the window opens, and the stage checks it at every step.

## A whole run, with nearly a thousand mutants

Five failed at `ed4e8054`. None showed a fault in the product, and no rule had become needless.

| Rule | What went wrong | What catches it now |
| --- | --- | --- |
| In a dispute a follower learns of a commit from any member | It survived. Since S890 a voter that is behind the log may consent, so the script's leader commits by itself. With that taken out too, the leader steps down to learn of the commit | A second case in `dispute_last_commit`. The wrong copy reaches only a follower that is too full to lead. Without the rule no other copy has learned of the commit after 30 s, and `keep` accepts none that lacks it. It passes on 40 seeds, and the mutant fails on all 40 |
| Nothing is written to a client after a reply that was cut short | The check had come to stand in two places. With one removed, the gateway spun until the time limit | The mutant removes both. In `TestNothingFollowsAReplyThatWasCutShort` it then sends an error in the middle of a value |
| A `WATCH` whose note the group may lack has failed | The edit left an import unused. The default check compiles nothing, and so cannot see that | The same test as before |
| A node that starts takes the groups from the register on its disk | It survived. Its catcher was a sample of random schedules | `TestReshardingANodeThatStartsKnowsWhichGroupsHaveComeAndGone` |
| A leader offers no entry for an early commit after its wall clock has leapt | It survived, since the comparison of digests also removes such entries | A case of `TestARestoredLeaderKeepsNoEntryThatItMadeTwice` in which the holders have trimmed what it would compare. Without the rule the group waits for `vouch` |

Our first two stagings of the dispute failed. If the leader merely cannot hear the wrong copy, the lead passes to a follower that can, and that one commits.

**Catchers go stale.** Six rules had no line in `catchers.txt`, one line named a test that had moved, and two named no rule. We then ran only the recorded catcher for 295 mutants,
beginning with those of `internal/sim` and `internal/core`. Eight no longer failed. Six had another test that did, and two needed a new one:

- *A pause is excused for a second at most.* Its test gave the same times with and without the rule. The new one uses a real round trip of 800 ms, and the refusal comes after 1.01 s against 1.22 s.
  The whole run had passed this mutant after a long search. We do not know which test failed there, and it may have been by chance.
- *A node outside a group repeats what a member had passed on to a dead leader.* All of `internal/core` passed without it. On near links it now gains nothing. With delays of 20 ms, a write takes about 280 ms at worst, against 440.

The other lines were not tried in this way. A stale line is silent, so run the whole check with `-record` now and then, and read the difference: a catcher in a distant package may be a flaky test.

**Open bugs.** The states in `bugs/`, the rows of the known issues and the marks in the tests were compared. Merges had left second rows for H964 and L896, and a row for M895, which is fixed; `test/layout` notices neither.
M1 and N222 now have marked tests. T3, T13, T41, T700, T916, X51, X54 and X57 have none, and their rows say so.

## Rules that are not in the table

No test of ours fails without these, because something else already gives the same safety. The code
keeps them.

| Rule | Why it survives |
| --- | --- |
| The guard grants no vote during a snapshot's install | The replica drops all of Raft's messages then, and the gate holds its own |
| A snapshot from a deposed leader is refused | Raft ignores it too |
| A follower backs its leader through mere silence | The mutant backs it again in the same tick, since the promise stands. The promise's length is in the table |
| A replica whose log holds a later change is not dropped | We could not stage it: the entry that adds it back arrives already committed, and is applied at once |
| The host proposes nothing during a handover | It only helps the heir catch up. The replica's own rule is in the table |

## Limits

- The table is made by hand. A rule that nobody listed is not checked.
- "Caught" means that some test fails, not always through the harm that the rule prevents. "A new term
  does not wipe out the doubt" is caught by two scripts about early commit, and by no lost write.
- Some scripts assert the rule itself (no vote at or below the floor) rather than stage the loss.
- Rules that Raft keeps for itself, and those of packages link, storage and kv, are outside it.

The bugs that the scripts found are in `bugs.md`.
