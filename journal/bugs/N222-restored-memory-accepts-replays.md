# N222. A machine that is restored with its memory accepts packets again

**State:** open.

**How it showed.** [C10](C10-restored-machine-reuses-nonces.md) notes it, by reading. It was not staged. That file also says that the links' cipher is this project's own construction, and has had no audit.

**Cause.** A session's keys, and its record of the packets that it has received, are both in the memory that is restored.

**What was tried.** Nothing was tried.

**Left to try.** End every session when the clock leaps, or when the machine's generation ID changes.

**Test.** None.
