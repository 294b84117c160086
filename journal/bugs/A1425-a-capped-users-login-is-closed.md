# A1425. A capped user's new connection was closed after 2 s

**State:** open.

**Found by** [the promise check of 0.5.0](../promises-of-0.5.0.md), which a model ran on real processes.

**How it shows.** It happened nine times, to a user with a `rate`, on a node with lossy links.

**Cause.** It was not traced. [A1006](A1006-a-rate-refuses-before-it-knows-the-command.md) has since changed how a rate refuses, and the run has not been repeated.

**What to try.** Log in at a user's cap, with and without lossy links, and note which timer closes the connection.

**Test.** None, since it has not been staged.
