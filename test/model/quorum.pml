/* The one rule by which votes, acknowledgements and reports of terms are counted. */

#define MAJORITY(set, voters) (2 * SIZE((set) & (voters)) > SIZE(voters))

#define TRUSTED_MAJORITY(tally, n) MAJORITY(tally.trusted, VOTERS_OF(n))

/* A list with fewer voters than the full size counts only if a census has found none that is newer. */
#define CENSUS_AGREES(tally, n) \
	(node[n].members >= (BUG == CensusOlderThanVoters -> node[n].leastFound : tally.leastFound) || BUG == ShortListWithoutCensus)

#define UNANIMOUS(tally, n) ( \
	(SIZE(VOTERS_OF(n)) >= FULL_SIZE || CENSUS_AGREES(tally, n)) && \
	(VOTERS_OF(n) & ~(tally.trusted | tally.suspect | tally.blank)) == 0 && \
	(MAJORITY(tally.trusted | tally.suspect, VOTERS_OF(n)) || BUG == MostMayBeBlank) && \
	(node[n].members >= tally.newest || BUG == BlankCountsForOldMembers))

#define QUORUM(tally, n) (TRUSTED_MAJORITY(tally, n) || UNANIMOUS(tally, n))

#define PLACED(n) (node[n].trust != Unplaced || BUG == UnplacedCounts)

inline clear(tally) {
	tally.trusted = 0; tally.suspect = 0; tally.blank = 0; tally.newest = 0; tally.leastFound = 0; tally.sameLife = 0
}

/* ask puts a question. It notes the lives that have begun, since only they may join a unanimous
 * quorum. Otherwise one slow round could collect an answer from each of several disks that were
 * lost one after another, and each proven again before the next. */
inline ask(tally) {
	clear(tally);
	for (j : 0 .. NODES - 1) {
		WHEN(node[j].trust != Trusted) ADD(tally.sameLife, j) END
	}
}

/* answer stamps an answer with its sender's present trust. A planted bug may forge the stamp. */
inline answer(tally, sender, forged) {
	if
	:: node[sender].trust == Trusted || node[sender].trust == Suspect && (forged) ->
		ADD(tally.trusted, sender);
		DROP(tally.suspect, sender);
		DROP(tally.blank, sender);
		tally.leastFound = MAX(tally.leastFound, node[sender].leastFound)
	:: else ->
		WHEN(PLACED(sender) && !HAS(tally.trusted, sender) && (HAS(tally.sameLife, sender) || BUG == LaterLifeCounts))
			tally.leastFound = MAX(tally.leastFound, node[sender].leastFound);
			if
			:: node[sender].trust == Suspect ->
				ADD(tally.suspect, sender)
			:: else ->
				ADD(tally.blank, sender);
				WHEN(node[sender].trust == Blank) tally.newest = MAX(tally.newest, node[sender].placedBy) END
			fi
		END
	fi
}
