# T6. The mutation check can run out of time in a package that cannot catch the mutant

**State:** fixed.

**How it showed.** In one run of CI, the mutant "Restarts do not put off a comparison" ended with a time-out of two minutes in the tests of `kv`.

**Cause.** A mutant met the tests of the edited package first. This one edits `kv`, and only a test of `core` catches it. So it had to pass all the tests of `kv`, which take 72 s
on an idle machine, beside fifteen other mutants.

**Fix.** A mutant first meets the package in whose file of rules it stands, and then the others as before (`7787943`). The limit is the same, and so are the tests that may catch it.

**Cost.** None.

**Test.** `HOLDFAST_FULL=1 go test ./test/mutation`. The edit was also made by hand, and `core` catches it.

**Review.** See [the changes to tests](../test-changes.md).
