/* Crashes, lost disks, and the way back to being trusted. */

/* The faults that the design claims to survive. The disks that have lost state and are not yet proven
 * again are a minority of the voters. A removed node counts if it is rolled back, but not if it is wiped.
 * With FORMER_MAY_BE_OLD it never counts, which these rules bear for one replacement. */
#if defined(MOST_MAY_BE_LOST)
#define FEW_LOST(old, empty, voters) true
#elif defined(FORMER_MAY_BE_OLD)
#define FEW_LOST(old, empty, voters) (2 * SIZE(((old) | (empty)) & (voters)) < SIZE(voters))
#else
#define FEW_LOST(old, empty, voters) (2 * SIZE((old) & everVoters | ((old) | (empty)) & (voters)) < SIZE(voters))
#endif

#define REMOVED (everVoters & ~entry[inForce].voters)

/* setTrust begins a life or ends its doubt. Either way the node leaves every sameLife. */
inline setTrust(newTrust) {
	me.trust = newTrust;
	me.hasLed = false;
	me.floor = 0;
	clear(me.reports);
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
	REACHED(rolledBack & REMOVED && rolledBack & entry[inForce].voters, OldFormerAndPresentDisks);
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
		me.members = 0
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
 * synced, so only one more effect is left: it forgets a change that it had applied. */
inline crash() {
	d_step {
		choice == 0 && (me.members > entry[me.last].change ||
		BUG == DoubtNotStored && me.trust == Suspect || BUG == BlankNotStored && me.trust == Blank) ->
		TRACE(("%c crashes\n", NAME(self)));
		stepDown();
		WHEN(BUG == DoubtNotStored && me.trust == Suspect) me.trust = Trusted END;
		WHEN(BUG == BlankNotStored && me.trust == Blank) me.trust = Suspect END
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

/* rollBackWithEvidence is a loss that a seal, a checksum or a peer reveals. The replica counts for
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
		loseDisk(Blank)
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
