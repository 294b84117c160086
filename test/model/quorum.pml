/* The one rule by which votes, acknowledgements and reports of terms are counted. */

#define MAJORITY(set, voters) (2 * SIZE((set) & (voters)) > SIZE(voters))

#define TRUSTED_MAJORITY(tally, n) MAJORITY(tally.trusted, VOTERS_OF(n))

/* All the voters are those of the applied list, and any whose promotion is in the log, committed or not. */
#define ALL_VOTERS(n) (VOTERS_OF(n) | (BUG == PendingVoterLeftOut -> 0 : entry[node[n].last].voters))

/* Some voter of any majority must remember, even after as many losses as a group of the full size bears. */
#define LONG_ENOUGH(voters) (SIZE(voters) / 2 + 1 > (FULL_SIZE - 1) / 2 || BUG == ShortListUnanimous)

#define UNANIMOUS(tally, n) ( \
	LONG_ENOUGH(VOTERS_OF(n)) && \
	(ALL_VOTERS(n) & ~(tally.trusted | tally.suspect | tally.blank)) == 0 && \
	(MAJORITY(tally.trusted | tally.suspect, VOTERS_OF(n)) || BUG == MostMayBeBlank))

#define QUORUM(tally, n) (TRUSTED_MAJORITY(tally, n) || UNANIMOUS(tally, n))

inline clear(tally) {
	tally.trusted = 0; tally.suspect = 0; tally.blank = 0; tally.sameLife = 0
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
		DROP(tally.blank, sender)
	:: else ->
		WHEN(!HAS(tally.trusted, sender) && (HAS(tally.sameLife, sender) || BUG == LaterLifeCounts))
			if
			:: node[sender].trust == Suspect ->
				ADD(tally.suspect, sender)
			:: else ->
				ADD(tally.blank, sender)
			fi
		END
	fi
}
