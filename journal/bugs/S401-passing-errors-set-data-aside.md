# S401. Any two passing read errors in one start set all of a node's data aside

**State:** fixed.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** Five nodes started while 2% of their reads failed, and no byte was damaged. Each moved its data to `damaged-data-*`, and the group never served again.

**Cause.** What was tried twice was a whole step: the opening of Pebble, the reading of a segment, or the scrub of a table. The second try needed only some error, in any file, and nobody asked about other files after it.

**Fix.** The very call that failed is made again, up to five times, in one routine that every table and all of a start's files go through. Other files are sampled after each failure, the last included.
More tries alone would not do, since among thousands of calls that fail at random some fail every time. So a disk that has failed a call and then answered it, within a minute, is not believed: the node exits and sets nothing aside.
An error that did not come through that routine, such as of a listing or the lock, is never damage.

The same search found that `init` took a mark which it could not read for that of an interrupted run, and so erased a node's data. It now needs to see the mark.

**Cost.** A read of a lost sector takes 250 ms and not 100. A node whose disk has both a lost sector and passing errors exits, where it used to give up one replica. It may need an empty disk.
A fault that strikes one file alone for 250 ms still looks like a lost sector, and `salvage` still cannot read `damaged-data-*`.

**Test.** In `internal/storage`, four cases of `TestPassingErrorsInSeveralFilesCostNothing` and six of the sixteen of `TestReadsThatFailAtRandomCostNothing` failed without the fix, with `that left doubt "", and 1 directories aside`.
`TestInitErasesNothingForAMarkThatCannotBeRead` found an empty log. All three passed 30 times, and 10 under the race detector.
The tester's script passes with its two errors, and with 10% of reads failing. So does its other, with 15% of the log's reads. Each ran once.
