/* Two ways to make states that differ in nothing that matters into one state. No rule of the design is here. */

/* forgetUnused clears what no later step will read. */
inline forgetUnused() {
	for (i : 1 .. created) {
		WHEN(HAS(announced, i) || !LEADS(leaderOf[entry[i].term], entry[i].term))
			WHEN(BUG != EarlyCommitFromSuspects) entry[i].acks.suspect = 0 END;
			entry[i].acks.blank = 0;
			consents[i] = 0;
			WHEN(HAS(committed, i)) entry[i].acks.trusted = 0 END;
			WHEN(!HAS(announced, i)) entry[i].acks.sameLife = 0; entry[i].sameBallot = 0 END
		END
	}
	/* An entry of its present term makes a node refuse every candidate of that term. */
	for (i : 0 .. NODES - 1) {
		WHEN(entry[node[i].last].term == node[i].term) node[i].vote = NOBODY END
	}
}

/* No rule depends on a node's number, so sortNodes renumbers them into an order. Any order would be sound.
 * The macros below exchange node a with node b = a + 1. */
hidden int key[NODES], spare;
hidden byte a, b;

#define SWAP(x, y)       spare = x; x = y; y = spare
#define SWAP_FIELD(f)    SWAP(node[a].f, node[b].f)
#define SWAP_TALLY(t)    SWAP_FIELD(t.trusted); SWAP_FIELD(t.suspect); SWAP_FIELD(t.blank); SWAP_FIELD(t.sameLife)
#define RENAME(n)        n = (n == a -> b : (n == b -> a : n))
#define RENAME_SET(set)  set = set ^ (HAS(set, a) ^ HAS(set, b)) * (3 << a)
#define RENAME_TALLY(t)  RENAME_SET(t.trusted); RENAME_SET(t.suspect); RENAME_SET(t.blank); RENAME_SET(t.sameLife)

inline exchangeNodes() {
	SWAP(key[a], key[b]);
	SWAP(name[a], name[b]);
	SWAP_FIELD(term); SWAP_FIELD(vote); SWAP_FIELD(last); SWAP_FIELD(members); SWAP_FIELD(trust);
	SWAP_FIELD(role); SWAP_FIELD(head); SWAP_FIELD(floor);
	SWAP_FIELD(hasLed); SWAP_TALLY(votes); SWAP_TALLY(reports);
	for (i : 0 .. NODES - 1) {
		RENAME(node[i].vote); RENAME_TALLY(node[i].votes); RENAME_TALLY(node[i].reports)
	}
	for (i : 0 .. created) {
		RENAME_SET(entry[i].voters); RENAME_SET(entry[i].sameBallot); RENAME_SET(consents[i]); RENAME_TALLY(entry[i].acks)
	}
	for (i : 1 .. TERMS) {
		WHEN(HAS(ledTerms, i)) RENAME(leaderOf[i]) END
	}
	RENAME_SET(everVoters); RENAME_SET(rolledBack); RENAME_SET(wiped)
}

#define MIX(value) key[a] = (key[a] * 67 + (value)) & 16777215
#define STAMPS(t)  (HAS(t.trusted, a) + 2 * HAS(t.suspect | t.blank, a) + 4 * HAS(t.sameLife, a))

inline computeKey() {
	key[a] = node[a].role + 4 * node[a].trust + 16 * node[a].term + 128 * node[a].last + 1024 * node[a].members;
	MIX(HAS(rolledBack, a) + 2 * HAS(wiped, a) + 4 * (node[a].vote == NOBODY) + 8 * (node[a].vote == a));
	for (i : 0 .. created) {
		MIX(STAMPS(entry[i].acks) + 8 * HAS(entry[i].voters, a) + 16 * HAS(entry[i].sameBallot, a) + 32 * HAS(consents[i], a))
	}
	for (i : 1 .. TERMS) {
		MIX(HAS(ledTerms, i) && leaderOf[i] == a)
	}
	for (i : 0 .. NODES - 1) {
		key[a] = key[a] + (STAMPS(node[i].votes) + 8 * (node[a].vote == i)) * (1 + 16 * node[i].term + 257 * node[i].last + 4099 * node[i].role)
	}
}

inline sortNodes() {
	for (a : 0 .. NODES - 1) {
		computeKey()
	}
	a = 0;
	do
	:: a + 1 == NODES -> break
	:: else ->
		b = a + 1;
		if
		:: key[a] > key[b] -> exchangeNodes(); a = (a > 0 -> a - 1 : 1)
		:: else -> a++
		fi
	od
}

inline reduce() {
	forgetUnused();
#ifndef NO_SYMMETRY
	sortNodes();
#endif
	skip
}
