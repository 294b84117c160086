# N236. A lossy link whose delay jumps twice counts against its leader

**State:** open.

**How it showed.** The fix of [L203](L203-leaders-resign-on-slow-lossy-links.md) left it. It was not staged.

**Cause.** Such a link looks like one that is cut now and then, and is judged `Intermittent`.

**What was tried.** Nothing was tried for this form.

**Left to try.** Stage it first. Late packets still arrive after a jump, which could tell it from a cut.

**Test.** None.
