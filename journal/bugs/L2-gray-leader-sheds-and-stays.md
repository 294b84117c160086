# L2. A leader outside the majority sheds the majority's requests, and stays

**State:** partly fixed.

**How it showed.** Three voters are perfectly connected, yet hundreds of their requests a second get `TRYAGAIN`, for as long as the fault lasts. It
takes a leader with lossy or relayed links to them, narrow lines, and 1,000 requests a second.

**Cause.** The rate of the gray link is cut for its loss, and the leader or the origin sheds for that link. Shedding keeps the entries moving, so
`guard/fitness.go` finds the leader fit, and no other way is tried.

**Fix.** Since `8b6bcb3` a follower does not keep pace if its direct link is down and its relay is congested, so such a leader hands over. What was
left was a direct link that is gray but not down: 5 of 240 simulated gray graphs on narrow lines. Not shedding for a link that shows no queue was
tried, and cured one case of six. Now [any gray link](../suspicion.md#gray-links) fails to keep pace while links nearby are congested, and a voter that needs gray links is not preferred.
A follower whose leader holds back messages on a gray link sends its requests through another voter.

**What is left.** A link can be bad without counting as gray: in graph 1187 it takes 237 ms and passes only 600 bytes. The leader has a majority without it, and that follower's reads are refused.
This showed in 3 of 600 graphs, where the bug had shown in 10. `TestAFollowerBehindASlowLinkIsRefusedNoRequest` is marked for it.

The cases below are from before that. Those that shed a write within a second or two of a new fault, before any handover could end it, were not staged again.

Case 6226 of `TestGrayGraphs` showed the same without narrow lines, from `9a5352e` until the cases were drawn anew again. The leader is outside the majority, and its appends crawl. It sheds two writes for 1.5 s
each, although only 2 to 9 KB wait for its links, because `appendsCongested` also counts all that is uncommitted. Counting only the waiting bytes and other groups' uncommitted ones was tried.
That case then passed, but case 53 of `TestLinesTooNarrowForTheLoad` left 15 writes in doubt, so it was not kept. The case is marked as expected to fail, for those writes alone.

At `d1623d5`, case 271 of `TestSchedulesOfSickHosts` has the same cause in a milder form: an origin sheds for a link that was cut for its loss, and goes on for 0.9 s after the link has healed. No line is narrow.

| Time | What happens |
| --- | --- |
| 15.97 s | The link from `n1` to `n3` begins to lose 90%. `n3` leads from 17.77 s |
| 26.10 to 27.97 s | `n1` takes the loss for a full line, though no queue stands. It cuts that link's rate again and again, to 16 kB/s |
| 28.307 s | Everything heals. The replicas are ready 0.1 s later, and the test then writes at each |
| 28.72 s | The rate has grown to 77 kB/s, and 5 KB wait, so the link still counts as congested. `n1` holds 20 KB of requests, over the 16 KiB up to which `mayOutwait` lets a write wait. The probe is shed |
| 28.93 s | It gets `TRYAGAIN overloaded`, and was never sent |

Promise 5 is not broken, since `n1` had been well connected for only 0.1 s of its ten. Only that one probe is marked. The pacer, its proof and `attempts.go` are as at `fb9de24`, and the case fails alike with no vitals sent.
The test is newer than that commit, so the case could not be run there.

At `b119a3b9`, case 321 of `TestNodesJoinUnderFaults` draws it, and does break promise 5. The connected majority is `n1`, `n2` and `n5`, and `n3` leads. No line is narrow.

| Time | What happens |
| --- | --- |
| 133.01 s | The links from `n3` to `n1` and `n5` are cut. Its only way out is to `n2`, and drops packets of over 200 bytes |
| 133.08 s | `n3` takes the loss on its direct links together for proof of a full line. `proveByLoss` has that rule in `3f89889` too |
| 133.15 to 133.98 s | `n3` measures 80 to 99% loss on its relayed paths, with no queue. It cuts the rate to `n5` six times, to 12 kB/s |
| 134.06 and 134.37 s | About 20 KB are held back, so `linksAreFull` sheds a probe of 2,451 bytes from `n5` |
| 134.59 s | The links heal, before `n3` has handed over. At 134.61 s the probe gets `TRYAGAIN overloaded` |

At `ab977c13`, case 286 of `TestSchedulesWithACatalog` draws it. `1742c45e` drew that case anew, which is no cure. The connected majority is `n3`, `n4` and `n5`, and no line is narrow.

| Time | What happens |
| --- | --- |
| 13.75 s | The link from `n2` to `n3` is cut. That to `n4` loses 90%, that to `n5` drops packets of over 200 bytes, and that to `n1` has long bursts of loss |
| 18.65 s | `n1` resigns for poor paths, and hands over to `n2`, which is outside the majority too |
| 22.0 to 25.2 s | `n2` measures 74 to 94% loss on its relayed paths to `n3`, and cuts that rate to as little as 18 kB/s. Its rate to `n4` stays at 107 kB/s. It does not hand over |
| 23.75 to 25.17 s | With 22 to 50 KB uncommitted, `linksAreFull` sheds a probe from `n3` six times |
| 25.26 s | The probe gets `TRYAGAIN overloaded` |

The fixes of L1, L203, L207 and L208 did not cause it. With other random draws from 13.75 s on, 4 of 12 runs fail with their rules for loss and delay, and 3 of 12 with those switched off. One failure of each set was an `UNKNOWN`, and was not traced.

**Cost.** An overload that meets a cut link may cost a handover.

**Test.** `go test ./internal/sim -v -run RelayIsChoked` was seen to fail without `8b6bcb3`, and passes with it, on 40 other seeds too. The rest
is tested by `-run OnGrayLinksSheds`, in which most of ten draws failed without the fix.

**Review, by a model.** A reviewer traced case 6226 again, and ran its graph with other random draws. Writes were shed in 8 of 150 draws, and in 4 of 50 at `ebed17e`, so later fixes did not cause it. More often that graph gives the majority
`UNKNOWN`: in 43 of those 150, and in 21 of those 50. That was not traced, and no test shows it. Nobody else has tried to break `8b6bcb3`.

## A link that loses 80% was taken for a flooded line

The independent check's `graphs-many-relay` once refused four writes. Its record is gone, and it did not repeat. The simulator ran that schedule's kinds of link, with 12 groups and late hosts: 15 of 80 graphs refused a connected majority's reads, and one a write.
The four that were read each had a link that loses 80%, to or from a leader outside the majority. So that breach was very probably this bug, and not L1.

**Cause.** Loss with no queue counts as overflow from about that share, since a policer has no queue. So chance cut the rate again and again, and the loss never fell.

**Fix.** A loss of over 55% that has lasted two seconds with no queue is the line's own, up to 90%. A policer's falls with the first cuts. Counting vain cuts instead left 3 of the 15 graphs, because the cuts came by chance, and so late. Now none of those fails, nor any of 60 others.

**Cost.** A policer that has dropped 55 to 80% for two seconds is then given way to only from about 92%, and no longer from 85%. No test has a policer.

**Test.** `TestAVeryLossyLinkIsNotTakenForAFullLine` failed 24 of 24 cases without the fix (`1313 of 5057 requests failed, on lines that carry any load`), and none of 24 with it. On real processes, 431 of 1,375 requests were refused before, and none of 3,428 now, in one run each.

That did not cure graph 42, where the copies for the gray links overflow a shallow buffer. The handover does.

## In short

**What a user would see.** One voter's reads get `TRYAGAIN` for as long as the fault lasts.

**What it takes, and how often.** Its link from the leader is bad in a way that does not count as gray, with narrow lines and a heavy load. It showed in 3 of 600 such simulated cases.
