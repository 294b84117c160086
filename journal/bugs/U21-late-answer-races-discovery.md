# U21. The operator's commands had a data race when a node answered late

**State:** fixed.

**How it showed.** An outside tester, a model, ran `remove-group` under the race detector beside a paused node. It reported a race once. No wrong result was seen.

**Cause.** `Discover` does not wait for every node. It wrote what it had found into a value that the goroutine of a late answer still read. That answer is never used.

**Fix.** It writes to a copy.

**Test.** None. The race was not staged again.
