/* Terms, votes and elections. */

/* stepDown also drops what a leader has not synced, as a crash would. One that syncs first takes two steps. */
inline stepDown() {
	me.role = Follower;
	me.head = 0;
	me.members = MIN(me.members, entry[me.last].change);
	clear(me.votes)
}

/* setBallot voids every proof that was begun for the old ballot. */
inline setBallot(newTerm, newVote) {
	for (i : 1 .. ENTRIES) {
		DROP(entry[i].sameBallot, self)
	}
	me.term = newTerm;
	me.vote = newVote
}

/* With consents, a lost disk may be all that two quorums share. What it has said in its present life then counts,
 * as it does in the code: to forget that takes another loss, which begins a new life. */
inline rememberForLife() {
	WHEN(CONSENTS && HAS_LOST(self)) me.hasLed = true END
}

/* An untrusted node campaigns only above the terms that a quorum has reported to its present life.
 * The model holds it to that only for a term that it has won and forgotten, and lets it try any other. */
#define FORGOT_WINNING(t)    (HAS_LOST(self) && HAS(ledTerms, t) && leaderOf[t] == self)
#define KNOWS_TERMS_BELOW(t) (t > me.floor && QUORUM(me.reports, self) || BUG == CampaignWithoutTerms)

/* hearTermsBelow takes a report from every node that is now below term t. */
inline hearTermsBelow(t) {
	d_step {
		t <= TERMS && t > me.term && t > me.floor && FORGOT_WINNING(t) ->
		TRACE(("%c hears from those below term %d\n", NAME(self), t));
		me.floor = t - 1;
		me.reports.sameLife = EVERYONE;
		for (i : 0 .. NODES - 1) {
			WHEN(node[i].term < t) answer(me.reports, i, BUG == SuspectReportCounts) END
		}
		skip
	}
}

inline campaign(t) {
	d_step {
		t <= TERMS && t > me.term && HAS(VOTERS_OF(self), self) && WITHIN(campaigns, CAMPAIGNS) &&
		(!FORGOT_WINNING(t) || KNOWS_TERMS_BELOW(t)) ->
		TRACE(("%c campaigns for term %d\n", NAME(self), t));
		SPEND(campaigns, CAMPAIGNS);
		stepDown();
		setBallot(t, self);
		me.role = Candidate;
		ask(me.votes);
		answer(me.votes, self, BUG == SuspectCountsOwnVote)
	}
}

inline voteFor(c) {
	d_step {
		c < NODES && c != self && node[c].role == Candidate && HAS(ALL_VOTERS(c) & ~node[c].votes.trusted, self) &&
		(me.term < node[c].term || me.term == node[c].term && (me.vote == NOBODY || me.vote == c)) &&
		AS_NEW(node[c].last, me.last) ->
		TRACE(("%c votes for %c in term %d\n", NAME(self), NAME(c), node[c].term));
		stepDown();
		setBallot(node[c].term, c);
		rememberForLife();
		answer(node[c].votes, self, BUG == SuspectVoteCounts)
	}
}

inline winIfElected() {
	WHEN(me.role == Candidate && QUORUM(me.votes, self))
		TRACE(("%c wins term %d\n", NAME(self), me.term));
		REACHED(!TRUSTED_MAJORITY(me.votes, self), UnanimousElection);
		REACHED(!TRUSTED_MAJORITY(me.votes, self) && me.votes.blank, BlankVote);
		REACHED(!TRUSTED_MAJORITY(me.votes, self) && SIZE(VOTERS_OF(self)) < FULL_SIZE, UnanimousShortList);
		REACHED(!TRUSTED_MAJORITY(me.votes, self) && ALL_VOTERS(self) != VOTERS_OF(self), UnanimousWithPendingVoter);
		REACHED(me.votes.trusted & (rolledBack | wiped), VoteOfLostDisk);
		REACHED(me.trust != Trusted, UntrustedLeader);
		REACHED(me.members != inForce, ElectionByOldMembers);
		checkFirstLeaderOfTerm();
		ADD(ledTerms, me.term);
		leaderOf[me.term] = self;
		me.role = Leader;
		me.hasLed = HAS_LOST(self);
		me.head = me.last;
		clear(me.votes);
		for (i : 0 .. ENTRIES) {
			WHEN(HOLDS(me.last, i)) ADD(entry[i].heldIn, me.term) END
		}
	END
}

/* rewind takes a node that is stranded at a higher term back to the term of a committed mark. */
inline rewind(mark) {
	d_step {
		mark >= 1 && mark <= created && me.term > entry[mark].term &&
		(HAS(announced, mark) || BUG == RewindWithoutCommit) &&
		(HAS(entry[mark].sameBallot, self) || BUG == RewindAfterNewBallot) &&
		(entry[me.last].term <= entry[mark].term || BUG == RewindPastLeader) ->
		TRACE(("%c rewinds from term %d to %d by entry %d\n", NAME(self), me.term, entry[mark].term, mark));
		REACHED(true, Rewind);
		REACHED(HAS_LOST(self), RewindOfLostDisk);
		REACHED(entry[mark].change != 0, RewindAfterChange);
		stepDown();
		setBallot(entry[mark].term, (BUG == RewindFreesVote -> NOBODY : leaderOf[entry[mark].term]))
	}
}
