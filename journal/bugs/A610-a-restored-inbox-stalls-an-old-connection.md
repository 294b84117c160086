# A610. After `restore-groups`, an older connection's next message stalls its slot

**State:** open.

**How it showed.** A model tester restored the group of a channel's slot. A connection that had published there before then sent a script that publishes. Its message waited for 10 s, its `PUBLISH` got `TRYAGAIN`,
and the slot's subscribers were closed. The cluster was healthy, and no message was lost in silence.

**Cause.** The connection names its last message, so that the next follows it. The restore has dropped the inbox, which therefore waits for a message that it had long ago, until it gives that source up.

**Left to try.** The source could answer that it has trimmed the message, which would end the wait at once.

**Test.** `TestAMessageDoesNotWaitForOneThatALostInboxHadPosted` in `internal/kv` is marked. It stages the wait, and not the restore.

**What a user would see.** A slot's messages stall for 10 s, and its subscribers are then closed.

**What it takes, and how often.** Its group was put back by `restore-groups`, and a connection that published before that publishes again. It happens once.
