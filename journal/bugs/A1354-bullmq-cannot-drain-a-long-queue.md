# A1354. BullMQ cannot drain a long queue

**State:** open. No fix is possible that keeps a script's work bounded.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** With 4,000 waiting jobs `queue.drain()` failed as too much work, and removed none. It worked with 2,000. With 10,000, so did `getJobs` and `clean` with no limit.

**Cause.** One script lists every waiting job and deletes each, and has no option for a batch. It is a fourth of [S403](S403-libraries-take-a-whole-backlog.md)'s kind.

**Why there is no fix.** A script is one step, and no other write of its group is applied meanwhile. Its work grows with the queue, which has no bound. So a node can do one of three things.

- It runs the script to its end, as Redis does. Then one call holds all its group's writes past their three seconds, on every replica, and again at each replay of the log. A higher limit is the same choice for a shorter queue.
- It does only part of the work. S403's attempt did that, and was undone since it commits other data than the script asks for. Here `drain` would report success and leave jobs.
- It refuses, and changes nothing. That is what it does.

No new patch was tried. Unlike S403's chores, this one is the application's own call, and no worker stalls on it.

**Test.** `TestBullMQDrainsALongQueue` in `test/libraries` is expected to fail, and then takes the way out.

**What a user would see.** `drain()` fails with `ERR ... too much work`.

**What it takes, and how often.** About 4,000 jobs wait. Call `queue.clean(0, 1000, "wait")` until none is left.
