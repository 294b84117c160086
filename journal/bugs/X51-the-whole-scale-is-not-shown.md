# X51. The size that Holdfast is meant for has not been shown

**State:** open.

**How it showed.** [The runs on 600 nodes](../six-hundred-nodes.md) missed the aim for p99. So did [490 nodes that held 2 TB](../full-size.md), on hosts that withheld 12 to 17% of their time, and then 480, on hosts that withheld 7 to 10%.

**Cause.** For the tail, see [H70](H70-tails-on-crowded-hosts.md).

**What was tried.** Those two pages have the runs.

**Left to try.** Run the whole size and load on machines whose cores are their own.

**Test.** None.

**What a user would see.** With 2 TB on 480 nodes, the slowest writes miss the aim for p99.

**What it takes, and how often.** A cluster of that size.
