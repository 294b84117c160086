# N215. The import never verifies a stream that Holdfast cannot describe

**State:** partly fixed.

**How it showed.** The fix of [U206](U206-one-stream-stops-the-import.md) left it.

**Cause.** Holdfast refuses `XINFO CONSUMERS` as too much work, or `XINFO STREAM` as too large a reply. Neither can be read in pages.

**Fix.** If `XINFO STREAM` is refused, the import takes the counters from `XINFO STREAM FULL COUNT 1`, which has one entry and not two.

**What is left** is a group with too many consumers, or with too long names, for one reply. That needs a new command which lists consumers in pages, and none was added.
No other read shows a consumer that has no pending entry. `XGROUP CREATECONSUMER` would tell, but it is a write, which `--verify-only` must not make. To compare only their number would say "Verified" of names that differ.

**Cost.** None.

**Test.** `TestImport/verifies_a_stream_of_two_large_entries` in `test/importing` fails without the fix. `TestAnImportVerifiesAStreamOfVeryManyConsumers` is expected to fail.
`TestImport/lists_a_stream_that_it_cannot_compare` now uses such a group, since its old stream is verified.
