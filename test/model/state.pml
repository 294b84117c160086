/* The state of one group, and the bounds on it. */

/* A set of nodes, entries or terms is a bit mask. */
#define ONLY(x)       (1 << (x))
#define HAS(set, x)   ((set) >> (x) & 1)
#define ADD(set, x)   set = set | ONLY(x)
#define DROP(set, x)  set = set & ~ONLY(x)
#define SIZE(set)     (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAX(a, b)     ((a) > (b) -> (a) : (b))
#define MIN(a, b)     ((a) < (b) -> (a) : (b))
#define EVERYONE      (ONLY(NODES) - 1)
#define NOBODY        7

/* Promela's "if" blocks when no branch can run, so each needs an "else". */
#define WHEN(condition) if :: else -> skip :: (condition) ->
#define END             fi

/* Bounds. A search must give NODES (at most 6), VOTERS, TERMS and ENTRIES (at most 5 each). */
#define UNLIMITED 7
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef EVIDENT_ROLLBACKS
#define EVIDENT_ROLLBACKS false
#endif
#ifdef CONSENTS
#define IF_CONSENTS
#else
#define CONSENTS false
#define IF_CONSENTS hidden  /* what stays zero need take no room in a state */
#endif
#ifndef BIRTH
#define BIRTH false
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS UNLIMITED
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS VOTERS
#endif
#ifndef REMOVALS
#define REMOVALS true
#endif
#ifndef BUG
#define BUG NoBug
#endif

/* The cluster file's number of replicas, of which only a minority may be lost. This is the least number that allows
 * every loss that a search can make. A larger one would only rule out more unanimous quorums. */
#define FULL_SIZE MAX(VOTERS, NODES - 1 + NODES % 2)

#define Follower  0
#define Candidate 1
#define Leader    2

#define Blank    1
#define Suspect  2
#define Trusted  3

/* Nothing on a machine can show that init is run there for the first time. */
#define AFTER_INIT (BUG == InitIsTrusted -> Trusted : Suspect)

/* A Tally holds the answers to one question (a vote, an acknowledgement or a term), by the trust
 * that each sender had when it answered. An answer stays here whatever then becomes of its sender,
 * and is counted by a later step. So it stands for a message that may be delayed for any time. */
typedef Tally {
	unsigned trusted : NODES;
	unsigned suspect : NODES;
	unsigned blank : NODES;
	unsigned sameLife : NODES  /* the untrusted nodes that have not restarted since the question was put */
}

/* Entries are numbered as they are created, and each names all that come before it. So they form a
 * tree, and a log is given by its last entry. A list of members is given by the entry that made it. */
typedef Entry {
	unsigned term : 3;
	unsigned prefix : 6;            /* this entry and all before it */
	unsigned change : 3;            /* the last change of members in the prefix */
	unsigned changeBefore : 3;      /* the one before that */
	unsigned voters : NODES;        /* the voters once the prefix is applied */
	unsigned heldIn : 6;            /* the terms whose leaders had this entry */
	unsigned sameBallot : NODES;    /* the nodes at a higher term whose ballot is older than this entry */
	Tally acks
}

typedef Node {
	unsigned term : 3;
	unsigned vote : 3;
	unsigned last : 3;      /* the end of the log on disk */
	unsigned members : 3;   /* the last change of members that it has applied */
	unsigned trust : 2;
	unsigned role : 2;
	unsigned head : 3;      /* on a leader: the end of the log in memory */
	unsigned floor : 3;     /* no term in reports is above this */
	unsigned hasLed : 1;    /* it has won a term since it lost state, and is not yet proven; see also rememberForLife */
	Tally votes;
	Tally reports
}

Node node[NODES];
Entry entry[ENTRIES + 1];
byte leaderOf[TERMS + 1];
IF_CONSENTS byte consents[ENTRIES + 1];   /* those in an entry's acks that have only consented, and do not hold it */

/* What no node knows, but the properties and the bounds need. */
unsigned created : 3;               /* the number of the newest entry */
unsigned committed : 6;             /* the entries that anyone has counted a quorum for */
unsigned announced : 6;             /* those of them that their own leader has */
unsigned ledTerms : 6;
unsigned inForce : 3;               /* the newest members that anyone has applied */
unsigned everVoters : NODES;
unsigned rolledBack : NODES;        /* and not yet proven again */
unsigned wiped : NODES;             /* and not yet proven again */
unsigned campaigns : 3;
unsigned changes : 3;
unsigned reboots : 3;
unsigned rollbacks : 3;
unsigned wipes : 3;

/* The node that takes the present step, and the term, node or entry that it takes it with. A step that
 * needs no such choice asks for zero, so that it is tried only once. */
byte self, choice, recalled;
#define me node[self]

/* Counters of loops, which are no part of the state. */
hidden byte i, j, k;

#define VOTERS_OF(n)    entry[node[n].members].voters
#define HOLDS(last, e)  HAS(entry[last].prefix, e)
#define AS_NEW(a, b)    (entry[a].term > entry[b].term || entry[a].term == entry[b].term && (a) >= (b))
#define LEADS(n, t)     (node[n].role == Leader && node[n].term == (t))
#define HAS_LOST(n)     HAS(rolledBack | wiped, n)

#define WITHIN(count, bound) ((bound) == UNLIMITED || count < (bound))
#define SPEND(count, bound)  count = count + ((bound) != UNLIMITED)
