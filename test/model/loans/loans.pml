/*
 * Commands that span slots. Package loan has the protocol, and ../loans_test.go the searches.
 * To read a rule, take every BUG == ... as false.
 *
 * Raft is assumed: a step that a group applies is one atomic action. Each slot has one key.
 * A message is a flag that delivery does not clear, so it may arrive late, often, in any
 * order or never. Only the death of its sender clears it. No action reads a clock: a timer
 * may fire, and an ID may expire, at any moment.
 *
 * Command 0 has its home in slot 0, and command 1 in the last slot. Each borrows the other
 * keys, so they cross. Deal 0 is for command 0, and deal 1 for command 1. Deal 2 is a retry
 * of command 0 under the same client ID, which another origin may begin at any time.
 *
 * A backup is a cut that a crash could have left, so CRASH stands for a restore too.
 *
 * "truth" is a store with no slots, in which a command takes effect at its Run.
 */

#include "bugs.pml"

#ifndef BUG
#define BUG NoBug
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
#ifndef DEALS		/* a bit for each deal that takes part */
#define DEALS 7
#endif
/* The other options are 0 unless they are defined as 1:
   CRASH   origins die or give up, and the leaders die once
   EXPIRE  the IDs of steps expire
   MOVE    one slot moves to another group
   SET     a one-slot write
   MCAS    command 0 writes only if all its keys are absent
   LAG     one-slot reads run on a replica that lags
   MGET    a read of two slots
   QUEUE   no timer fires and nobody gives up, so only ages can end a wait */

#define NONE 3		/* no deal */
#define CMD(d) ((d) == 1)
#define HOME(d) ((d) == 1 -> SLOTS - 1 : 0)
#define VALUE(d) (CMD(d) + 1)	/* that it writes; the one-slot write has 3, and 0 is absent */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define ALL (BIT(SLOTS) - 1)
#define LENDERS(d) (ALL & ~BIT(HOME(d)))
#define AGE(d) ((d) == 1 -> 0 : 1 + (d))	/* the lowest is the oldest */
#define AT(d, s) ((d) * SLOTS + (s))

/* What the groups store. */
#define NEW 0
#define USED 1
#define EXPIRED 2
#define VOID 1
#define WROTE 2
byte value[SLOTS];
byte loan[SLOTS] = NONE;	/* the deal that has the slot's key */
byte lendID[3 * SLOTS];		/* the internal ID of a Lend */
byte dealID[3];			/* the internal ID of a Run, */
byte dealReply[3];		/* and the reply under it */
byte clientReply[2];		/* under the client's ID: 1 + what MCAS answered */
bit outcome[3];			/* the home's record of a deal that wrote */

/* What an origin knows. */
#define IDLE 0
#define LENDING 1
#define RUNNING 2
#define DONE 3
byte phase[3];
byte heard[3];			/* the lenders that have answered, */
byte copy[3 * SLOTS];		/* and what they lent */

/* Messages. */
bit sentLend[3], sentRun[3], sentCancel[3], sentVoid[3], sentValues[3], sentForget[3];
byte returned[3];		/* the lenders that have answered a Return with values */

/* The move: 0 before, 1 while nobody serves the slot, 2 after. */
byte moveStage, moved = NONE;
#define SERVED(s) (!(moveStage == 1 && moved == (s)))

/* A replica that has yet to apply some entries. */
byte lagValue[SLOTS], lagLent, lagNamed;

/* MGET. */
byte firstRead, secondRead, seen[2];
unsigned together : 16;		/* the pairs of values that truth has had since it began */

/* For the properties only. */
byte truth[SLOTS];
byte wrote, told[2];
bit setDone, leadersDied;

hidden byte i, ok, whole;

/* Every property is checked through this one name, which the tests look for. */
hidden byte losesWrite, goalMet[256];
#define forbid(property, condition) losesWrite = (condition); WHEN(losesWrite, TRACE(("a property fails: ")); TRACE((#property)); TRACE(("\n"))); assert(!losesWrite)
#define reach(goal) WHEN(!goalMet[goal], goalMet[goal] = true; printf("reached "); printf(#goal); printf("\n"))
#ifdef REPLAY
#define TRACE(arguments) printf arguments
#else
#define TRACE(arguments) skip
#endif

#define EACH(n) for (n : 0 .. SLOTS - 1)
#define WHEN(condition, action) if :: condition -> action :: else fi

/* A one-slot read is answered unless its key is lent. So this covers every read at every moment. */
inline checkReads() {
	EACH(i) {
		WHEN(SERVED(i) && (loan[i] == NONE || BUG == ReadIgnoresLoan), forbid(StaleRead, value[i] != truth[i]));
#if LAG
		WHEN(!HAS(lagNamed, i) && !HAS(lagLent, i), forbid(StaleRead, lagValue[i] != truth[i]));
#endif
	}
#if MGET
	WHEN(firstRead != 0 && secondRead != 3, together = together | BIT(4 * truth[0] + truth[1]));
#endif
}

/* An entry names a key, so a read of it waits for that entry. */
inline name(s) {
#if LAG
	lagNamed = lagNamed | BIT(s)
#else
	skip
#endif
}

inline tell(d, reply) {
	forbid(RepliesDiffer, told[CMD(d)] != 0 && told[CMD(d)] != reply);
	told[CMD(d)] = reply
}

/* This only saves states: nothing reads the copies again. */
inline dropCopies(d) { EACH(i) { copy[AT(d, i)] = 0 } }

/* ---- The five steps ---- */

#define MAY_LEND(d, s) (sentLend[d] && HAS(LENDERS(d), s) && SERVED(s) \
	&& (lendID[AT(d, s)] == NEW || BUG == LendRunsTwice || BUG == ExpiredLendRuns && lendID[AT(d, s)] == EXPIRED) \
	&& (loan[s] == NONE || BUG == LendIgnoresLoan && loan[s] != d))
inline lend(d, s) {
	loan[s] = d;
	WHEN(lendID[AT(d, s)] == NEW, lendID[AT(d, s)] = USED);
	WHEN(BUG != LendNamesNoKeys, name(s));
	WHEN(phase[d] == LENDING && !HAS(heard[d], s),
		heard[d] = heard[d] | BIT(s); copy[AT(d, s)] = value[s]);
	WHEN(dealID[d] != NEW, reach(LendAfterCancel))
}

/* The IDs are looked up before any key, so only a new command waits for a loan. */
#define RUN_IS_NEW(d) (sentRun[d] && SERVED(HOME(d)) && (dealID[d] == NEW || BUG == ExpiredRunRuns && dealID[d] == EXPIRED && !outcome[d]))
#define RUN_WAITS(d) (loan[HOME(d)] != NONE && clientReply[CMD(d)] == 0 && BUG != RunIgnoresLoan)
inline runDeal(d) {
	dealID[d] = USED;
	dealReply[d] = VOID;
	name(HOME(d));
	if
	:: clientReply[CMD(d)] != 0 && BUG != RunSkipsClientID ->
		reach(RetryRecalled);
		WHEN(BUG == RepeatCountsAsWritten && clientReply[CMD(d)] == 2, dealReply[d] = WROTE)
	:: else ->
		ok = 1;
		EACH(i) {	/* the command sees what a store with no slots would show it */
			forbid(StaleRun, (i == HOME(d) -> value[i] : copy[AT(d, i)]) != truth[i]);
#if MCAS
			WHEN(CMD(d) == 0 && truth[i] != 0, ok = 0)
#endif
		}
		clientReply[CMD(d)] = 1 + ok;
		if
		:: ok ->
			forbid(WroteTwice, HAS(wrote, CMD(d)));
			wrote = wrote | BIT(CMD(d));
			EACH(i) { truth[i] = VALUE(d) }
			value[HOME(d)] = VALUE(d);
			dealReply[d] = WROTE;
			outcome[d] = 1;
			WHEN(wrote == 3, reach(BothWrote))
		:: else -> reach(ConditionFailed)
		fi
	fi;
	WHEN(BUG != ExpiredRunRuns, dropCopies(d))
}

/* The lender's leader passes the answer on as a Return. */
#define OLD_OWNER(d) (BUG == CancelGoesByGroup && moveStage == 2 && moved == HOME(d))
#define SAYS_WROTE(d) (outcome[d] && !OLD_OWNER(d))
#define FENCES(d) (dealID[d] == NEW && BUG != CancelLeavesNoRecord && !OLD_OWNER(d))
#define MAY_CANCEL(d) (sentCancel[d] && SERVED(HOME(d)) && (SAYS_WROTE(d) -> !sentValues[d] : (FENCES(d) || !sentVoid[d])))
inline cancel(d) {
	if
	:: SAYS_WROTE(d) ->
		WHEN(dealID[d] == EXPIRED, reach(RecoveredAfterExpiry));
		sentValues[d] = 1
	:: else ->
#if QUEUE
		forbid(OldestFails, d == 1);
		WHEN(FENCES(d), reach(YoungerCancelled));
#endif
		WHEN(FENCES(d), dealID[d] = USED; dealReply[d] = VOID);
		sentVoid[d] = 1
	fi
}

#define ENDS(d, s) (loan[s] == d || BUG == ReturnEndsAnyLoan && loan[s] != NONE)
#define MAY_RETURN_VOID(d, s) (sentVoid[d] && HAS(LENDERS(d), s) && SERVED(s) && ENDS(d, s))
#define MAY_RETURN(d, s) (sentValues[d] && HAS(LENDERS(d), s) && SERVED(s) \
	&& (ENDS(d, s) || outcome[d] && !HAS(returned[d], s) || BUG == ReturnNeedsNoLoan && value[s] != VALUE(d)))
inline returnValues(d, s) {
	if
	:: ENDS(d, s) || BUG == ReturnNeedsNoLoan ->
		value[s] = VALUE(d);
		loan[s] = NONE;
		name(s);
		WHEN(moveStage == 2 && moved == s, reach(ReturnedAfterMove))
	:: else
	fi;
	if
	:: outcome[d] && !HAS(returned[d], s) ->
		returned[d] = returned[d] | BIT(s);
		WHEN(returned[d] == LENDERS(d) || BUG == ForgetAfterOneLender, sentForget[d] = 1)
	:: else
	fi
}

inline forget(d) {
	outcome[d] = 0;
	sentForget[d] = 0;	/* a second copy would do nothing */
	returned[d] = 0
}

/* ---- Origins ---- */

inline finish(d) {
	phase[d] = DONE;
	heard[d] = 0;
	WHEN(!sentRun[d], dropCopies(d))
}

inline sendRun(d) {
	if
	:: BUG == OriginJudgesCondition && CMD(d) == 0 && copy[AT(d, 1)] != 0 ->
		tell(d, 1); sentVoid[d] = 1; finish(d)
	:: else -> phase[d] = RUNNING; sentRun[d] = 1
	fi
}

inline hearRun(d) {
	if
	:: dealID[d] == EXPIRED ->	/* an earlier copy may have run, so the client gets UNKNOWN */
		WHEN(BUG == ExpiredMeansVoid, sentVoid[d] = 1)
	:: else ->
		WHEN(clientReply[CMD(d)] != 0, tell(d, clientReply[CMD(d)]));
		if
		:: dealReply[d] == WROTE -> sentValues[d] = 1
		:: else -> sentVoid[d] = 1
		fi
	fi;
	finish(d)
}

/* An origin whose messages outlive it is one that takes no more steps. This one loses them too. */
inline die(d) {
	sentLend[d] = 0; sentRun[d] = 0; sentVoid[d] = 0; sentValues[d] = 0; sentForget[d] = 0;
	returned[d] = 0;
	finish(d)
}

/* ---- Leaders ---- */

#define LENT_TO(d) (loan[0] == d || loan[1] == d || loan[SLOTS - 1] == d)
#define WAITS_AT(d, s) (loan[s] != NONE && loan[s] != d && (s == HOME(d) -> RUN_IS_NEW(d) && RUN_WAITS(d) : sentLend[d] && lendID[AT(d, s)] == NEW))
#define OUTRANKS(d, e) (BUG == AnyoneCancels || BUG != NobodyCancels && AGE(d) < AGE(e))

inline killLeaders() {
	leadersDied = 1;
	for (i : 0 .. 2) { sentCancel[i] = 0; sentVoid[i] = 0; sentValues[i] = 0; sentForget[i] = 0; returned[i] = 0 }
	WHEN(BUG == LoanOnlyInMemory, EACH(i) { loan[i] = NONE })
}

/* test/model/handover checks the copy itself. Here it only matters what travels. */
inline adopt() {
	moveStage = 2;
	WHEN(BUG == LoansStayBehind, loan[moved] = NONE);
	for (i : 0 .. 2) {
		WHEN(BUG == OutcomesStayBehind && HOME(i) == moved, outcome[i] = 0);
		WHEN(BUG == CancelsStayBehind && HOME(i) == moved && dealID[i] == USED, dealID[i] = NEW)
	}
}

/* ---- MGET ---- */

/* Marks tell a value that has come back from one that has stayed. Here no value is written twice. */
inline readAgain(s) {
	if
	:: value[s] != seen[s] && BUG != MgetReadsOnce -> secondRead = 3; together = 0	/* it begins again */
	:: else ->
		secondRead = secondRead | BIT(s);
		if
		:: secondRead == 3 ->
			forbid(TornMget, !HAS(together, 4 * seen[0] + seen[1]));
			WHEN(seen[0] != 0, reach(MgetAnswered));
			together = 0
		:: else
		fi
	fi;
	WHEN(secondRead == 3, seen[0] = 0; seen[1] = 0)
}

/* ---- All that can happen ---- */

#define ACT(guard, action) :: d_step { guard -> TRACE(("a step: ")); TRACE((#action)); TRACE(("\n")); action; checkReads(); skip }
#if CRASH
#define IF_CRASH(guard) (guard)
#else
#define IF_CRASH(guard) false
#endif
#if EXPIRE
#define IF_EXPIRE(guard) (guard)
#else
#define IF_EXPIRE(guard) false
#endif
#if QUEUE
#define IF_TIMER(guard) false
#define IF_QUEUE(guard) (guard)
#else
#define IF_TIMER(guard) (guard)
#define IF_QUEUE(guard) false
#endif

#define AT_SLOT(d, s) \
	ACT(MAY_LEND(d, s), lend(d, s)) \
	ACT(MAY_RETURN(d, s), returnValues(d, s)) \
	ACT(MAY_RETURN_VOID(d, s), loan[s] = NONE; name(s)) \
	ACT(IF_QUEUE(WAITS_AT(d, s) && OUTRANKS(d, loan[s]) && !sentCancel[loan[s]]), sentCancel[loan[s]] = 1) \
	ACT(IF_EXPIRE(sentLend[d] && HAS(LENDERS(d), s) && lendID[AT(d, s)] != EXPIRED), lendID[AT(d, s)] = EXPIRED)
#if SLOTS == 3
#define AT_SLOTS(d) AT_SLOT(d, 0) AT_SLOT(d, 1) AT_SLOT(d, 2)
#else
#define AT_SLOTS(d) AT_SLOT(d, 0) AT_SLOT(d, 1)
#endif

#define DEAL(d) AT_SLOTS(d) \
	ACT(HAS(DEALS, d) && phase[d] == IDLE, phase[d] = LENDING; sentLend[d] = 1) \
	ACT(phase[d] == LENDING && (heard[d] == LENDERS(d) || BUG == RunAfterOneLender && heard[d] != 0), sendRun(d)) \
	ACT(RUN_IS_NEW(d) && !RUN_WAITS(d), runDeal(d)) \
	ACT(phase[d] == RUNNING && dealID[d] != NEW && SERVED(HOME(d)), hearRun(d)) \
	ACT(IF_TIMER(LENT_TO(d) && !sentCancel[d] && BUG != LenderNeverAsks), sentCancel[d] = 1) \
	ACT(IF_TIMER(BUG == LoanTimesOut && LENT_TO(d) && !sentVoid[d]), sentVoid[d] = 1) \
	ACT(MAY_CANCEL(d), cancel(d)) \
	ACT(IF_TIMER(outcome[d] && !sentValues[d] && SERVED(HOME(d)) && BUG != HomeNeverTidies), sentValues[d] = 1) \
	ACT(sentForget[d] && SERVED(HOME(d)), forget(d)) \
	ACT(IF_CRASH(phase[d] == LENDING || phase[d] == RUNNING && BUG == OriginVoidsAfterRun), sentVoid[d] = 1; finish(d)) \
	ACT(IF_CRASH(sentLend[d]), die(d)) \
	ACT(IF_EXPIRE(phase[d] != IDLE && dealID[d] != EXPIRED), dealID[d] = EXPIRED; dealReply[d] = 0; WHEN(BUG == OutcomeExpires, outcome[d] = 0))

active proctype cluster() {
	do
	DEAL(0)
#if DEALS & 2
	DEAL(1)
#endif
#if DEALS & 4
	DEAL(2)
#endif
	ACT(IF_CRASH(!leadersDied), killLeaders())
#if SET
	ACT(!setDone && SERVED(1) && (loan[1] == NONE || BUG == WriteIgnoresLoan), setDone = 1; value[1] = 3; truth[1] = 3; name(1))
#endif
#if MOVE
	ACT(moveStage == 0, moveStage = 1; moved = 0)
	ACT(moveStage == 0, moveStage = 1; moved = 1)
	ACT(moveStage == 1, adopt())
#endif
#if LAG
#define CATCH_UP(s) ACT(HAS(lagNamed, s) || HAS(lagLent, s) != (loan[s] != NONE), \
	lagValue[s] = value[s]; lagNamed = lagNamed & ~BIT(s); lagLent = lagLent & ~BIT(s) | (loan[s] != NONE) << s)
	CATCH_UP(0) CATCH_UP(1)
#endif
#if MGET
#define READ(s) \
	ACT(!HAS(firstRead, s) && loan[s] == NONE, firstRead = firstRead | BIT(s); seen[s] = value[s]) \
	ACT((firstRead == 3 || BUG == MgetRoundsOverlap && HAS(firstRead, s)) && !HAS(secondRead, s) \
		&& (loan[s] == NONE || BUG == MgetCheckIgnoresLoan), readAgain(s))
	READ(0) READ(1)
#endif
	:: timeout -> break
	od;

	/* Nothing more can happen. */
	atomic {
		EACH(i) { forbid(KeyStaysLent, loan[i] != NONE) }
		for (i : 0 .. 2) { forbid(OutcomeStays, outcome[i]); forbid(OriginWaits, phase[i] == LENDING || phase[i] == RUNNING) }
#if QUEUE
		forbid(OldestFails, told[1] == 0);
#endif
	}
}
