# U10. A founder that loses its disk may not rebuild without a seed

**State:** open.

**How it showed.** A founder was wiped, and started with its cluster file alone. It refused its peers and stayed empty, so its groups stayed a voter short. In one run its peers had both joined by a seed,
and the other founders were forgotten. In another, one peer had been appended to the file after a join, and so had another ID than its position. With `--seed` it rebuilt in a second. Nothing was lost.

**Cause.** The register went with the disk. A node with no register and no seed takes one over HTTP only if that changes its own record. Otherwise it learns it from its links, where a stray of an earlier cluster has less say.
But the links refuse a peer that the file lacks or numbers differently.

**Fix.** None yet. The runbook now says to give a seed to any node that has lost its disk, and so does the refusal of an unlisted peer. Taking the register from any peer that has the key would end the wait,
but would let a stray give its cluster's ID to a new founder. That needs its own design, and a test with strays.

**Test.** None.
