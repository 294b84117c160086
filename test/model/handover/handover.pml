/* One slot is handed between groups. Each group is its committed log, so each step is atomic.
 *
 * There is no driver. Any step that a mover could ever have sent may be applied at any later time,
 * any number of times. That covers lost replies, dead leaders and rival movers. */

#include "bugs.pml"

#ifndef BUG
#define BUG NoBug
#endif

/* The slot's pairs are a counter and the record of each write's ID. A write adds one to the counter. */
#define WRITES  2
#define COUNTER 1
#define ID(w)   (2 * (w))
#define PAIRS   3

/* A cursor counts pairs, and then entries of the journal. */
#define END_OF(g) (PAIRS + group[g].listed)

#define IDLE     0
#define COPYING  1
#define RELEASED 2
#define ABORTED  3

typedef Group {
	byte pair[PAIRS];
	bool serves;
	bool late;         /* Its clock has passed a key's deadline. */
	bool leaderLags;   /* A follower has applied the release, and the leader has not. */
	byte stage, outgoing, listed, journal[2 * WRITES];
	bool lateAtRelease;
	byte incoming, cursor;
	byte lastFrom[GROUPS]
}

/* Moves are numbered from 1, which stands for their epochs. */
typedef Move { byte from, to; bool aborted, ended }

typedef Parcel { byte move, from, to, key, value; bool released, whole, late }

Group group[GROUPS];
Move move[MOVES + 1];
Parcel parcel[PARCELS];
byte begun, flushes;

/* What clients have been told. */
byte acknowledged;
bool applied[WRITES], seenExpired;
bool losesWrite;

byte g, h, m, p, i;
hidden byte goalMet[256];

#define WHEN(condition) if :: (condition) ->
#define END :: else fi
#define NAME(g) ('A' + (g))
#define REACHED(condition, goal) \
	WHEN(!goalMet[goal] && (condition)) goalMet[goal] = true; printf("reached "); printf(#goal); printf("\n") END
#ifdef REPLAY
#define TRACE(arguments) printf arguments
#else
#define TRACE(arguments) skip
#endif

inline require(condition) { losesWrite = !(condition); assert(!losesWrite) }

inline dropPairs() { for (i : 0 .. PAIRS - 1) { group[g].pair[i] = 0 } }

inline change(key, to) {
	group[g].pair[key] = to;
	WHEN(group[g].stage == COPYING && BUG != ChangesUnlisted)
		group[g].journal[group[g].listed] = key; group[g].listed++
	END
}

inline write(w) {
	TRACE(("%c is sent write %d\n", NAME(g), w));
	REACHED(g != 0 && applied[w], RetryAtNewOwner);
	WHEN(!group[g].pair[ID(w)])
		require(!applied[w]);
		change(ID(w), 1); change(COUNTER, group[g].pair[COUNTER] + 1);
		applied[w] = true; acknowledged++
	END
}

inline read() {
	TRACE(("%c answers a read with %d\n", NAME(g), group[g].pair[COUNTER]));
	require(group[g].pair[COUNTER] == acknowledged && (group[g].late || !seenExpired));
	seenExpired = group[g].late
}

inline begin() {
	begun++; move[begun].from = g; move[begun].to = h;
	group[g].stage = COPYING; group[g].outgoing = begun;
	TRACE(("%c begins move %d, to %c\n", NAME(g), begun, NAME(h)))
}

/* A parcel has one pair, with its present value, or none. It replaces one of those on their way. */
inline pack(at, mayRelease) {
	parcel[p].move = group[g].outgoing; parcel[p].from = at;
	parcel[p].to = (at < END_OF(g) -> at + 1 : at);
	parcel[p].key = (at < PAIRS -> at : (at < END_OF(g) -> group[g].journal[at - PAIRS] : 0));
	parcel[p].value = group[g].pair[parcel[p].key];
	parcel[p].whole = parcel[p].to == END_OF(g);
	WHEN(mayRelease && group[g].stage == COPYING)
		group[g].stage = RELEASED; group[g].serves = false; group[g].lateAtRelease = group[g].late;
		group[g].leaderLags = BUG == ReleaseHoldsNoRead;
		TRACE(("%c releases the slot\n", NAME(g)))
	END;
	parcel[p].released = group[g].stage == RELEASED; parcel[p].late = group[g].lateAtRelease;
	TRACE(("%c packs from %d to %d\n", NAME(g), at, parcel[p].to))
}

inline abort() {
	group[g].stage = ABORTED; group[g].serves = true; move[group[g].outgoing].aborted = true;
	TRACE(("%c aborts move %d\n", NAME(g), group[g].outgoing))
}

inline forget() {
	TRACE(("%c forgets move %d\n", NAME(g), group[g].outgoing));
	WHEN(group[g].stage == RELEASED) dropPairs() END;
	for (i : 0 .. 2 * WRITES - 1) { group[g].journal[i] = 0 }
	group[g].stage = IDLE; group[g].outgoing = 0; group[g].listed = 0;
	group[g].lateAtRelease = false; group[g].leaderLags = false
}

#define LAST_FROM group[g].lastFrom[move[m].from]
#define MAY_OPEN ((m > LAST_FROM || BUG == OpenForgetsEpochs) && !group[g].serves && group[g].incoming == 0 && \
	(group[g].stage == IDLE || BUG == OpenBeforeForget))

inline open() {
	LAST_FROM = m; group[g].incoming = m;
	TRACE(("%c opens move %d\n", NAME(g), m));
	require(!move[m].ended) /* Nothing would ever close it. */
}

inline drop() {
	WHEN(group[g].incoming == m) dropPairs(); group[g].incoming = 0; group[g].cursor = 0 END;
	LAST_FROM = m; move[m].ended = true;
	TRACE(("%c drops move %d\n", NAME(g), m))
}

inline adopt() {
	TRACE(("%c adopts the slot\n", NAME(g)));
	for (i : 0 .. GROUPS - 1) { require(!group[i].serves) }
	REACHED(g == 0, SlotComesBack);
	REACHED(move[1].aborted, MoveAfterAbort);
	group[g].late = group[g].late || parcel[p].late && BUG != ClockStaysBehind;
	group[g].serves = true; move[group[g].incoming].ended = true;
	group[g].incoming = 0; group[g].cursor = 0
}

#define MAY_TAKE (group[g].incoming != 0 && parcel[p].move != 0 && move[parcel[p].move].to == g && \
	(parcel[p].move == group[g].incoming || BUG == ParcelNamesNoEpoch) && \
	(parcel[p].from == group[g].cursor || BUG == AnyParcelIsTaken))

inline take() {
	TRACE(("%c takes the parcel from %d to %d\n", NAME(g), parcel[p].from, parcel[p].to));
	WHEN(parcel[p].to > parcel[p].from && (parcel[p].key == COUNTER || BUG != RequestIDsStay))
		group[g].pair[parcel[p].key] = parcel[p].value
	END;
	group[g].cursor = parcel[p].to;
	REACHED(parcel[p].released && parcel[p].from == 0, CopyAgainAfterRelease);
	WHEN((parcel[p].released || BUG == AdoptBeforeRelease) && (parcel[p].whole || BUG == AdoptBeforeWhole)) adopt() END
}

inline flush() {
	TRACE(("%c is flushed\n", NAME(g)));
	dropPairs(); flushes++;
	WHEN(BUG != FlushKeepsCursor) group[g].cursor = 0 END
}

active proctype cluster() {
	group[0].serves = true;
	do
	:: atomic {
		select(g : 0 .. GROUPS - 1);
		if
		:: group[g].serves -> select(h : 0 .. WRITES - 1); write(h)
		:: group[g].serves || group[g].leaderLags -> read()
		:: group[g].serves -> group[g].late = true
		:: group[g].serves && group[g].stage == IDLE && begun < MOVES -> select(h : 0 .. GROUPS - 1); WHEN(h != g) begin() END
		:: group[g].stage == COPYING || group[g].stage == RELEASED ->
			select(p : 0 .. PARCELS - 1); select(h : 0 .. END_OF(g)); select(m : 0 .. 1); pack(h, m)
		:: group[g].stage == COPYING || group[g].stage == RELEASED && BUG == AbortAfterRelease -> abort()
		:: move[group[g].outgoing].ended || group[g].stage == RELEASED && BUG == ForgetBeforeAdopt ->
			forget();
			/* The slot is lost if nobody serves it, and nobody can send it any more. */
			for (i : 0 .. GROUPS - 1) { h = h || group[i].serves || group[i].stage == RELEASED }
			require(h)
		:: begun > 0 ->
			select(m : 1 .. begun);
			if
			:: move[m].to == g && MAY_OPEN -> open()
			:: move[m].to == g && move[m].aborted && m >= LAST_FROM -> drop()
			:: else
			fi
		:: select(p : 0 .. PARCELS - 1); WHEN(MAY_TAKE) take() END
		:: group[g].incoming != 0 && flushes < FLUSHES -> flush()
		fi;
		g = 0; h = 0; m = 0; p = 0; i = 0
	}
	od
}
