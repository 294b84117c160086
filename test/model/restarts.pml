/* Crashes, lost disks, and the way back to being trusted. */

/* The faults that the design claims to survive. The disks that have lost state and are not yet proven
 * again are a minority of the voters. A removed node counts if it is rolled back, but not if it is wiped. */
#ifdef MOST_MAY_BE_LOST
#define FEW_LOST(old, empty, voters) true
#else
#define FEW_LOST(old, empty, voters) (2 * SIZE((old) & everVoters | ((old) | (empty)) & (voters)) < SIZE(voters))
#endif

#define REMOVED (everVoters & ~entry[inForce].voters)

inline forgetPoll() {
	me.polled = 0;
	me.placedBy = 0
}

/* setTrust begins a life or ends its doubt. Either way the node leaves every sameLife. */
inline setTrust(newTrust) {
	me.trust = newTrust;
	me.hasLed = false;
	me.floor = 0;
	me.leastFound = (newTrust != Trusted && MAY_BE_SHORT -> ENTRIES : 0);
	clear(me.reports);
	forgetPoll();
	for (i : 0 .. NODES - 1) {
		DROP(node[i].votes.sameLife, self)
	}
	for (i : 1 .. ENTRIES) {
		DROP(entry[i].acks.sameLife, self)
	}
}

inline loseDisk(newTrust) {
	stepDown();
	setTrust(newTrust);
	interruptPolls();
	for (i : 1 .. TERMS) {
		WHEN(MAY_BE_SHORT && HAS(ledTerms, i) && leaderOf[i] == self) ADD(orphanTerms, i) END
	}
	REACHED(SIZE(entry[inForce].voters) == VOTERS + 2, LossAfterGrowth);
	REACHED(SIZE(rolledBack | wiped) > 1, TwoLostDisks)
}

/* A disk that has lost state is taken at its worst until it is proven. Whenever its node is a follower
 * it forgets everything again, so that it grants any vote and takes any append. That stops if it wins
 * a term, since to forget that would take a new life, which needs a new proof. */
#define FORGETFUL (HAS_LOST(self) && me.role == Follower && !me.hasLed)

inline forgetIfLost() {
	WHEN(FORGETFUL)
		setBallot(1, NOBODY);
		me.last = 0;
		me.members = 0;
		me.promoted = 0;
		me.lateFor = 0
	END
}

/* To campaign, it may find any log that there ever was, and any members that could be stored with that. */
inline campaignFromAnyLog(t) {
	t >= 2 && t <= TERMS && FORGETFUL && WITHIN(campaigns, CAMPAIGNS) ->
	select(recalled : 0 .. created);
	me.last = recalled;
	me.term = entry[recalled].term;
	if
	:: me.members = entry[recalled].changeBefore
	:: HOLDS(inForce, entry[recalled].change) -> me.members = entry[recalled].change
	fi;
	recalled = 0;
	if
	:: campaign(t)
	:: else
	fi
}

/* crash restarts a process whose seal is good. Any step that deposes a leader also loses what it has not
 * synced, so only two more effects are left: it forgets a change that it had applied, or its poll. */
inline crash() {
	d_step {
		choice == 0 && (me.members > entry[me.last].change || me.placedBy != 0 ||
		BUG == DoubtNotStored && me.trust == Suspect || BUG == UnplacedNotStored && me.trust < Suspect) ->
		TRACE(("%c crashes\n", NAME(self)));
		stepDown();
		forgetPoll();
		WHEN(me.trust == Blank) me.trust = Unplaced END;
		WHEN(BUG == DoubtNotStored && me.trust == Suspect) me.trust = Trusted END;
		WHEN(BUG == UnplacedNotStored && me.trust == Unplaced) me.trust = Suspect END
	}
}

/* reboot loses the seal and nothing else. It is also a removed node that resumes from its data. */
inline reboot() {
	d_step {
		choice == 0 && me.trust == Trusted && WITHIN(reboots, REBOOTS) ->
		TRACE(("%c reboots\n", NAME(self)));
		SPEND(reboots, REBOOTS);
		stepDown();
		setTrust(Suspect);
		skip
	}
}

/* rollBack is an old disk, or one that was given to init again, which is the oldest that there can be. */
inline rollBack() {
	d_step {
		choice == 0 && WITHIN(rollbacks, ROLLBACKS) && FEW_LOST(rolledBack | ONLY(self), wiped, entry[inForce].voters) ->
		TRACE(("%c is rolled back\n", NAME(self)));
		SPEND(rollbacks, ROLLBACKS);
		ADD(rolledBack, self);
		DROP(wiped, self);
		loseDisk(AFTER_INIT)
	}
}

/* rollBackWithEvidence is a loss that a seal, a checksum or a peer reveals. The replica needs no poll, and counts for
 * no more than a blank one. A suspect can do all that it can, so only a search that loses most of the disks needs this step. */
inline rollBackWithEvidence() {
	d_step {
		choice == 0 && EVIDENT_ROLLBACKS && FEW_LOST(rolledBack | ONLY(self), wiped, entry[inForce].voters) ->
		TRACE(("%c is rolled back, and knows it\n", NAME(self)));
		ADD(rolledBack, self);
		DROP(wiped, self);
		loseDisk((BUG == KnownOldIsSuspect -> Suspect : Blank))
	}
}

/* wipe is also a removed node that erases its data. That one keeps a record, which could only help. */
inline wipe() {
	d_step {
		choice == 0 && WITHIN(wipes, WIPES) && FEW_LOST(rolledBack & ~ONLY(self), wiped | ONLY(self), entry[inForce].voters) ->
		TRACE(("%c is wiped\n", NAME(self)));
		REACHED(HAS(REMOVED, self), WipeOfRemovedNode);
		SPEND(wipes, WIPES);
		ADD(wiped, self);
		DROP(rolledBack, self);
		loseDisk(Unplaced)
	}
}

/* A poll's answer with no news in it comes at once. One with newer members is a step of its own. */
inline hearNewerMembers(n) {
	d_step {
		n < NODES && me.trust == Unplaced && !HAS(me.polled, n) ->
		TRACE(("%c hears from %c of the change in entry %d\n", NAME(self), NAME(n), node[n].members));
		me.placedBy = node[n].members
	}
}

/* A poll need not hear from a removed node, which the operator may have marked as retired. */
#define TO_POLL (BUG == PollOnlyOldVoters -> entry[0].voters : EVERYONE & ~REMOVED)

inline placeIfPolled() {
	WHEN(me.trust == Unplaced)
		for (i : 0 .. NODES - 1) {
			WHEN(node[i].members <= me.placedBy) ADD(me.polled, i) END
		}
		WHEN((TO_POLL & ~me.polled) == 0)
			TRACE(("%c is placed by the members of entry %d\n", NAME(self), me.placedBy));
			me.trust = Blank;
			me.polled = 0
		END
	END
}

/* The census that a candidate or a leader takes for a short list of voters is no step of its own. It
 * begins again whenever a new life is met, and within one life a node's members only get newer. So it finds at
 * least what the nodes knew at the moment when it began. The model lets it begin at the worst moment that the
 * rule allows, by keeping the least that was to be found at any moment since each life began. Only the lives
 * that begin in doubt, or with the loss of a leader's unsynced entries, are told from those before them. */
hidden byte found;

#define LOWER(least) least = MIN(least, found)

inline noteWhatCensusWouldFind() {
	found = 0;
	for (i : 0 .. NODES - 1) {
		WHEN(HAS(TO_POLL, i)) found = MAX(found, MAX(node[i].members, node[i].promoted)) END
	}
	for (i : 0 .. NODES - 1) {
		LOWER(node[i].leastFound); LOWER(node[i].votes.leastFound); LOWER(node[i].reports.leastFound)
	}
	for (i : 1 .. ENTRIES) {
		LOWER(entry[i].acks.leastFound)
	}
}

/* A node is proven by holding a committed mark that was appended during its present life. An untrusted
 * leader's first entry is such a mark. */
#define PROVEN_BY(mark) ( \
	(HAS(announced, mark) || BUG == ProofWithoutCommit) && \
	(HAS(entry[mark].acks.sameLife, self) || BUG == ProofForEarlierLife) && \
	(HOLDS(me.last, mark) || BUG == ProofWithoutHolding))

inline trustIfProven() {
	for (k : 1 .. created) {
		WHEN(me.trust != Trusted && PROVEN_BY(k))
			TRACE(("%c is proven by entry %d\n", NAME(self), k));
			REACHED(HAS(rolledBack, self), ProofAfterRollback);
			REACHED(HAS(wiped, self), ProofAfterWipe);
			DROP(rolledBack, self);
			DROP(wiped, self);
			setTrust(Trusted);
			for (i : 1 .. ENTRIES) {
				WHEN(BUG == AckJudgedLater && HAS(entry[i].acks.suspect, self)) ADD(entry[i].acks.trusted, self) END
			}
		END
	}
}
