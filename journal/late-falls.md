# Three seconds when a leader falls late

Promise 5 gives a write 3 s, on links of up to 300 ms each way. A leader outside the connected majority
may fall at any time, and when it did, writes missed that bound in 6 of 6,000 gray graphs. The simulator
excused them, and a [review](test-changes.md) found the excuse wrong. It is gone. There were two causes.

## A failover had too many rounds

We killed the leader with every link at 290 ms. All 200 runs missed the bound; no test had tried that.
Origins give up at 2.85 s, which is under ten one-way delays (D).

| Step, for a write that reaches the leader as it dies | Before | Now |
| --- | --- | --- |
| The write travels, and then the last beat | 2 D | 2 D |
| The promise runs out | 875 ms | 875 ms |
| Standings say so | D | meanwhile |
| Pre-vote | 2 D | none |
| Vote | 2 D | 2 D |
| The origin hears of the winner, and sends it the write | 2 D | meanwhile |
| Append, and word from those who hold it | 2 D | 2 D |
| Sum | 4.07 s | 2.62 s |

- **Lapsing.** A follower that has not heard its leader for 400 ms says so while a longer promise runs
  out. It still grants no vote until then, so leases are untouched.
- **Standings for pre-votes.** A standing says what a pre-vote would, and is no older on arrival. Only the
  first in line believes them, only in a term that had a leader, and only where a round trip exceeds a
  beat. So a mistake raises the term once, and a [rewind](stranded-terms.md) undoes that.
- **The lobby.** A voter sends its held requests to its candidate, which keeps them until it has won.

| Slowest write of a run | Before | With these three |
| --- | --- | --- |
| Every link slow | 200 of 200 runs fail | median 2.41 s, worst 2.61 s, of 300 |
| Only the majority's links slow | median 2.56 s; 24 of 200 fail | median 1.57 s, worst 2.09 s, of 300 |

The first row is now `TestSlowestFailover`. After later changes, ours and the link's, the second row's
worst was 2.48 s.

## A leader that half works stayed too long

Fewer rounds did next to nothing for the gray graphs. In most of them the write had
failed *before* the leader fell: it sat on lossy or flapping links, each resend cost a slow round trip, and
its beats still looked sound. Such a leader has to go within the first ten seconds.

These figures are from the seeds of `TestGrayGraphs`, running only those with a slow majority whose leader
is still outside it at the tenth second.

| Each row adds to the last that was kept | Seeds that fail |
| --- | --- |
| At first | 31 of 20,000 |
| Fewer rounds | 29 of 20,000 |
| The newest echo of a beat may be 690 ms old at most (now 720), which sums both directions | 7 of 12,000 |
| On a slow link that loses packets, a gap of 100 ms is unsound while it lasts | 3 of 30,000 |
| Not kept: on a slow network, any direct link that loses packets is unsound | 0 of 30,000 |
| Two such gaps in 4 s are unsound, on any slow network | 0 and 1 of 30,000, in two forms |
| Loss of over 40% outward, with no relay in use, is too | 3 of 60,000 |
| The same inward; 3 s of proof, as below | 3 of 90,000 |
| Cleaner elections, as below; one break counts once | 0 of 40,000 |

The option not kept is simpler, and had the shortest tail. But it moves a leader whose relays or copies
work perfectly, and we promise to leave that one alone.

Short gaps alone cannot be held against a peer, since a jump in delay makes them on a connected link. So
they count only where the direct link loses packets. **We took 1 s of measured loss for proof of that, and
were wrong.** Jumps in delay made the link report up to 93% loss for that long on links that lost nothing,
and in one schedule a leader inside its majority handed over. Over 5% was reported for 1 s on 22 such links
in 1,000 runs, for 2 s on one in 2,500, and for 3 s on none. So it takes 3 s.

## That moved leaders that worked

The simulator's graphs ask only that a poor leader goes. Nothing asked that a middling one stays. On real processes at
1,600 requests a second, the rules above caused needless changes where there had been none:

| Links between zones | Before them | With them | Now |
| --- | --- | --- | --- |
| 250 ms of jitter, 15% loss | 0 changes; p99 202, 213 ms | 3 and 0 changes; 946, 615 ms | 0 changes in 11 runs; 163 to 617 ms |
| 60 ms, and 45% loss out of the leader's zone | 0; 140, 229 ms | 1 and 1; 1,267, 340 ms | 0 in 2 runs; 158, 253 ms |

A gap of 100 ms matters when a write has no time to spare, and not when a round trip takes 120 ms.

| | Gray graphs that fail | `TestLossOnSlowLinksMovesNoLeader` |
| --- | --- | --- |
| Both signs count from a round trip of 100 ms | 1 of 60,000 | 36 of 200 fail |
| Both only from 400 ms | 6 of 30,000 | 0 of 200 |
| **Loss from 400 ms; gaps from 100 ms, but longer ones the shorter the round trip** | 0 of 30,000 | 0 of 300 |

## What else the traces showed

- **A leader handed over after its paths had mended,** because an heir only then became steady (2 of
  10,000 schedules). It now does so only while they are poor.
- **News of a resignation came over the worst links,** the leader's own. Every member now passes it on.
- **Skipping the pre-vote split votes** when the second in line did it too. Now only the first does.
  Late entries from the old leader can still make several think themselves first (1 of 10,000 schedules). A
  candidate now gives up as soon as refusals leave it too few, and the true first tries again at once.
- **An election never ended.** A candidate yielded to a better one that it barely heard, and began again at
  once, so its voters stayed held for it. It now yields only to one that it will wait for.
- **A poor candidate won pre-votes from a better one,** and they split term after term. The better now withholds
  its own. At first it always did, and `restart_data_ahead` showed that one whose requests are lost then
  blocks everyone; so it does only until it has failed.
- **Turns were too short** for a node close to members that are far from each other. Beats now carry the
  sender's longest round trip. And nobody waits for an heir whose log cannot win.

## A second failover, under load

The [independent check](promise-check.md#a-winners-own-writes-were-a-round-late) broke the bound with two failovers at 290 ms. A winner now
proposes its own held writes before it flushes anything else, which mended that schedule. `TestTwoSlowFailovers` was written to keep
it mended, and with 100 requests a second it failed in 44 of 92 runs for another reason. The backlog became one entry of over 32 KiB.
That is a large message, which waits for a window that an idle link has not opened, and so took a round trip more. An entry now ends
at 16 KiB, not 128, and all 200 runs pass. Busy groups' entries now also get repairs. The first fix has no test of its own in the
simulator; `-failover-delay 290ms` in the independent check shows it.

## What remains

The whole simulator passes with the strict check. But **the miss is rarer, not impossible**: before the
last change, 1 of the first 60,000 seeds of the gray graphs still failed (case 39796 at `c65aaaf`). Its leader had
flapping and lossy links, handed over only in the twelfth second, and the election took two terms. The worst
failover leaves 235 ms, which slow disks would eat: it has several syncs in a row. It could lose another round if the
first append left with the request for votes, which etcd's Raft does not allow.
