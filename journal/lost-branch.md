# The branch that was lost

After 3f89889, two stretches of work on bugs stayed on a branch, because the whole of the checks took 81 minutes and never passed on it at one go. The branch is gone, with its bug files and tests.
Only summaries are left. They name most bugs by their IDs alone.

**What that taught.** Work that is not on `main` does not exist, and a check that takes longer than the time that is left is not run. Hence [the gate](gate.md).

**What was done with the names.** Each has a file in [bugs/](bugs/README.md), with all that the summaries say of it. The title of such a file is inferred from the ID's letter and the list in which it stood.
"Not reproduced" means that the bug may well be in this code, and that nobody knows how to stage it. "Never released" means that the branch itself brought it.
Those that lost writes or gave wrong answers were searched for again: O3 and O4, the steady time after a crash (K25), K9 below level 3, and A10 to A16. Their files have the results. Nothing else was rebuilt.

**Fixed there, and open here:** P4, K69 and K79, and parts of L1, L4, L5 to L7, L10 and K85. P6 was reopened there, and P8 for starved nodes.

**Fixes that did harm there,** and that should not be tried again in the same form:

| Fix | What it did |
| --- | --- |
| A snapshot in the place of a long backlog, for P7 | It caused new bugs, and was undone. |
| Part of the fix of L4 | It caused new bugs, and was undone. With it, `crossing-clients` failed at most 1.5%, against 24 to 29%. |
| Three rules for L7 and L10 | Together they caused L13. They also left more small writes `UNKNOWN` in an overload behind a shallow buffer. |
| The fixes of A10, A12 and A14 | ioredis got needless aborts. |
| The census of every node at every level, for K9 | Two scripts had to stop demanding recovery without a dead node. |
| More processor time for tests | It hid the faults of starved nodes. |
