# Lines of limited rate

2027-01-04. Current.

## Why the simulator missed the storm

On a line with three times the room that the calm load needs, 30% loss made `94cc91b` fail most requests and
change a thousand leaders. Tens of thousands of simulated schedules had passed it. There were three reasons.

1. **A packet cost nothing.** The simulator's links had loss and delay but no rate, so sending more always helped.
2. **Where there was a rate, it was not shared.** The link's own tests and the lab capped each pair of nodes. One
   sender can see that it has filled its own link. The storm needs many senders, each of them within its budget.
3. **The load was tiny.** The simulator's clients sent 10 to 50 requests a second, because they check every answer.

With a shared queue and a load that checks nothing, the first run showed it: 172 leader changes in 5 s on
15 nodes. The sweep then showed that loss was not even needed. At a room of 1.5, a clean line's own overflow
started the copies, and 68% of requests failed.

## The model

Package `netmodel` serves the simulator, the lab's proxy and the link's tests. A line is one first-come queue for
each direction between two zones, with a rate and a buffer measured in time. Loss comes after it, so a lost packet
has used the line. The other order would flatter copies. Outages are measured in time, because a run of N lost
packets ends sooner for a sender that sends more. The referee and `test/promises` keep their own models, so that a
mistake in this one cannot excuse the system.

It has no fair queueing, no active queue management, and no policer that drops without queueing.

## The sweep

[narrow-lines.md](results-before-0.4.0/narrow-lines.md) has the method and the results: 77 of 120 points were worse than
plain resends in the simulator before, and 8 after. On real processes 13 are worse, and some are still storms.

- **The control is an edit to the source,** not a setting, so that nothing that ships can turn the defence off. It
  shares the new rate control, so it could have been an easy opponent. It is not. At a room of 3 and 30% loss on five
  nodes, the old code with one copy took 24 ms, and the new control 18.
- **Medians were a mistake.** The first verdict compared the medians of three runs, and called a point fine at which
  one run had 270 leader changes. Failures and leader changes now go by the worst run.
- **The simulator is a good tuning tool and a poor judge.** A point costs 2 to 10 s. It found that a floor under the
  share of copies never lifted behind a 5 ms buffer (8.6% failed with it, and 1.5% without). But it showed none of
  the real storms on 15 nodes. Those runs had a third of the load, and so narrower lines, and were short of processor time.

## When the load does not fit

With the new rate control alone, most combinations in `TestLinesTooNarrowForTheLoad` failed: goodput fell to a third
of what fits, up to 56 leaders resigned, and up to 1,900 requests ended in something other than `TRYAGAIN`.

The cause was above the link. A leader needs two of four followers, so it went on taking writes while its link to a
third fell seconds behind. That link's one queue also held replies, and the appends of groups that did need it.

So a leader now *defers* a follower's appends while the link's queue is long (`replica/deferred.go`). Followers that
a commit needs go first, and while one of them is deferred the group sheds writes. The others get spare room, and catch
up after the fault. We chose this over a lower class in the link, since a follower can become needed at any moment,
and what is in the link's queue cannot be promoted.

| Step | Cases of the test that fail | Promise 5 in `TestGrayGraphs` |
| --- | --- | --- |
| The rate control alone | 21 of 30 | 0 of 1,500 fail |
| Defer appends; shed writes while a needed one is deferred, or the reply's link is full | 8 of 60 | **8 fail** |
| Ignore the first 12 KB of a queue (dropped) | 24 of 60 | 8 fail |
| Do not shed writes for the reply's link | 5 of 30 | 3 fail |
| Shed only above 16 KB of uncommitted writes | 7 of 30 | 0 fail |
| Keep one needed append under way; also shed above 16 KB deferred | 4 of 30 | 0 fail |
| Shed when an entry is 250 ms old and anything is deferred (dropped) | one fewer | **about 1% fail** |

The rate control changed between rows, so compare neighbours only. Shedding is in tension with promise 5. A leader
on broken links looks like one on full links, and if it sheds it never looks stuck, so it never hands over. A link that
cannot take 16 KB is therefore treated as broken.

With 120 groups, the first groups in a node's list took all the room, and the rest resigned: up to 93 changes in six
seconds. The tests had 15 groups, and a look at the dashboard of a real cluster showed it.

**Left, as of `f0ba734`:** with the changes to `link` up to `ea20cd5`, 7 of the 60 cases failed, all at a room of 0.3. In the
worst, the rate was not cut, or was restored, while the buffer overflowed. Thirty variants of the rules above the link
did not cure that.

Two more tests [still fail](spikes/narrow-lines-failing-tests.patch) at `ea20cd5`, and so are not in the suite. In
`TestGrayGraphsOnNarrowLines` a sound majority shares its lines with links that are bad in every way. It breaks promise 5 in
4 cases of 100 (26 of 144 before). In `TestDoctorTellsAFullLineFromALossyOne`, `doctor` is right, but shows real nodes sending
19.6 Mbit/s into a line of 2, two thirds of it extra copies. That second test has since passed, and is in the suite; the patch keeps only the first.

The price of deferring is that a follower behind a full line lags, and may need a snapshot afterwards.

## Telling a full line from a lossy one

The first version trusted each link's own verdict. On a busy machine half of the unlimited links then called themselves
full, which hid a real 30% loss. A link now says so only when requests wait, and `doctor` believes it only if most links
of that pair of zones, or of that node, see the queue too. The opposite mistake followed: a sender that has accepted a
queue as the path's delay reports only loss. So steady queueing with loss also counts as full.

A full line that the traffic has left for a relay is idle, and shows only as `avoided`.
