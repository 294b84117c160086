/* What a census finds, and the property that it protects.
 *
 * A census is taken at one instant. The code begins it again whenever it meets a new process, so all its answers
 * come from processes that ran when it began, and within one process what a node knows only grows. */

/* A node knows that a list is committed once it holds the entry after it. An old disk knows nothing. */
#define KNOW_NEWER(list) (HOLDERS((list) + 2) & ~old)

/* How many answers the census of nodes may lack: none, unless a bug is planted. */
#define SPARED(list) ( \
	BUG == BirthSparesThree && (list) == 0 -> 3 : \
	(BUG == CensusSparesTwo -> 2 : (BUG == CensusSparesOne || BUG == DrainsToOne || BUG == NoVeto)))

/* Any two such parts of the catalog share more voters than a group may lose. */
#define ENOUGH_OF(catalog) (BUG == MajorityRecords -> SIZE(catalog) / 2 + 1 : (SIZE(catalog) + MAY_LOSE + 2) / 2)
#define CATALOG_LOSSES     (MAY_LOSE + (BUG == OneMoreCatalogDisk))

#ifdef CATALOG
#define ANSWERING(own) (CATALOG & ~(BUG == OwnVotersAnswer -> 0 : (own)))

/* Any part of the catalog that is large enough may hold a record, and any of those disks may then be lost. Those of the asker's
 * own voters may be lost freely, and so may any that is emptied, since it does not answer. Only the others are held to a limit.
 * All that depends on nothing but the asker's voters, so it is tried once for each set of them, and is no part of the state. */
hidden byte mayMissRecord[256];
hidden int own, holding, lost;

inline tryCatalogLosses() {
	for (own : 0 .. EVERYONE) {
		for (holding : 0 .. CATALOG) {
			WHEN((holding & ~CATALOG) == 0 && SIZE(holding) == ENOUGH_OF(CATALOG))
				for (lost : 0 .. holding) {
					WHEN((SIZE(lost & ~own) <= CATALOG_LOSSES || BUG == UnbornCatalogAnswers) &&
					     SIZE(ANSWERING(own) & (~holding | lost)) >= ENOUGH_OF(CATALOG))
						mayMissRecord[own] = true
					END
				}
			END
		}
	}
}

#define CATALOG_CAN_ANSWER(list) (SIZE(ANSWERING(voters[list])) >= ENOUGH_OF(CATALOG))

inline takeCensus() {
	WHEN(CATALOG_CAN_ANSWER(list) && (recorded <= list || mayMissRecord[voters[list]])) cleared = cleared | ONLY(list) END
}
#elif defined(WITHOUT_CENSUS)
inline takeCensus() { skip }
#else
#ifdef VETO
#define VETOING(list) (recorded > (list) && BUG != NoVeto -> VETO & ~old : 0)
#else
#define VETOING(list) 0
#endif

inline takeCensus() {
	WHEN(SIZE((KNOW_NEWER(list) | VETOING(list)) & LISTED) <= SPARED(list)) cleared = cleared | ONLY(list) END
}
#endif

#ifdef WITHOUT_CENSUS
#define CLEARED(list) true
#else
#define CLEARED(list) (HAS(cleared, list) || BUG == NoCensus)
#endif

/* restartCensuses is for a node that has a new process. A pending voter's has the same effect in the code. */
inline restartCensuses() {
	for (list : 0 .. committed) {
		WHEN(HAS(voters[list], self) && BUG != CensusOutlivesVoters) cleared = cleared & ~ONLY(list) END
	}
}

/* checkQuorum is the property: a log that has applied a list, and ends short of a committed entry, has no quorum. */
inline checkQuorum() {
	set = EVERYONE & ~HOLDERS(end + 1);
	all = voters[list] | (BUG == ListLeavesPendingOut -> 0 : voters[end]);
	losesWrite = MAJORITY(set & ~old, voters[list]);
	WHEN((all & ~set & ~old) == 0 && SIZE(voters[list]) / 2 + 1 > MAY_LOSE)
		TRACE(("a log that ends at entry %d has all the voters of entry %d\n", end, list));
		REACHED(!CLEARED(list), OnlyTheCensusStopsIt);
		REACHED(SIZE(KNOW_NEWER(list)) == 2, OnlyTwoRemember);
#ifdef CATALOG
		REACHED(CATALOG_CAN_ANSWER(list), CatalogAnswers);
		REACHED(voters[list] & old & CATALOG, SharedDiskRolledBack);
#endif
		losesWrite = losesWrite || CLEARED(list)
	END;
	assert(!losesWrite)
}

/* checkCatalogIsFound is the property of the catalog itself. A census goes by the newest list of the catalog's voters that any
 * answer gives. Once a list is recorded, no census may end with an earlier one. A voter knows a list if it holds its record, or the entry after it. */
inline checkCatalogIsFound() {
	for (list : 0 .. recorded - 1) {
		set = voters[list] & ~HOLDERS(list + 2);
		for (i : 0 .. NODES - 1) {
			WHEN(record[i] > list) set = set & ~ONLY(i) END
		}
		all = voters[list] & old & ~set;
		losesWrite = SIZE(set) + MIN(SIZE(all), CATALOG_LOSSES) >= ENOUGH_OF(voters[list]);
		assert(!losesWrite)
	}
	REACHED(recorded >= 2 && FOUNDERS & ~voters[recorded], CatalogReplacedAVoter)
}

inline check() {
#ifdef IS_CATALOG
	checkCatalogIsFound();
#else
	for (list : 0 .. committed) {
		takeCensus()
	}
	for (end : 0 .. committed - 1) {
		for (list : end - (end > 0) .. end) {
			checkQuorum()
		}
	}
#endif
	REACHED(committed == CHANGES + 1, WriteAfterEveryChange);
	REACHED((PRESENT & FOUNDERS) == 0 && (old & FOUNDERS) == FOUNDERS, EveryFounderRebuilt)
}
