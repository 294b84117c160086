/* What must always hold, and what must sometimes happen. */

/* No term is won twice, whether by two nodes or by two lives of one. */
inline checkFirstLeaderOfTerm() {
	assert(!HAS(ledTerms, me.term))
}

/* The leader of every later term holds a committed entry, whether it was elected before the commit or
 * after. Only a leader replaces entries or commits others, so none that is committed is lost or replaced. */
inline checkLeadersHoldCommitted() {
	for (i : 1 .. created) {
		assert(!HAS(committed, i) || entry[i].heldIn >> entry[i].term == ledTerms >> entry[i].term)
	}
}

/* A model in which nothing happens is safe too. A search prints each of these goals when it first meets it. */
mtype = {
	UnanimousElection,          /* An election is won without a trusted majority. */
	UnanimousCommit,            /* An entry is committed without one. */
	CommitByConsent,            /* A voter that does not hold the entry is part of that quorum. */
	BlankVote,                  /* A blank replica is part of a unanimous election. */
	UnanimousShortList,         /* A list with fewer voters than the full size elects unanimously. */
	UnanimousWithPendingVoter,  /* So does one that includes a voter whose promotion is not known to be committed. */
	UntrustedLeader,
	VoteOfLostDisk,             /* A trusted vote is counted after its sender has lost its disk. */
	AckOfLostDisk,              /* So is an acknowledgement. */
	CommitBeforeOwnSync,
	EarlyCommit,
	EarlyCommitThatLeaderLost,  /* The entry is no longer in the log of the leader that made it. */
	EarlyCommitAfterChange,
	Rewind,
	RewindOfLostDisk,
	RewindAfterChange,
	ProofAfterRollback,
	ProofAfterWipe,
	TwoLostDisks,
	WipeOfRemovedNode,
	OldFormerAndPresentDisks,   /* A removed node and a voter are both rolled back. */
	AddedAgain,
	LossAfterGrowth,            /* A disk is lost when the group has two voters more than it began with. */
	ElectionByOldMembers        /* The winner has not applied the newest change. */
}

hidden byte goalMet[256];

#define REACHED(condition, goal) \
	WHEN(!goalMet[goal] && (condition)) goalMet[goal] = true; printf("reached "); printf(#goal); printf("\n") END

/* A counterexample prints its steps when it is replayed. A node keeps its letter when it is renumbered. */
hidden byte name[NODES];

#define NAME(n) name[n]
#ifdef REPLAY
#define TRACE(arguments) printf arguments
#else
#define TRACE(arguments) skip
#endif
