# S23. A node's status waits for a disk that is full or stalled

**State:** fixed.

**How it showed.** `TestDoctorNamesEachFault/full_disk` failed once, on busy cores. The doctor said that n3 did not answer over HTTP, though its peers heard it.

**Cause.** The status includes Pebble's metrics, and `Metrics` takes the manifest's lock. If the disk fills or stalls between a flush and its entry in the manifest, that lock is held until the disk recovers.
That was found by reading and then staged. No stack was taken in the failing run, so it may also have been short of processor time.

**Fix.** The status waits 200 ms for the metrics, and then gives the last ones. One goroutine at most waits for Pebble.

**Test.** `TestStatsDoNotWaitForAManifestThatHangs`.
