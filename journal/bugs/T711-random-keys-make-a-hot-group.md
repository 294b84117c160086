# T711. A test's random keys can make one group hot

**State:** fixed. The test was wrong, and the product is unchanged.

**How it showed.** `TestAPasswordChangesUnderLoad` waited in vain for a silent `doctor`, which said that group 0 took 1,170 commands a second and the others 145. It had failed once before, with a message that was lost.

**Cause.** Each of nine connections writes one random key. When most fall in one group, that group is hot, and `doctor` is right to say so.

**Fix.** Each connection draws its key from its own share of the slots. The load and the checks are the same.
