/* The state, and the bounds on it. A search gives FULL (the cluster's replicas), NODES (at most 8) and CHANGES, and may define:
 *   VOTERS          The number of founders, if that is not FULL.
 *   MIN_VOTERS      Forced removals may shorten the list to this.
 *   MAX_VOTERS      Promotions may lengthen it to this, and not only to one beyond FULL.
 *   WITHOUT_CENSUS  No census finds anything, as when every cluster file is old.
 *   CATALOG         The set of the catalog's voters, as a bit mask. Its census is then the only one.
 *   LISTED          The nodes that an old list's cluster files have, as a bit mask, if that is not all of them.
 *   OLD_DISKS       No more disks than this are old at a time, those of former members included.
 *   MUST_HOLD       A set of nodes that must all hold the present list before a voter is removed. The code has no such rule.
 *   VETO            The voters of a catalog that cannot answer, all of which hold its records. A census of nodes hears them.
 *   IS_CATALOG      The group is the catalog, and what is checked is that a census can follow its changes.
 */

#ifndef BUG
#define BUG NoBug
#endif
#ifndef VOTERS
#define VOTERS FULL
#endif
#ifndef LISTED
#define LISTED EVERYONE
#endif
#ifndef OLD_DISKS
#define OLD_DISKS NODES
#endif
#ifndef MUST_HOLD
#define MUST_HOLD 0
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS VOTERS
#endif
#ifndef MAX_VOTERS
#define MAX_VOTERS (VOTERS + 1)
#endif

/* A set of nodes or of lists is a bit mask. */
#define ONLY(x)         (1 << (x))
#define HAS(set, x)     ((set) >> (x) & 1)
#define SIZE(set)       sizeOf[set]
#define MAJORITY(s, of) (2 * SIZE((s) & (of)) > SIZE(of))
#define MIN(a, b)       ((a) < (b) -> (a) : (b))
#define EVERYONE        (ONLY(NODES) - 1)
#define FOUNDERS        (ONLY(VOTERS) - 1)
#define MAY_LOSE        ((FULL - 1) / 2)

#define WHEN(condition) if :: else -> skip :: (condition) ->
#define END             fi

/* The log. Entry 0 is the birth, each later entry changes one voter, and a write ends it. A list is named by its entry. */
byte voters[CHANGES + 2];
byte last, committed;

byte held[NODES];  /* how far each node has synced the log; for one that is old, how far it had said so */
byte old;          /* the nodes whose disks are rolled back, or given to init again, and not yet proven */
byte everVoters;
byte cleared;      /* the lists for which a census, begun since their voters' processes did, could have found no newer one */

byte recorded;       /* the newest list that enough of the catalog have held */
byte record[NODES];  /* if the group is the catalog, the newest list that each voter holds a record of */

/* The node that takes the present step, and the set that it takes it with. */
byte self, chosen;

hidden byte sizeOf[256], goalMet[256], i, list, end, all, set;
hidden byte losesWrite;

#define PRESENT     voters[committed]
#define IS_WRITE(e) ((e) > 0 && voters[e] == voters[(e) - ((e) > 0)])

#define HOLDS(n, e) (((n) < NODES && held[(n) % NODES] >= (e)) << (n))
#define HOLDERS(e)  (HOLDS(0, e) | HOLDS(1, e) | HOLDS(2, e) | HOLDS(3, e) | HOLDS(4, e) | HOLDS(5, e) | HOLDS(6, e) | HOLDS(7, e))

#define REACHED(condition, goal) \
	WHEN(!goalMet[goal] && (condition)) goalMet[goal] = true; printf("reached "); printf(#goal); printf("\n") END

#define NAME(n) ('A' + (n))
#ifdef REPLAY
#define TRACE(arguments) printf arguments
#else
#define TRACE(arguments) skip
#endif
