# U25. The import's memory had no bound

**State:** fixed. It was never released.

**How it showed.** Refusing a bitmap of 500 MB took 1.3 GB. A test that changed single bytes of a small file with no checksum took 100 GB, until the kernel killed it. Run such tests under `ulimit -v`.

**Cause.** Thousands of values were held whole, and the parser allocates for whatever count it reads.

**Fix.** Batches are bounded in bytes, [large values go to files](../import-reviewed.md#large-values), and lengths and counts are checked before the parser sees them.

**Test.** `TestALargeValueIsKeptOnDisk`, `TestDamageNeverCrashesTheReader` and `TestEveryProblemIsNamedAndFewAreHeld` in `internal/importer`. The process's peak was measured by hand.
