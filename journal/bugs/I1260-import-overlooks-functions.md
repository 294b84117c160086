# I1260. `import` says `Verified` when it may not list the source's functions

**State:** fixed.

**Found by** a tester, which was a model, with a Valkey that had a function library, and a user that lacked `+function|list`.

**Cause.** Any error of `FUNCTION LIST` was taken for an empty list, so that such a user could still copy the keys. It also asked only one node.

**Fix.** The import also reads `number_of_libraries` in each primary's `INFO`, which it already has.

**Test.** `testNamesWhatIsLeft` in `test/importing` takes the right away and imports again. That was not run without the fix. The tester's script showed the bug before it, and passes now.
