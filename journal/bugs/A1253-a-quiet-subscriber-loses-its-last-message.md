# A1253. A quiet subscriber's `UNSUBSCRIBE` drops an earlier message

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0 with no fault.

**How it showed.** Subscribers heard nothing while over 65,536 other channels had messages. A script then published to them, and they unsubscribed. 33 of 200 got the confirmation with no message and no close.

**Cause.** The core moves a parked look's mark on, and the listener's own stays as old as its last message. To save a round on slow links, an unsubscription gave up the parked look and made another, from the listener's mark.
The board had forgotten that mark, and answered "fallen behind". The listener took any failure for a passing fault, and let the command run.

**Fix.** A look is no longer given up for its replacement. Both are under way, and the first answer counts, so the core's mark is kept until then. The extra look of an unsubscription may fail with no effect.
A failure that no further try would mend now closes the connection, which is how a subscriber is told of a loss. The same change closes a race in which any change of topics could lose the core's mark.

**Rejected.** The core could answer parked looks now and then, only to move their marks. That wakes every quiet listener, and a busy enough board would still outrun it.

**Cost.** An unsubscription that is behind may make one more look.

**Test.** `TestAQuietSubscribersUnsubscriptionBringsItsLastMessage` in `internal/gateway/session` failed first in both its cases. In the tester's script 200 of 200 now get the message.
