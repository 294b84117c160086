# Slow lines that lose packets

2027-01-08. Current. [docs/congestion.md](../docs/design.md#congestion-control) describes the design. [full-lines.md](full-lines.md) is about lines that are too narrow.

## The problem

With 5% loss and a delay that wanders up to 100 ms, the referee's writes had a p99 of 2.0 to 2.5 s, against a floor of 190 ms ([P4](bugs/P4-wandering-delay-stops-copies.md)).
With a steady 80 ms and 20% loss it was 313 to 1,341 ms, against 162. There were two causes, and only the first was known.

1. **The delay was taken for a queue,** so the copies stopped.
2. **Even all the copies were too few.** They were planned for a risk of 0.05% a packet. But a follower takes appends in order, so one resend holds up a round trip of
   writes, which is 140 of them here. About one write in 25 therefore waited for somebody else's resend.

## The designs

- **The experiment** (`link/foreign.go`). Copies give way to any queue, as before. If the round trip is over 60 ms, and packets sent 125 ms later still meet half
  of that delay, the copies did not cause it. That delay and half a round trip more then count as no queue, until a line nearby proves full.
- **More copies** ([patch](spikes/more-copies-on-long-lines.patch)). The experiment, with a risk 32 times lower on long lines.
- **An erasure code** (`link/repairs.go`, `blocks.go` and `code.go`, on `klauspost/reedsolomon`). Repairs take the place of copies on a long, busy line.
- **An entry goes once into each zone** ([patch](spikes/once-into-each-zone.patch)). See below.

Five real nodes under the referee, 4,000 requests a second, eight cores for each run, seeds 1 to 3. A cell has the headlines in ms, and then the bytes between zones for each request.
*Long and narrow* is `slow-lossy` on lines of 50 Mbit/s. These builds were the first working forms.

| Design | `wandering-delay` | `slow-lossy` | Long and narrow |
| --- | --- | --- | --- |
| `1cc2049` | 1,991, 1,960, 2,463; 1,060 | 1,341, 315, 313; 3,010 | not run |
| The experiment alone | 344, 202, 293; 2,100 | 316, 307, 298; 3,160 | not run |
| The code alone | 1,504, 1,918, 2,275; 1,080 | 183, 183, 182; 2,540 | not run |
| The experiment and more copies | 204, 204, 204; 2,820 | 178, 172, 214; 3,930 | 411, 470, **5% failed**; 3,090 to 5,750 |
| **The experiment and the code** | 207, 253, 276; 1,550 | 181, 182, 210; 2,490 | 183, 236, 184; 2,480 |

So each cures one cause, and neither is enough. More copies are ten lines where the code is 330, and as quick where bytes are free. They send 60 to 80% more, and on a line with five times the room
that the calm load needs, one run collapsed. Long lines are the ones that are paid for by the byte, so we took the code. **That adds rules and constants, and removes none.**

The finished design against `cfbe5c5`, in the same way. The host was short of processors during every third run, and during the starred ones.

| Scenario | Before | After | After, with an entry once into each zone |
| --- | --- | --- | --- |
| `wandering-delay` | as above | 208, 216, 218; 1,590 | 209, 223\*, 225; 1,330 |
| `slow-lossy` | as above | 182, 191, 196; 2,440 | not run |
| Long and narrow | 1,508, 1,983, 2,025; 2,220 | 185, 185, 206; 2,400 | not run |
| `lossy-everywhere` | 10.3, 9.8, 26; 3,040 | 10.3, 10.2, 36; 3,000 | 10.0, 30\*, 43; 2,420 |
| `narrow-lossy` | 22, 22, 50; 2,070 | 20, 23, 50; 2,080 | 20, 54\*, 50; 1,850 |
| `too-narrow`, share failed | 0.2%, 2.0%, 0 | 3.6%, 1.6%, 0.03%; see [full-lines.md](full-lines.md) | 0.8%, 0.04%\*, 0 |
| `collision`; `collision-in-order` | not run | 60, 70, 108; 246, 250, 264 | not run |

After the last change to the links, `wandering-delay` had 207, 270 and 207, `slow-lossy` 181, 182 and 182, and `narrow-lossy` 24, 21 and 18. `lossy-everywhere` had 13.1, 11.0 and 11.9 for 3,130 bytes. That is above the table's 10.3, but the host
was busier, and no earlier build was run beside it. All these runs, with those of full lines, took about ten core-hours.

## Why a code earns its place now, and did not before

The [first code](repairs.md) was for short lines, where a resend costs 3 ms and copies are good enough. It was a sliding code with arithmetic of its own. Here a block may last a sixteenth of a round trip, so
a library's block code will do. Calm, short and quiet links never use it.

- **No padding.** Coded packet by packet, 14 packets of mixed sizes need about 14 repairs of the largest size. So a block's bytes are written out in rows, and coded by column. A lost packet takes one byte
  from a column at most, and the same block has 7 rows and needs about 10 repairs. The price is one inversion for each band of columns.
- **The receiver says when it has restored a block,** by acknowledging a packet number that was never sent. The sender could work that out from the other acknowledgements, but it would be wrong whenever the
  receiver had forgotten the block, and a message would be lost.
- On one busy core, making repairs runs at 580 MB/s of messages and restoring at 240 (`go test ./internal/link -run '^$' -bench Code`). The nodes' processor time for each request did not change: 0.62 to 0.67 ms in `slow-lossy`, before and after.

## Smaller steps

Write p99 in the simulator, one to three seeds.

| Change | Where | Without | With |
| --- | --- | --- | --- |
| Copies and repairs bear a queue of an eighth of the round trip, and not 2 ms | 80 ms, 20% loss, 50 Mbit/s | 328 | 178 |
| Copies stay until a block would hold four packets, and not two | 80 ms, 20% loss | 252, 284 | 175, 176 |
| Resends join blocks too, and a delay that dips fails the experiment unless it is jitter (made together) | 80 ms, 20% loss, 30 Mbit/s | 635 to 958, and 1 of 10 runs refused requests | 418 to 748, and none of 16. It was 734 to 841 before this work |

## Wrong guesses

- **"The experiment needs a delay of over 30 ms."** A link often accepts the first 70 ms as a longer route, and then sees a queue of 10 to 30 ms for good. It is the round trip that makes a line slow.
- **"Any delay that comes back after the copies have stopped is foreign."** A narrow line's own bursts come back too. A leader then sent 13 MB/s of copies into 3.75.
- **"Longer blocks for a line that is short of room."** A quarter of a round trip gave 689 ms where a sixteenth gave 531.
- **"Let a queue lower a block's worth by the square of the share,"** since repairs go by its logarithm. The share recovers too slowly for that: 218 and 275 ms, against 178.

## Once into each zone

The leader sends an append to one follower of a zone, which passes it to the other. The table has the figures: 5 to 16% fewer bytes in runs that were alike, and no shorter a p99 on any slow or lossy line.
It does seem to help where a line is too narrow: `too-narrow` lost less in each of three runs, and in one no attempt failed at all.

It is not shipped, because the patch is unsafe for promise 5. The second follower then depends on the first one's process and links, and the leader's link no longer knows what has become of its appends. The guard would
count that follower as stuck, though the leader's own path to it is sound. It also lets any member speak for a leader, and has no level. The form to build next uses it only while the line's rate has been cut, and only for a follower that is spare.

## What is left

- The first second of a fault still has a p99 of 400 to 550 ms. A sender learns of the loss a round trip late.
- With room for three times the calm load at 20% loss, the repairs do not fit, and writes take three times the floor.
- A delay that walks at random or keeps jumping has a p99 of 240 to 470 ms where the floor is 240.
- Reads take two round trips at p99 on these lines, before and after: 320 ms in `slow-lossy`. That was not traced.
