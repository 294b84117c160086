# N221. A machine that is restored with its disk and key file accepts a removed cluster key

**State:** open.

**How it showed.** The fix of [K101](K101-older-key-file.md) left it, and the guarantees admit it. The test stages it on a simulated network.

**Cause.** Nothing on the machine records the removal. It looks like a node in the middle of the change, which must accept both keys.

**What was tried.** Nothing was tried for this form.

**Left to try.** A node that starts with two keys could accept the older only once it has met a peer under the newer. That does not help an image from before the change began.

**Test.** `TestARestoredNodeRefusesARemovedKeyBeforeItMeetsAPeer` in `internal/link` is expected to fail.

**What a user would see.** Whoever has a removed key is trusted by one node, until that node meets a current peer.

**What it takes, and how often.** The machine is restored from an image that is older than `holdfast key remove`. Give it the newest key file before you start it.
