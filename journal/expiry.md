# Expiry by two bounds on the time

## The problem

A group had one time: the latest that a majority of its wall clocks had reached. No minority could push
that ahead, so we believed that nothing could expire early. The simulator showed otherwise. A key's
deadline was *that* time plus its life. Whenever the time lagged at the write and caught up later, the key lost
the difference: 1.07 s on slow links with every clock right, 0.6 s after a leader thawed, and 1.8 s with one
clock 3 s behind in a bare majority. With a clock hours behind it would have lost hours.

We first patched the two smaller cases, called the third impossible, and loosened the check to match.
That was the wrong guess. It is true that the leader cannot tell which clock is wrong. It does not need to.

## Options

| | Early by | Late by | |
| --- | --- | --- | --- |
| One time, a lower bound | Its lag, without limit | Its lag | What we had |
| Date a life by the leader's own clock | That clock's error, if behind | Its error, if ahead | Not built: one clock decides |
| Count lives on monotonic clocks alone | Never | 3% of the life, and all downtime | Not built: 43 minutes in a day, and `EXPIREAT` still needs the wall |
| **Begin a life at an upper bound, end it by the lower** | Never | The gap between the bounds | Chosen |

The upper bound mirrors the lower: the time that a majority of clocks have *not passed*. Any majority
holds a right clock, so each bound is true. A peer's clock is bounded from its beat, which left before it
arrived, and after the beat that it echoes. Each entry carries the lower bound and the gap, its *doubt*.

In a bare majority with one clock hours ahead, the upper bound would be hours out, and keys would stay that long.
So it is carried on from when it was last close, by the monotonic clock and 3% fast. Leases already trust
that clock. With `--quorum-reads`, which does not, nothing is carried.

## What it showed and cost

- The simulator's check now allows no error at all, and also reads each key's deadline. It passed 3,000
  schedules. With the doubt left out of the entry, 35 of 100 fail.
- On links of 0.5 ms a key goes 4 ms after its life, where it went within 2. Beats first carried whole
  milliseconds, and then it was 5.
- `PTTL` would have shown more than the life that was asked for. It now counts from the upper bound too.
- The rule that a slow peer's clock "counts as right" was the patch for the first case. It let the lower
  bound run ahead by a beat's flight, and is gone.
- Entries changed their form, so the directory's format and the peers' protocol are now 2. Old backups restore.
