/* A model of restart trust. README.md says what it covers, and how to run it. */

#include "bugs.pml"
#include "state.pml"
#include "properties.pml"
#include "quorum.pml"
#include "promotion.pml"
#include "elections.pml"
#include "restarts.pml"
#include "replication.pml"
#include "reduce.pml"

/* The search starts from a group at rest. Node 0 leads term 1, and every node holds its first entry.
 * With BIRTH, init has written that entry, and so nobody leads and nobody is trusted. */
inline start() {
	for (i : 0 .. NODES - 1) {
		name[i] = 'A' + i;
		node[i].term = 1;
		node[i].trust = (BIRTH -> AFTER_INIT : Trusted)
	}
	node[0].role = (BIRTH -> Follower : Leader);
	entry[0].term = 1;
	entry[0].prefix = ONLY(0);
	entry[0].voters = ONLY(VOTERS) - 1;
	everVoters = entry[0].voters;
	announced = ONLY(0);
	committed = ONLY(0);
	ledTerms = ONLY(1)
}

/* step does any one thing that node self can do with the term, node or entry that was chosen. */
inline step() {
	if
	:: hearTermsBelow(choice)
	:: campaign(choice)
	:: campaignFromAnyLog(choice)
	:: voteFor(choice)
	:: rewind(choice)
	:: propose()
	:: proposeChange(choice)
	:: store(choice)
	:: consent(choice)
	:: commitChange(choice)
	:: applyChange()
	:: crash()
	:: reboot()
	:: rollBack()
	:: rollBackWithEvidence()
	:: wipe()
	:: hearNewerMembers(choice)
	fi
}

/* settle does at once whatever a node gains nothing by putting off. A leader that has just won can still
 * stay silent, for example, and a trusted node can do all that an untrusted one can. */
inline settle() {
	noteWhatCensusWouldFind();
	for (self : 0 .. NODES - 1) {
		winIfElected();
		commitIfAcknowledged()
	}
	for (self : 0 .. NODES - 1) {
		learnPromotion(me.members);
		trustIfProven();
		forgetIfLost()
	}
	for (self : 0 .. NODES - 1) {
		placeIfPolled()
	}
	noteWhatCensusWouldFind();
	commitEarly()
}

init {
	d_step { start() }
	do
	:: atomic {
		select(self : 0 .. NODES - 1);
		select(choice : 0 .. MAX(NODES - 1, MAX(TERMS, ENTRIES)));
		if
		:: step();
			skip;  /* Spin allows no jump straight into a d_step. */
			d_step {
				settle();
				checkLeadersHoldCommitted();
				reduce()
			}
		:: else
		fi;
		self = 0;
		choice = 0
	}
	od
}
