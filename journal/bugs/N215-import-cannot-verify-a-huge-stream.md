# N215. The import never verifies a stream that Holdfast cannot describe

**State:** open.

**How it showed.** The fix of [U206](U206-one-stream-stops-the-import.md) left it.

**Cause.** Holdfast refuses `XINFO CONSUMERS` as too much work, or `XINFO STREAM` as too large a reply. Neither can be read in pages.

**What was tried.** Nothing was tried for this form.

**Left to try.** Give the import a way to read a stream's counters without its entries, and its consumers in pages.

**Test.** `TestAnImportVerifiesAStreamOfTwoLargeEntries` in `test/importing` is expected to fail.
