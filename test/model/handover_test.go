package model

// The searches of handover/, which follows a slot from group to group.

var smallestOfHandover = search{
	model:   "handover",
	name:    "there_and_back",
	bounds:  "GROUPS=2 MOVES=2 PARCELS=1 FLUSHES=1",
	reaches: "SlotComesBack MoveAfterAbort RetryAtNewOwner CopyAgainAfterRelease",
	catches: "AbortAfterRelease",
}

func init() {
	searches = append(searches, search{
		model:   "handover",
		name:    "among_three_groups",
		bounds:  "GROUPS=3 MOVES=3 PARCELS=1 FLUSHES=1",
		reaches: "SlotComesBack MoveAfterAbort",
		catches: "AdoptBeforeRelease AdoptBeforeWhole AnyParcelIsTaken ParcelNamesNoEpoch OpenForgetsEpochs OpenBeforeForget " +
			"FlushKeepsCursor ForgetBeforeAdopt ChangesUnlisted RequestIDsStay ClockStaysBehind ReleaseHoldsNoRead",
	}, search{
		model:   "handover",
		name:    "parcels_overtake",
		bounds:  "GROUPS=2 MOVES=2 PARCELS=2 FLUSHES=1",
		reaches: "SlotComesBack CopyAgainAfterRelease",
	})
	deepSearches = append(deepSearches, search{model: "handover", name: "parcels_overtake", bounds: "GROUPS=2 MOVES=3 PARCELS=2 FLUSHES=1"})
}
