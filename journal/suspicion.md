# A climb is tested, and gray links yield

2027-01-10. Current. It follows [full-lines.md](full-lines.md), and concerns bugs L1, L2 and L6. Figures are from the simulator unless they say otherwise.

## The problem

A steep climb of the delay counted as proof of a full line. The proof lasted 6 s, and any further climb renewed it. Four rules then tried to undo the harm: a wait at the origin, a quick acceptance of a level delay,
a higher bar where delays wandered, and three ways to end the wait. Each had been fitted to one staging.

A new staging showed how little they covered. It moves the delay along straight ramps, to random heights of up to 120 or 290 ms, for 8 s on lines with no limit. In 15 of 24 cases requests were refused, 2,100 of 12,000 on average.

## No cut without proof

The fifth promise covers any delay under 300 ms, so the only sound evidence is a longer delay, or loss. With no first proof by a climb, every staging of L1 lost nothing at all, and writes were quicker too.

But real overloads paid for it. On 15 nodes with room for 30% of the load, the queue climbed at 0.3 s a second, exactly as the false climb does, since clients that wait send less. When news of 300 ms arrived, a buffer of 500 ms was already overflowing.

| Lines too narrow, 20 cases each | Requests in doubt | Mean write, ms | Bytes that overflowed |
| --- | --- | --- | --- |
| Buffer of 500 ms, before | 0 | 220 | 0% |
| With no cut before proof | 917 | 430 | 4% |
| Buffer of 50 ms, before | 0 | 213 | 9% |
| With no cut before proof | 39 | 267 | 23% |
| The same, accepting no delay within 2 s of proof | 0 | 237 | 18% |

The last rule stayed. Nothing that we tried helped the deep buffer, so the early cut had to stay too.

We also considered the spacing of packets that leave together, which measures a bottleneck without any cut. It was not built. Every real line has some rate, and a fast one spaces packets by less than a host's noise,
so it would have told apart only the simulator's lines with no limit.

## The cut is an experiment

A real queue drains when its senders give way, and comes back when they return. So a climb is now a suspicion, and `link/suspicion.go` watches what the cut does. It replaces the four rules.
The node that tests says so in its reports. Before, an origin guessed that from its own links, which show nothing if only the leader's direction climbs.

Every mistake in one direction was cured by a step towards the other. These were found by tracing single cases:

| What the trace showed | Change |
| --- | --- |
| Links began their tests up to 0.7 s apart, so requests waited for 2 s | A test begins when the queue passes 30 ms, and not at the link's cut |
| After a refutation the copies stayed off, and reads expired on lossy lines | A refutation also excuses the delay as foreign |
| A delay that had been accepted looked like a drain | The test has a baseline of its own |
| One late packet at the top of a slow climb was proof, and was told to all peers | That is a suspicion, until the loss lasts |
| A slow climb was first suspected at 200 ms, where a test takes too long | No test begins behind a queue of over 125 ms |
| Real queues that had fallen from 288 to 47 ms were refuted, and so were some that the pacer held at 30 | Both count as drained |
| Behind a buffer that others kept overflowing, a proof by loss followed the refutation, and began the same cuts. That starved a sender in 28 of 200 cases, against 7 before | Such a refutation accepts the delay, which leaves 4 |
| After a deep real queue, requests waited 1.9 s for a second drain, and were then left in doubt | One deep drain confirms for a second |

These were tried and dropped. "Deep" is 30 or 60 cases of lines that are too narrow, behind 500 ms.

| Variant | Ramps: requests refused in 64 cases | Deep: requests in doubt |
| --- | --- | --- |
| The rate is restored in full after the first drain | 163 | 14, against none at the time |
| A test of 600 ms | 222 | 741, against 593 at the time |
| Followers rest only once it is confirmed | 733 | 830, against 593 |
| No confirmation by one deep drain | 1,568 | 355 in the 24 hardest cases, against about 2 |
| One deep drain confirms in full | 8,271 | 2 in those 24 |

## What it gained

| | Before | After |
| --- | --- | --- |
| Ramps: cases with a refusal, and refusals a case | 15 of 24; 2,100 | 10 of 64; 52 |
| A climb as a drift begins | 24 of 24; 690 | none of 12 |
| Climbs of 0.1 to 1.7 s with no loss | 2 of 10; 2 | none of 10 |
| A climb of 1 s with 20% loss | 24 of 24; 190 | 6 of 12; 3 |
| Lines too narrow, 60 cases: requests in doubt | 0 | 0 |
| The same: writes served, as a share of what fits, by buffer | 150, 153, 156% | 149, 155, 155% |
| Real processes, a delay that swings between 100 and 240 ms: requests that failed, of 32,000 | 4,693 | 0 |

The ramps were the cases that the rule was tuned on, and half of the later 64 move each line by itself. The real processes ran once each, on three crowded cores.
The rule did not come out simpler than the four that it replaces: it is about 100 lines longer.

## Rests on a suspicion

A suspicion also lets spare followers [rest](too-narrow.md). Their catching up raised the next one, so rests followed each other on a relay that had room, and 2 of 16 cases of `TestRequestsGoRoundATransfer` missed their p99.
To demand a cut or a confirmation cured all of 40. But rests then came too late for a burst of load: 8.2% of its writes failed, against 4.5%. Now only a first suspicion counts by itself.
That leaves 1 of 24, which is case 15, with 44 ms against 40. The burst fails 2.9%, in 27 of 48 cases, where its test allows 28.

## Gray links

Of 400 random gray graphs on lines with four times the room that the load needs, 8 refused a connected majority's requests. In five the leader was outside that majority (L2), and in three inside (L6).

We first tried to mend the meters: outages no longer counted as a flood, and lasting loss with no queue was never cut for. In nine such graphs, with eight draws each, that cured none. The traces showed that most of those lines really were full,
of what the nodes spent on their bad links. So `link/gray.go` leaves the cause of a cut alone, and decides who should bear it.

- **The lead.** A follower behind a link that was down and congested already failed to keep pace. Now any gray link does, in either direction, for 6 s after any link nearby was congested. A voter that needs gray links is then not preferred.
  Without that, two gray nodes handed the lead back and forth.
- **The line.** For 6 s after a sound link was congested, gray ones back off at a quarter of the usual queue, and regrow slowly.

The hard part is that an overload must not make links gray, or every overload would move leaders. Three definitions failed:

| Gray if | What happened |
| --- | --- |
| A run of losses lasts a beat | Packets that were only late counted, and a sound leader was deposed. The loss must now last |
| The same, with lasting loss | Shallow buffers have such runs, and 26 leaders changed in 20 overloads. It now takes two outages, each after a clean run |
| The one-way delay exceeds the timeout | A stale offset between the clocks made a link of 14 ms gray. The least round trip is used |

A gray link's own cuts could renew its yielding, which helped L6 further. That was not kept. On busy cores a relayed path often has a queue of 8 ms, so one mistake would have slowed a bridge cut for good.

Those nine graphs misled us. The two rules cured L2 in all their draws, and yet 8 of 600 fresh graphs still had it, against 10 before. In those the leader had a sound majority without the follower that suffered.
So there is a third rule: **a follower whose leader holds back messages on a gray link asks through another voter**, for as long as that link stays gray.

| Graphs 1,000 to 1,599 | L2: graphs | Requests | L6: graphs | Requests |
| --- | --- | --- | --- | --- |
| Before | 10 | 2,846 | 1 | 12 |
| With two rules | 8 | 1,412 | 3 | 408 |
| With three | 3 | 301 | 2 | 9 |

The third rule was made for that sample, so the last row flatters it. L6 is too rare there to show a gain. In eight draws each of the four graphs that had shown it, it cost about 190 requests with the yielding, and 580 without.


On real processes, with no relay, the leader's outgoing links had outages of up to 360 ms. Of 20,000 requests, 2,005 failed before, and the leader stayed. Now it handed over once, and none failed. That is one run each.
