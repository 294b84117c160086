/* When a new voter begins to count. A census must be able to find every list that has decided anything. */

/* findPromotion finds the last change up to entry e that made node self a voter, or zero. The code treats every
 * promotion alike. The model heeds only those to an odd number of voters, which let the group lose one more disk. */
hidden byte promotion;

inline findPromotion(e) {
	promotion = 0;
	for (j : 1 .. ENTRIES) {
		WHEN(HOLDS(e, j) && entry[j].change == j && SIZE(entry[j].voters) % 2 == 1 &&
		     HAS(entry[j].voters & ~entry[entry[j].changeBefore].voters, self))
			promotion = j
		END
	}
}

/* learnPromotion stores the news, if a committed list has any for node self. */
inline learnPromotion(list) {
	findPromotion(list);
	WHEN(promotion > me.promoted)
		me.promoted = promotion;
		me.lateFor = orphanTerms
	END
}

/* After findPromotion, UNSURE_VOTER says that an acknowledgement is not to be trusted. Either the node does not know
 * that its promotion is committed, or the leader was gone before it knew, so that only an early commit could count it. */
#define UNSURE_VOTER ( \
	promotion > MAX(me.members, me.promoted) && BUG != AckBeforePromotionKnown || \
	promotion > 0 && HAS(me.lateFor, me.term) && BUG != EarlyAckForDeadLeader)
