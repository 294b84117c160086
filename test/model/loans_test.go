package model

// The searches of loans/, which follows commands that span slots.

func init() {
	searches = append(searches, search{
		model:   "loans",
		name:    "commands_cross",
		bounds:  "DEALS=3 CRASH=1 SET=1 LAG=1",
		reaches: "BothWrote",
		catches: "ReadIgnoresLoan WriteIgnoresLoan RunIgnoresLoan LendNamesNoKeys LoanOnlyInMemory LoanTimesOut " +
			"OriginVoidsAfterRun CancelLeavesNoRecord LenderNeverAsks HomeNeverTidies",
	}, search{
		model:   "loans",
		name:    "retry_among_moves",
		bounds:  "DEALS=5 CRASH=1 EXPIRE=1 MOVE=1 SET=1",
		reaches: "RetryRecalled RecoveredAfterExpiry ReturnedAfterMove",
		catches: "LendIgnoresLoan LendRunsTwice RunSkipsClientID RepeatCountsAsWritten ReturnEndsAnyLoan ReturnNeedsNoLoan ExpiredLendRuns ExpiredRunRuns " +
			"ExpiredMeansVoid OutcomeExpires LoansStayBehind OutcomesStayBehind CancelsStayBehind CancelGoesByGroup",
	}, search{
		model:   "loans",
		name:    "retried_condition",
		bounds:  "DEALS=5 CRASH=1 SET=1 MCAS=1",
		reaches: "ConditionFailed",
		catches: "OriginJudgesCondition",
	}, search{
		model:   "loans",
		name:    "two_lenders",
		bounds:  "SLOTS=3 DEALS=3 CRASH=1 SET=1",
		reaches: "BothWrote LendAfterCancel",
		catches: "RunAfterOneLender ForgetAfterOneLender",
	}, search{
		model:   "loans",
		name:    "oldest_finishes",
		bounds:  "SLOTS=3 DEALS=7 QUEUE=1",
		reaches: "YoungerCancelled",
		catches: "NobodyCancels AnyoneCancels",
	}, search{
		model:   "loans",
		name:    "read_without_loans",
		bounds:  "DEALS=3 SET=1 MGET=1",
		reaches: "MgetAnswered",
		catches: "MgetReadsOnce MgetRoundsOverlap MgetCheckIgnoresLoan",
	})
	deepSearches = append(deepSearches,
		search{model: "loans", name: "three_deals_among_moves", bounds: "DEALS=7 CRASH=1 MOVE=1 SET=1"},
		search{model: "loans", name: "two_lenders_among_moves", bounds: "SLOTS=3 DEALS=3 CRASH=1 MOVE=1 SET=1"})
}
