# X51. The size that Holdfast is meant for has not been shown

**State:** open.

**How it showed.** [The runs on 600 nodes](../six-hundred-nodes.md) missed the aim for p99, and no run has held 2 TB. [One replica of the real size](../real-size.md) was run.

**Cause.** For the tail, see [H70](H70-tails-on-crowded-hosts.md). The size was never tried.

**What was tried.** Those two pages have the runs.

**Left to try.** Run the whole size and load on machines whose cores are their own.

**Test.** None.
