# M10. Nodes that are appended together change places, and start again

**State:** fixed. It was never released.

**How it showed.** Two schedules of the promise check, `members-leases` and `removed-few-relay`, found new nodes refusing connections for some tens of milliseconds. Their logs said that a node had joined, though none had.

**Cause.** A node that is appended to the cluster file has the catalog record it. If the later of two reached a seed that had yet to read the new file, it got the earlier one's ID. Both then started again under each other's.

**Fix.** A node first has the catalog record the unrecorded nodes that its file lists before it.

**Test.** `TestNodesThatAreAppendedTogetherKeepTheirOrder`.
