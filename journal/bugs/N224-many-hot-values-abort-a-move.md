# N224. A slot with many large values that change often may not move

**State:** open.

**How it showed.** [M210](M210-a-hot-value-is-sent-for-each-change.md) lists it among its costs. A unit test shows the cause.

**Cause.** Each change sends its whole value again, and a parcel has room for only four large ones beyond its budget.

**What was tried.** Nothing was tried for this form.

**Left to try.** Send the change itself, and not the value, where that is smaller.

**Test.** `TestOneParcelCatchesUpWithSmallChangesToManyLargeValues` in `internal/kv` is expected to fail.
