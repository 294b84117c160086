# L10. A sender that gives way alone is starved

**State:** fixed, by the second fix below.

**How it showed.** With 15 simulated nodes, a buffer of 50 ms and, mostly, room for 70 or 80% of the load, writes ended as `UNKNOWN`, and leaders resigned because
their entries did not arrive. `TestLinesTooNarrowForTheLoad` passed by luck until other fixes drew its cases anew. Then cases 9, 27 and 57 failed, and so did 15 of
150 fresh cases with that size and buffer.

**Cause.** A node cuts its rates only on [proof](../congestion-rules.md#requests-give-way-only-on-evidence) that the line is full. A mild overload
fills the buffer too slowly to be one, and loses about the 42% that is one, so some nodes get proof and others do not. In case 27, three of a line's five nodes had none, and kept the buffer
full. Node 11 saw no effect of its cuts, and went on to the least rate, 8 KB/s, with 37 KB waiting: over four seconds. The rule that a backlog sets a least rate held only
for buffers under 15 ms.

**Fix.** `25719f9` applies that rule for two seconds after a cut has found the buffer overflowing, unless a queue of 125 ms shows that the buffer is deep. It counts at most 64 KiB of the backlog.
A draft without that bound let a sender's own flood shut out a large message, which `TestSmallMessagesDoNotShutOutALargeOne` caught. Allowing the backlog 200, 250 or 500 ms in place of 120 left some cases
failing. The proof is unchanged, so nodes still give way unequally. The one case that is known still to fail has not been traced to its end. In it, some nodes have no proof
and go on losing packets, and others hold large appends, which the rule does not count. What is left to try is to let nodes share their proof, and to count the appends that a commit waits for.

**Cost.** A sender with a backlog gives way less at such a buffer: the rule can hold its rate as high as 546 KB/s. A link whose rate was never cut behaves as before.

**Test.** `go test ./internal/link -run GivesWayAlone` was seen to fail without the fix, for 6 of its 8 seeds. With it, cases 9, 27 and 57 pass, and so do all those 150
(`go test ./internal/sim -run TestLinesTooNarrowForTheLoad -first 300 -cases 900 -shards 6 -shard 3`). Of 60 more, which played no part in choosing the rule, case 3117 left five writes in doubt.
`go test ./internal/sim -v -run ALittleTooNarrow` has that case, and is marked as expected to fail.

**Review, by a model.** A reviewer found that `25719f9` makes a severe overload worse. The rule holds for each link, so many links together keep the line overflowing. Each row is one simulated run with the rule and one
without it, of about 25,000 requests in 5 s, behind a buffer of 50 ms. "Failed" counts the requests that were neither served nor refused with `TRYAGAIN`.

| Nodes | Room for the load | Failed, without and with | Elections | Bytes that found the buffer full |
|---|---|---|---|---|
| 30 | 30% | 0, 0 | 0, 0 | 13%, 39% |
| 15 | 20% | 0, 0 | 0, 0 | 18%, 43% |
| 30 | 20% | 55, 636 | 1, 16 | 33%, 73% |
| 15 | 15% | 59, 310 | 1, 6 | 33%, 68% |
| 15 | 10% | 356, 3,512 | 10, 18 | 62%, 86% |
| 30 | 10% | 1,188, 9,645 | 36, 33 | 86%, 88% |

Buffers of 25 and 100 ms gave the same picture. Every run served all requests again two seconds after the line widened. A TCP transfer beside the load got 0.7 Mbit/s in place of 1.8 on a line with room for 60%,
and 6.4 in place of 6.6 on one with room for 120%. Applying the rule only while `best.overflow.loss` is under 0.5 was tried. The third to fifth rows then had 103, 139 and 525 failures, and cases 9, 27 and 57 still passed.
`065427b` takes that bound. `go test ./internal/sim -run BacklogsDoNotFlood` fails in 5 of 8 cases without it, and in none with it. So a severe overload still leaves about twice as many requests in doubt
as without the fix. All the sweeps of narrow lines pass with the bound. It drew case 3117 anew, which is no cure, and the marked test does not show the bug at present. Of 120 fresh cases, none failed.

**Case 18 of `TestLinesTooNarrowForTheLoad`** has room for 30% of the load behind 50 ms. Four writes of one sender wait for over 2.5 s. With the deadline of 2.85 s that 3f89889 had, they get `TRYAGAIN` after 2.7 s, and the case passes.
So the wait is older, and [the shorter deadline](../deadline.md) is what turns it into `UNKNOWN`. That is a cost of the deadline. The case is marked.
A second reader, a model, ran 120 cases of that shape: 4 fail at 3f89889 (1038, 4278, 6858 and 6978), and 2 at level 4. They match this bug by their symptom and their line, and none is traced to its cause.

**Case 18 now fails in spite of its mark.** Since `71fdd18` it is drawn anew: 18 writes of n2 and n3 wait out their deadline, and the mark covers ten. The mark was not widened.
The first guess blamed reads that ask only the nearest majority, but the counts are the same before and after that change. Bisection found the comparison of [vitals](../sick-nodes.md): `n1` and `n4` exchange 22 small messages,
and with those taken out four writes fail, as before. Both nodes are in one zone, so none of the messages crosses a narrow line, and no node counts as sick. The trace is that of `fb9de24` until 6.12 s,
three seconds into the overload, and the same four writes of `n2` fail first. The other 14 have not been traced within the link.
Of 60 fresh cases of that shape (`-first 318 -cases 3600 -shards 60`), one fails at `fb9de24` (2898, with 14 writes) and none at `9bff065`. So the bug is no more common than it was, as far as 60 cases show.

**The second fix** does both things that were left to try. Nodes share their proof, a mild overload gives one as soon as it overflows, and the appends that a commit waits for count in a backlog. The rule of
the first fix is gone, with its bound. See [full-lines.md](../full-lines.md). Case 18 and `ALittleTooNarrow` pass without their marks, though any change draws them anew.
`go test ./internal/link -run 'Mild|AProofIs|ALoan'` pins the three rules, and each has a mutant. Nobody else has tried to break it yet.
