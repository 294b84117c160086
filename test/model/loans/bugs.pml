/* Planted bugs. Each removes one rule, and -DBUG=Name turns it on. */

mtype = {
	NoBug,

	ReadIgnoresLoan,        /* A read answers for a key that is lent. */
	WriteIgnoresLoan,       /* A one-slot write changes a key that is lent. */
	LendIgnoresLoan,        /* A key is lent to two deals. */
	RunIgnoresLoan,         /* A Run uses a key of its home that is lent to another deal. */
	LendRunsTwice,          /* A Lend has no ID. */
	ExpiredLendRuns,        /* A Lend whose ID was forgotten counts as new. */
	LendNamesNoKeys,        /* Reads overtake a Lend that has yet to be applied. */
	LoanOnlyInMemory,       /* A loan dies with the leader. */
	LoanTimesOut,           /* A lender frees a key without asking the home. */
	RunAfterOneLender,      /* The origin does not wait for every lender. */
	RunSkipsClientID,       /* A Run looks only at the deal's ID. */
	ExpiredRunRuns,         /* A Run whose ID was forgotten counts as new. */
	RepeatCountsAsWritten,  /* A retry takes the first reply for its own deal's outcome. */
	OriginJudgesCondition,  /* The origin answers a failed MCAS without the home. */
	OriginVoidsAfterRun,    /* An origin that gives up frees the keys although it has sent the Run. */
	ExpiredMeansVoid,       /* The origin frees the keys when the Run's ID has expired. */
	CancelLeavesNoRecord,   /* Cancel is a read, or its refusal is taken for an answer. */
	ReturnEndsAnyLoan,      /* A Return does not check which deal has the key. */
	ReturnNeedsNoLoan,      /* A Return writes although its loan has ended. */
	OutcomeExpires,         /* The outcome is swept with the request IDs. */
	ForgetAfterOneLender,   /* The outcome is forgotten before every lender has answered. */
	LenderNeverAsks,        /* Only the origin and the home end loans. */
	HomeNeverTidies,        /* Only the origin has outcomes forgotten. */
	LoansStayBehind,        /* A move does not carry loans. */
	OutcomesStayBehind,     /* A move does not carry outcomes. */
	CancelsStayBehind,      /* A move does not carry the record that Cancel left. */
	CancelGoesByGroup,      /* The slot's former group answers a Cancel. */
	NobodyCancels,          /* An older deal waits for a younger one. */
	AnyoneCancels,          /* A younger deal cancels an older one. */
	MgetReadsOnce,          /* MGET does not check its first round. */
	MgetRoundsOverlap,      /* MGET checks a slot before it has read the others. */
	MgetCheckIgnoresLoan    /* The second round passes a key that is lent. */
}

/* Goals. Each is a situation that a search must reach, or its success would say little. */

mtype = {
	BothWrote,              /* Two commands that cross have both written. */
	RetryRecalled,          /* A retry through another node has got the first reply. */
	ConditionFailed,        /* An MCAS has failed. */
	LendAfterCancel,        /* A Lend has arrived after its deal was cancelled. */
	RecoveredAfterExpiry,   /* A lender has learnt an outcome after the deal's ID expired. */
	ReturnedAfterMove,      /* A loan has ended in another group than it began in. */
	YoungerCancelled,       /* A deal has given way to an older one. */
	MgetAnswered            /* An MGET has seen a deal's write, with no loan of its own. */
}
