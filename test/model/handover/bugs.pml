/* Planted bugs. Each removes one rule, and -DBUG=Name turns it on. */

mtype = {
	NoBug,

	AbortAfterRelease,      /* A source may take released slots back, as a timer would. */
	AdoptBeforeRelease,     /* A target serves as soon as its copy is whole. */
	AdoptBeforeWhole,       /* It serves as soon as it hears of the release. */
	AnyParcelIsTaken,       /* It takes a parcel that does not continue its cursor. */
	ParcelNamesNoEpoch,     /* It takes a parcel of an earlier move. */
	OpenForgetsEpochs,      /* It opens a move that has ended there. */
	OpenBeforeForget,       /* It opens a move of slots whose old pairs it has yet to delete. */
	FlushKeepsCursor,       /* A flush of the target does not restart the copy. */
	ForgetBeforeAdopt,      /* A source deletes the slots once it has released them. */
	ChangesUnlisted,        /* It keeps no journal. */
	RequestIDsStay,         /* Request IDs do not travel. */
	ClockStaysBehind,       /* Nor does the log's clock. */
	ReleaseHoldsNoRead      /* A leader that has yet to see its release commit goes on answering reads. */
}

/* A search prints each of these goals when it first meets it. */
mtype = {
	SlotComesBack,
	MoveAfterAbort,
	RetryAtNewOwner,
	CopyAgainAfterRelease
}
