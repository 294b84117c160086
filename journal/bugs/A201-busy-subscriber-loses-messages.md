# A201. A subscriber that keeps changing its channels loses messages, is closed, or holds up its group

**State:** fixed.

**How it showed.** Model testers found three symptoms, none with a fault.

- A connection left a channel every 20 ms, on links of 20 ms. Only 33 of 60 messages of its steady channel came, up to 10 s late.
- A connection with 1,000 channels that added and dropped one more was reset within seconds.
- 400 quiet subscribers each added ten channels that had just had 50,000 messages. Another client's `SET` failed for 5 s, and most subscribers were closed.

**Cause.** Each change abandoned the look that was under way, and parked a new one for all topics, from the mark of the last message.
So frequent changes discarded every reply. An abandoned look counted against the node's memory until its next turn, a second later. And a quiet listener's mark was old, so it fetched a new channel's whole past, only to drop it.

**Fix.** A change exchanges the parked look for the same one unparked, which is answered whatever it finds, and which later changes leave alone. That joins the same feed, and so frees the abandoned look at once.
Its reply advances the mark even if it is empty, but never beyond the mark of a topic that it lacked. A look with over 512 messages to fetch now waits for a permit, as other costly reads do, so that writes pass a real burst too.

A mark for each topic was tried on paper. It delivers a new channel's messages after later ones of old channels. Catching up to one addition at a time keeps the order, but falls behind for good if additions come every round trip.

**Cost.** A change of channels takes one more read, and a new channel's first message can be a round trip later.

**Test.** `TestMessagesArriveWhileTheSubscriptionsKeepChanging` and `TestANewChannelsEarlierMessagesAreNotFetched` in `internal/gateway/session`, and `TestALookWithALongBacklogOfMessagesWaitsForAPermit` in `internal/core`.
`TestASubscriberThatChangesChannelsGetsEachMessageOnceAndInOrder` holds the order under random interleavings. The three scripts pass.
