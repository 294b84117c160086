/* Planted bugs. Each removes one rule, and -DBUG=Name turns it on. */

mtype = {
	NoBug,

	/* Quorums */
	SuspectVoteCounts,         /* A suspect's vote counts towards a majority. */
	SuspectCountsOwnVote,      /* So does a suspect candidate's vote for itself. */
	SuspectAckCounts,          /* So does a suspect's acknowledgement. */
	SuspectCountsOwnAck,       /* So does a suspect leader's own write. */
	AckJudgedLater,            /* An acknowledgement made in doubt counts once its sender is proven. */
	LaterLifeCounts,           /* A unanimous quorum takes answers from lives that began after the question. */
	MostMayBeBlank,            /* A unanimous quorum needs no majority with state. */
	ShortListUnanimous,        /* A list can be unanimous though a whole majority of it may be lost. */
	PendingVoterLeftOut,       /* A unanimous quorum need not include a voter whose promotion is not known to be committed. */

	/* Voters that are too full for an entry */
	ConsentFromLaterTerm,      /* One is left out of a unanimous quorum, whatever term it knows of. */
	ConsentCountsAsHolding,    /* Its consent counts towards the majority that must hold the entry. */

	/* Disks that have lost something */
	InitIsTrusted,             /* A directory that init has made is trusted. */
	BlankNotStored,            /* A restart makes a suspect of a replica that started with no state. */
	KnownOldIsSuspect,         /* A disk that is known to be old counts as having state. */

	/* Terms */
	CampaignWithoutTerms,      /* An untrusted node campaigns without hearing the others' terms. */
	SuspectReportCounts,       /* A suspect's report of its term counts towards a majority. */

	/* Proofs */
	ProofWithoutCommit,        /* A mark proves a node before it is committed. */
	ProofForEarlierLife,       /* The mark may be older than the node's life. */
	ProofWithoutHolding,       /* The node need not hold the mark. */
	DoubtNotStored,            /* A second restart makes a suspect trusted. */

	/* Rewinds */
	RewindWithoutCommit,       /* A mark rewinds a node before it is committed. */
	RewindAfterNewBallot,      /* The mark may be older than the node's term and vote. */
	RewindPastLeader,          /* A node forgets a term whose entries it holds. */
	RewindFreesVote,           /* It may vote again in the term that it returns to. */

	/* Early commit */
	EarlyCommitAcrossTerms,       /* Those that hold an entry count even if they took it in a later term. */
	EarlyCommitFromSuspects,      /* Suspects count. */
	EarlyCommitOneChangeBehind,   /* A follower counts with one change pending. This one does no harm. */
	EarlyCommitTwoChangesBehind,  /* A follower counts with two. */

	/* Changes of members */
	TwoChangesAtOnce,          /* A leader proposes a change before it has applied the last. */
	MajorityOfNextListStays,   /* A removal needs only a majority of the next list to hold the present one. */
	UnsyncedLeaderStays,       /* A leader counts itself among those that stay before its own write is synced. */
	CommitIndexNotSaved        /* A follower may store a change without applying the one before. */
}
