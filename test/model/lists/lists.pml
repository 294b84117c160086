/* Can an old list of voters come back to life? This model follows one group through several replacements.
 * README.md in the directory above says what it covers, and how to run it. */

#include "bugs.pml"
#include "state.pml"
#include "census.pml"

/* The faults that the design claims to survive. Former members may lose their disks freely. */
#define FEW(lost, list) (2 * SIZE((lost) & (list)) < MIN(SIZE(list), FULL))

#define MAY_APPEND (last == committed && !IS_WRITE(last))

inline append(next) {
	last++;
	voters[last] = next;
	everVoters = everVoters | voters[last]
}

/* With no catalog among them the nodes are alike, so spares join from the lowest up, and founders leave from the highest down. */
#ifdef CATALOG
#define NEXT_TO_JOIN  (self < VOTERS + (CHANGES + 1) / 2)
#define NEXT_TO_LEAVE true
#else
#define NEXT_TO_JOIN  (HAS(everVoters, self) || everVoters == ONLY(self) - 1)
#define NEXT_TO_LEAVE (self >= VOTERS || (FOUNDERS & ~everLeft) >> (self + 1) == 0)
#endif
byte everLeft;

/* A group waits for the catalog before a removal. The catalog waits for itself before any change. */
#ifdef IS_CATALOG
#define RECORDED_FOR_PROMOTION (recorded == committed || BUG == CatalogGrowsUnrecorded)
#define RECORDED_FOR_REMOVAL   (recorded == committed)
#elif defined(CATALOG) || defined(VETO)
#define RECORDED_FOR_PROMOTION true
#define RECORDED_FOR_REMOVAL   (recorded == committed || BUG == RemovalUnrecorded)
#else
#define RECORDED_FOR_PROMOTION true
#define RECORDED_FOR_REMOVAL   true
#endif

inline promote() {
	d_step {
		MAY_APPEND && last < CHANGES && !HAS(PRESENT | old, self) && NEXT_TO_JOIN && SIZE(PRESENT) < MAX_VOTERS && RECORDED_FOR_PROMOTION ->
		held[self] = committed;
		append(PRESENT | ONLY(self));
		TRACE(("a leader promotes %c in entry %d\n", NAME(self), last))
	}
}

#define ENOUGH_STAY (2 * SIZE(HOLDERS(committed) & PRESENT & ~ONLY(self)) > SIZE(PRESENT) - (SIZE(PRESENT) == 2 || BUG == FewerStay))
#define TWO_STAY    (SIZE(PRESENT) > 2 || NODES == FULL || FULL == 1 || BUG == DrainsToOne)

/* The choices for MUST_HOLD. */
#define ALL_THAT_STAY (PRESENT & ~ONLY(self))
#define ALL_EVER      everVoters

inline remove() {
	d_step {
		MAY_APPEND && last < CHANGES && HAS(PRESENT, self) && NEXT_TO_LEAVE && SIZE(PRESENT) > MIN_VOTERS &&
		ENOUGH_STAY && TWO_STAY && RECORDED_FOR_REMOVAL && (MUST_HOLD & ~HOLDERS(committed)) == 0 ->
		everLeft = (everLeft | ONLY(self)) & FOUNDERS;
		append(PRESENT & ~ONLY(self));
		TRACE(("a leader removes %c in entry %d\n", NAME(self), last))
	}
}

inline write() {
	d_step {
		self == 0 && MAY_APPEND ->
		append(PRESENT);
		TRACE(("a leader appends a write as entry %d\n", last))
	}
}

inline store() {
	d_step {
		HAS((PRESENT | voters[last]) & ~old, self) && held[self] < last ->
		held[self]++;
		TRACE(("%c stores entry %d\n", NAME(self), held[self]))
	}
}

/* An acknowledgement counts even if its sender has lost its disk since. */
inline commit() {
	d_step {
		self == 0 && committed < last && MAJORITY(HOLDERS(last), PRESENT) && FEW(old, voters[last]) ->
		committed = last;
		TRACE(("a leader commits entry %d\n", committed))
	}
}

/* rollBack is an old disk, an empty one, or one that was given to init again. The first can do all that the others can. */
inline rollBack() {
	d_step {
		HAS(everVoters, self) && FEW(old | ONLY(self), PRESENT) && SIZE(old | ONLY(self)) <= OLD_DISKS ->
		old = old | ONLY(self);
		restartCensuses();
		TRACE(("%c is rolled back\n", NAME(self)))
	}
}

inline prove() {
	d_step {
		HAS(old, self) && committed == last ->
		old = old & ~ONLY(self);
		held[self] = last;
		TRACE(("%c is proven\n", NAME(self)))
	}
}

/* recordList has the catalog store the present list. If the group is the catalog, the bits of chosen say which voters do. */
inline recordList() {
	self == 0 && MAY_APPEND && last < CHANGES && recorded < committed ->
#ifdef IS_CATALOG
	select(chosen : 1 .. EVERYONE);
	skip;
	d_step {
		WHEN((chosen & ~(PRESENT & ~old & HOLDERS(committed))) == 0 && SIZE(chosen) == ENOUGH_OF(PRESENT))
			recorded = committed;
			for (i : 0 .. NODES - 1) {
				WHEN(HAS(chosen, i)) record[i] = recorded END
			}
			TRACE(("a set of the catalog's voters, %d, records entry %d\n", chosen, recorded))
		END;
		chosen = 0
	}
#else
	recorded = committed;
	TRACE(("a record of entry %d is made in the catalog\n", recorded))
#endif
}

inline step() {
	if
	:: promote()
	:: remove()
	:: write()
	:: store()
	:: commit()
	:: rollBack()
	:: prove()
#if defined(CATALOG) || defined(IS_CATALOG) || defined(VETO)
	:: recordList()
#endif
	fi
}

/* forgetUnused clears how far an old disk had got, once no step can read that. */
inline forgetUnused() {
#ifndef IS_CATALOG
	for (i : 0 .. NODES - 1) {
		WHEN(HAS(old, i) && (held[i] < committed - IS_WRITE(committed) || !HAS(PRESENT | voters[last], i))) held[i] = 0 END
	}
#endif
	skip
}

init {
	d_step {
		for (i : 0 .. 254) {
			sizeOf[i + 1] = sizeOf[(i + 1) / 2] + (i + 1) % 2
		}
#ifdef CATALOG
		tryCatalogLosses();
#endif
		voters[0] = FOUNDERS;
		everVoters = FOUNDERS
	}
	do
	:: atomic {
		select(self : 0 .. NODES - 1);
		if
		:: step();
			skip;  /* Spin allows no jump straight into a d_step. */
			d_step {
				check();
				forgetUnused()
			}
		:: else
		fi;
		self = 0
	}
	od
}
