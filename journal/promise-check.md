# Checking the promises from outside

The lab and the simulator share the system's assumptions. `test/promises` was written from the
documents, with nothing imported. [docs/promises.md](../docs/promises.md) has its table and last result.

## Choices

- **Ledgers beside Porcupine.** Writes in doubt make a search for a linearization explode, and a
  refused write that was applied can be overwritten before anyone reads it. So most writes append a
  unique token. The final value then gives their order and shows every refused one, with no search.
  Porcupine gets the hashes, conditions and transactions, in histories with at most ten operations unsettled.
- **An open load.** Clients that wait would all be stuck at a failed node just when it most needs asking.
- **Promises 4 and 5 are derived, not declared.** The check computes from the recorded faults who was
  stranded and which majorities were connected, so every schedule is judged by both.
- **Durability by time.** Killing a process loses nothing that the kernel holds. Delaying syncs with
  `strace` shows whether the acknowledgement waited for them.

## What it found

On `1bc40e0`: 528,429 attempts in 23 schedules, and no wrong answer. The slowest reply took 2.91 s, and
the last request that a stranded node served began 466 ms after the cut. Promise 5 broke in two ways.

1. **A rise in delay is taken for deafness.** When all links into a node step from 0 to 250 ms, it hears
   nothing for three beats, and fails `ONCE` writes with `CLUSTERDOWN` or `UNKNOWN` although it never lost
   its majority. First seen as one write in a schedule about leases; `jumps` was added to aim at it,
   and gave 23 and 27 failed writes in two runs.
2. **A short pipeline outlasts its 2 s.** Writes under `ONCE` to one slot take a round each. At 250 ms
   each way, a write near the end of a pipeline of four gets `TRYAGAIN`. It hit three of the four
   `majority` schedules in one run, and two in the next.

`62d37ef` fixed the first and `e95832b` the second. The unchanged check then passed whole on `6916637`:
527,952 attempts, and the slowest write in a settled majority took 1.37 s.

## Broken builds

| The build | Caught by |
| --- | --- |
| counts the leader's copy before it is synced | `synced-first`: acknowledged in 4 ms, with syncs of 100 ms |
| reads without waiting for writes that a follower answered | `leases`: `ledger-order` 661 times |
| refuses a write that it had sent on | the sample's failures: `refused-never-applied` 17 times |
| ignores the client's request ID | the sample's failures: `at-most-once` 262 times |
| trusts any disk | `disks`: `linearizable` 12 times, `one-leader-a-term` 6 |
| has a lease that never ends | `sleepers`: `ledger-order` 226 times |

The last passed the sample. A paused leader there wakes to packets that name its successor, which is the
likely reason. `sleepers` was added, and cuts the leader off before pausing it.
