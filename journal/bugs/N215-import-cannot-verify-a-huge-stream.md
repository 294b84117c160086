# N215. The import never verifies a stream that Holdfast cannot describe

**State:** fixed.

**How it showed.** The fix of [U206](U206-one-stream-stops-the-import.md) left it.

**Cause.** Holdfast refuses `XINFO CONSUMERS` as too much work, or `XINFO STREAM` as too large a reply. Neither can be read in pages.

**Fix.** If `XINFO STREAM` is refused, the import takes the counters from `XINFO STREAM FULL COUNT 1`, which has one entry and not two.

If `XINFO CONSUMERS` is refused, it lists them by `XCONSUMERS`, which came with level 6 ([I608](I608-a-troubled-group-cannot-be-recovered.md)).
No other read shows a consumer that has no pending entry. `XGROUP CREATECONSUMER` would tell, but it is a write, which `--verify-only` must not make. To compare only their number would say "Verified" of names that differ.

**Cost.** None.

**Test.** `TestImport/verifies_a_stream_of_two_large_entries` in `test/importing` fails without the fix. So does `TestImport/verifies_a_stream_of_very_many_consumers`.
`TestImport/lists_a_stream_that_it_cannot_compare` uses such a group, and a target that lacks `XCONSUMERS`.
