/* Entries, commits and changes of members. */

/* create appends an entry to a leader's memory. Any entry may serve as the mark of a proof. */
inline create() {
	created++;
	entry[created].term = me.term;
	entry[created].prefix = entry[me.head].prefix | ONLY(created);
	entry[created].change = entry[me.head].change;
	entry[created].changeBefore = entry[me.head].changeBefore;
	entry[created].voters = entry[me.head].voters;
	entry[created].heldIn = ONLY(me.term);
	ask(entry[created].acks);
	for (i : 0 .. NODES - 1) {
		WHEN(node[i].term > me.term) ADD(entry[created].sameBallot, i) END
	}
	me.head = created
}

inline propose() {
	d_step {
		choice == 0 && me.role == Leader && created < ENTRIES ->
		create();
		TRACE(("%c appends entry %d in term %d\n", NAME(self), created, me.term))
	}
}

#define CHANGE_PENDING (me.members != entry[me.head].change)

/* A voter is removed only once the voters that stay, and have synced the present list, are a majority of that list.
 * Of two voters, one is enough. A disk that has lost its state may have said so before the loss. */
#define SYNCED_LIST(v) (HOLDS(node[(v) % NODES].last, me.members) || HAS_LOST(v) || (v) == self && BUG == UnsyncedLeaderStays)
#define STAYS(v, n)    ((v) != (n) && HAS(VOTERS_OF(self), v) && SYNCED_LIST(v))
#define STAYING(n)     (STAYS(0, n) + STAYS(1, n) + STAYS(2, n) + STAYS(3, n) + STAYS(4, n) + STAYS(5, n))
#define ENOUGH_STAY(n) (2 * STAYING(n) > SIZE(VOTERS_OF(self)) - (SIZE(VOTERS_OF(self)) == 2 || BUG == MajorityOfNextListStays))

/* proposeChange promotes n, or removes it if it is a voter. Every node that is no voter acts as a learner. */
inline proposeChange(n) {
	d_step {
		n < NODES && n != self && me.role == Leader && created < ENTRIES && WITHIN(changes, CHANGES) &&
		(!CHANGE_PENDING || BUG == TwoChangesAtOnce) && SIZE(entry[me.head].voters ^ ONLY(n)) >= MIN_VOTERS &&
		(!HAS(entry[me.head].voters, n) || REMOVALS && ENOUGH_STAY(n)) ->
		SPEND(changes, CHANGES);
		create();
		entry[created].changeBefore = me.members;
		entry[created].change = created;
		entry[created].voters = entry[created].voters ^ ONLY(n);
		TRACE(("%c appends entry %d in term %d, which turns voter %c on or off\n", NAME(self), created, me.term, NAME(n)))
	}
}

#define MAY_STILL_ACK(e) (entry[e].term >= me.term && !HAS(announced, e) || BUG == EarlyCommitAcrossTerms)

/* store syncs the log up to entry e, and acknowledges it. On a leader this is its own write. On any
 * other node it is an append, which may be from a leader that is long gone. If several leaders had the
 * entry, it is from the earliest that this node would heed, since a higher term only holds it back. */
inline store(e) {
	d_step {
		e >= 1 && e <= created && entry[e].heldIn >> me.term != 0 &&
		(HOLDS(me.last, e) -> MAY_STILL_ACK(e) && !HAS(entry[e].acks.trusted, self) : HOLDS(e, MIN(me.members, entry[me.last].change))) ->
		j = me.term;
		do
		:: HAS(entry[e].heldIn, j) -> break
		:: else -> j++
		od;
		TRACE(("%c stores entry %d in term %d\n", NAME(self), e, j));
		WHEN(!LEADS(self, j)) stepDown() END;
		WHEN(j > me.term) setBallot(j, NOBODY) END;
		WHEN(!HOLDS(me.last, e)) me.last = e END;
		rememberForLife();
		/* The commit index comes with the entries, and is saved with them. */
		WHEN(BUG != CommitIndexNotSaved) me.members = MAX(me.members, entry[e].changeBefore) END;
		for (i : 1 .. ENTRIES) {
			WHEN(HOLDS(e, i) && (entry[i].term == me.term || BUG == EarlyCommitAcrossTerms))
				WHEN(HAS(consents[i], self))
					DROP(consents[i], self); DROP(entry[i].acks.suspect, self); DROP(entry[i].acks.blank, self)
				END;
				answer(entry[i].acks, self, (me.role == Leader -> BUG == SuspectCountsOwnAck : BUG == SuspectAckCounts))
			END
		}
		skip
	}
}

#define ANSWERED(e) (entry[e].acks.trusted | entry[e].acks.suspect | entry[e].acks.blank)

/* consent is the answer of a voter that is too full to store entry e. It says only that the voter knows of no later
 * term, and counts in no trusted majority. Here any voter may give it, whatever its disk. */
inline consent(e) {
	d_step {
		CONSENTS && e >= 1 && e <= created && !HAS(announced, e) && LEADS(leaderOf[entry[e].term], entry[e].term) &&
		self != leaderOf[entry[e].term] && !HAS(ANSWERED(e), self) && (me.term <= entry[e].term || BUG == ConsentFromLaterTerm) ->
		TRACE(("%c consents to entry %d\n", NAME(self), e));
		answer(entry[e].acks, self, false);
		WHEN(HAS(entry[e].acks.trusted, self)) DROP(entry[e].acks.trusted, self); ADD(entry[e].acks.suspect, self) END;
		WHEN(HAS(ANSWERED(e), self)) ADD(consents[e], self) END
	}
}

#define MOST_HOLD(e) (MAJORITY(ANSWERED(e) & ~consents[e], VOTERS_OF(self)) || BUG == ConsentCountsAsHolding)

#define HELD_ENOUGH(e) (consents[e] == 0 || TRUSTED_MAJORITY(entry[e].acks, self) || MOST_HOLD(e))

#define MAY_COMMIT(e) (e <= created && LEADS(self, entry[e].term) && !HAS(announced, e) && QUORUM(entry[e].acks, self) && HELD_ENOUGH(e))

inline commit(e) {
	TRACE(("%c commits entry %d\n", NAME(self), e));
	REACHED(!TRUSTED_MAJORITY(entry[e].acks, self), UnanimousCommit);
	REACHED(!TRUSTED_MAJORITY(entry[e].acks, self) && consents[e], CommitByConsent);
	REACHED(entry[e].acks.trusted & (rolledBack | wiped), AckOfLostDisk);
	REACHED(!HOLDS(me.last, e), CommitBeforeOwnSync);
	REACHED(entry[e].change > inForce && entry[e].voters & ~VOTERS_OF(self) & everVoters, AddedAgain);
	for (i : 1 .. ENTRIES) {
		WHEN(HOLDS(e, i) && entry[i].term == me.term) ADD(announced, i); ADD(committed, i) END
	}
	me.members = entry[e].change;
	inForce = MAX(inForce, me.members);
	everVoters = everVoters | VOTERS_OF(self);
	WHEN(!HAS(VOTERS_OF(self), self)) stepDown() END
}

/* While a change is pending it matters when the leader counts, so that is a step of its own. */
inline commitChange(e) {
	d_step {
		MAY_COMMIT(e) && FEW_LOST(rolledBack, wiped, entry[MAX(inForce, entry[e].change)].voters) ->
		commit(e)
	}
}

inline commitIfAcknowledged() {
	WHEN(me.role == Leader && !CHANGE_PENDING)
		for (k : 1 .. ENTRIES) {
			WHEN(MAY_COMMIT(k)) commit(k) END
		}
	END
}

/* Early commit needs no node of its own: some follower or learner is taken to hold each entry, and to
 * hear every holder. It can have no change pending only if the last one before the entry is committed. */
#define HOLDERS(e)          (entry[e].acks.trusted | (BUG == EarlyCommitFromSuspects -> entry[e].acks.suspect : 0))
#define HELD_BY(e, list)    MAJORITY(HOLDERS(e), entry[list].voters)
#define COMMITS_EARLY(e) ( \
	HOLDS(inForce, entry[e].change) && HELD_BY(e, entry[e].change) || \
	BUG == EarlyCommitOneChangeBehind && HELD_BY(e, entry[e].changeBefore) || \
	BUG == EarlyCommitTwoChangesBehind && HELD_BY(e, entry[entry[e].changeBefore].changeBefore))

inline commitEarly() {
	for (k : 1 .. created) {
		WHEN(!HAS(committed, k) && COMMITS_EARLY(k))
			TRACE(("a follower commits entry %d early\n", k));
			REACHED(true, EarlyCommit);
			REACHED(!HOLDS(node[leaderOf[entry[k].term]].last, k) && !LEADS(leaderOf[entry[k].term], entry[k].term), EarlyCommitThatLeaderLost);
			REACHED(entry[k].change != 0, EarlyCommitAfterChange);
			ADD(committed, k)
		END
	}
}

/* applyChange is how a follower learns, from a leader or from gossip, that a change is committed. */
inline applyChange() {
	d_step {
		choice == 0 && me.members < entry[me.last].change && HOLDS(inForce, entry[me.last].change) ->
		stepDown();
		me.members = entry[me.last].change;
		TRACE(("%c applies the change in entry %d\n", NAME(self), me.members))
	}
}
