package model

import (
	"flag"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

var deep = flag.Bool("deep", false, "also make the searches that are too large for CI")

// search is a set of bounds within which the model must be safe. A bug is planted only
// within bounds that are safe without it, so that a counterexample is the bug's doing.
type search struct {
	model   string // the directory of the model, which also names its main file; empty for that of restart trust
	name    string
	bounds  string
	reaches string // goals of properties.pml that must be met
	catches string // bugs of bugs.pml that must each break a property
	excuses string // bugs that must not
}

const anyLosses = " ROLLBACKS=UNLIMITED WIPES=UNLIMITED"

var smallest = search{
	name:    "smallest",
	bounds:  "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=1 REBOOTS=1 ROLLBACKS=1",
	reaches: "UnanimousElection UnanimousCommit Rewind EarlyCommit ProofAfterRollback",
	catches: "SuspectVoteCounts",
}

var searches = []search{{
	name:    "three_grow_to_five",
	bounds:  "NODES=5 VOTERS=3 CHANGES=2 REMOVALS=false TERMS=2 ENTRIES=2 CAMPAIGNS=1 ROLLBACKS=2",
	reaches: "LossAfterGrowth TwoLostDisks UnanimousShortList",
	catches: "ShortListUnanimous",
}, {
	name:    "four_grow_to_five",
	bounds:  "NODES=5 VOTERS=4 CHANGES=1 TERMS=2 ENTRIES=2 CAMPAIGNS=1 ROLLBACKS=2",
	reaches: "TwoLostDisks UnanimousShortList EarlyCommitAfterChange",
}, {
	name:    "one_grows_to_three",
	bounds:  "NODES=3 VOTERS=1 CHANGES=2 TERMS=2 ENTRIES=3 CAMPAIGNS=2 REBOOTS=1" + anyLosses,
	reaches: "LossAfterGrowth UnanimousShortList UnanimousCommit WipeOfRemovedNode EarlyCommitAfterChange",
}, {
	name:    "one_grows_with_elections",
	bounds:  "NODES=3 VOTERS=1 CHANGES=2 TERMS=3 ENTRIES=3 CAMPAIGNS=2 ROLLBACKS=1",
	reaches: "LossAfterGrowth UnanimousShortList ElectionByOldMembers",
	catches: "ShortListUnanimous",
}, {
	name:    "replacement_with_writes",
	bounds:  "NODES=4 VOTERS=3 CHANGES=2 TERMS=2 ENTRIES=3 CAMPAIGNS=1 ROLLBACKS=1",
	reaches: "EarlyCommitAfterChange RewindAfterChange ProofAfterRollback",
}, {
	name:    "five_voters",
	bounds:  "NODES=5 VOTERS=5 TERMS=2 ENTRIES=2 CAMPAIGNS=1" + anyLosses,
	reaches: "TwoLostDisks VoteOfLostDisk AckOfLostDisk EarlyCommit Rewind ProofAfterRollback ProofAfterWipe",
	catches: "AckJudgedLater LaterLifeCounts",
}, {
	name:    "replacement",
	bounds:  "NODES=4 VOTERS=3 CHANGES=2 TERMS=2 ENTRIES=2 CAMPAIGNS=1 FORMER_MAY_BE_OLD" + anyLosses,
	reaches: "OldFormerAndPresentDisks WipeOfRemovedNode UnanimousElection BlankVote ElectionByOldMembers RewindAfterChange",
	catches: "PendingVoterLeftOut MajorityOfNextListStays UnsyncedLeaderStays",
}, {
	name:    "added_again",
	bounds:  "NODES=4 VOTERS=4 MIN_VOTERS=3 CHANGES=2 TERMS=2 ENTRIES=2 CAMPAIGNS=1" + anyLosses,
	reaches: "AddedAgain WipeOfRemovedNode UnanimousElection UnanimousCommit EarlyCommitAfterChange",
}, {
	name:    "three_voters",
	bounds:  "NODES=3 VOTERS=3 TERMS=3 ENTRIES=2" + anyLosses,
	reaches: "UntrustedLeader VoteOfLostDisk AckOfLostDisk CommitBeforeOwnSync EarlyCommitThatLeaderLost RewindOfLostDisk",
	catches: "SuspectCountsOwnVote SuspectAckCounts CampaignWithoutTerms SuspectReportCounts " +
		"ProofWithoutCommit ProofForEarlierLife ProofWithoutHolding DoubtNotStored " +
		"RewindWithoutCommit RewindAfterNewBallot RewindPastLeader EarlyCommitAcrossTerms EarlyCommitFromSuspects",
}, {
	name:    "five_voters_three_elections",
	bounds:  "NODES=5 VOTERS=5 TERMS=3 ENTRIES=1 CAMPAIGNS=3 ROLLBACKS=1",
	reaches: "UntrustedLeader Rewind",
	catches: "SuspectCountsOwnAck RewindFreesVote",
}, {
	name:    "five_voters_rebooted",
	bounds:  "NODES=5 VOTERS=5 TERMS=2 ENTRIES=1 CAMPAIGNS=1 REBOOTS=1" + anyLosses,
	reaches: "TwoLostDisks UnanimousElection UnanimousCommit BlankVote",
}, {
	name:    "five_voters_one_removed",
	bounds:  "NODES=5 VOTERS=5 MIN_VOTERS=4 CHANGES=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1" + anyLosses,
	reaches: "TwoLostDisks WipeOfRemovedNode ElectionByOldMembers",
}, {
	name:    "power_cut_during_change",
	bounds:  "NODES=4 VOTERS=3 CHANGES=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1 REBOOTS=UNLIMITED" + anyLosses,
	reaches: "UnanimousElection UnanimousWithPendingVoter UnanimousCommit BlankVote ElectionByOldMembers",
}, {
	name:    "power_cuts",
	bounds:  "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=2 REBOOTS=UNLIMITED" + anyLosses,
	reaches: "UnanimousElection UnanimousCommit BlankVote Rewind EarlyCommit ProofAfterWipe",
}, {
	name:    "replacement_without_losses",
	bounds:  "NODES=4 VOTERS=3 CHANGES=2 TERMS=2 ENTRIES=3 CAMPAIGNS=1",
	reaches: "EarlyCommitAfterChange",
	catches: "TwoChangesAtOnce CommitIndexNotSaved EarlyCommitTwoChangesBehind",
	excuses: "EarlyCommitOneChangeBehind",
}, {
	// This is beyond the claim. With most of its disks wiped a group must stop, and not start afresh.
	name:    "most_wiped",
	bounds:  "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=2 WIPES=UNLIMITED MOST_MAY_BE_LOST",
	reaches: "TwoLostDisks",
	catches: "MostMayBeBlank BlankNotStored",
}, {
	// So it must if most of its disks are known to be old.
	name:    "most_known_old",
	bounds:  "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=2 WIPES=UNLIMITED EVIDENT_ROLLBACKS=true MOST_MAY_BE_LOST",
	reaches: "TwoLostDisks ProofAfterRollback",
	catches: "KnownOldIsSuspect",
}, {
	name:    "birth",
	bounds:  "NODES=3 VOTERS=3 BIRTH=true TERMS=3 ENTRIES=2 CAMPAIGNS=2" + anyLosses,
	reaches: "UnanimousElection UnanimousCommit UntrustedLeader BlankVote ProofAfterRollback",
	catches: "InitIsTrusted",
}, {
	name:    "full_disks",
	bounds:  "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=1 REBOOTS=1 CONSENTS=true" + anyLosses,
	reaches: "CommitByConsent ProofAfterRollback ProofAfterWipe",
	catches: "ConsentFromLaterTerm ConsentCountsAsHolding",
}, {
	name:    "full_disks_while_growing",
	bounds:  "NODES=3 VOTERS=1 CHANGES=2 TERMS=3 ENTRIES=3 CAMPAIGNS=2 ROLLBACKS=1 CONSENTS=true",
	reaches: "CommitByConsent LossAfterGrowth",
}}

var deepSearches = []search{
	{name: "full_disks_three_terms", bounds: "NODES=3 VOTERS=3 TERMS=3 ENTRIES=2 CONSENTS=true" + anyLosses, reaches: "CommitByConsent"},
	{name: "full_disks_five_voters", bounds: "NODES=5 VOTERS=5 TERMS=2 ENTRIES=1 CAMPAIGNS=1 REBOOTS=1 CONSENTS=true" + anyLosses, reaches: "CommitByConsent"},
	{name: "full_disks_known_old", bounds: "NODES=3 VOTERS=3 TERMS=2 ENTRIES=2 CAMPAIGNS=2 WIPES=UNLIMITED EVIDENT_ROLLBACKS=true MOST_MAY_BE_LOST CONSENTS=true", reaches: "CommitByConsent"},
	{name: "full_disks_during_change", bounds: "NODES=4 VOTERS=3 CHANGES=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1 REBOOTS=UNLIMITED CONSENTS=true" + anyLosses, reaches: "CommitByConsent"},
	{name: "three_grow_or_shrink", bounds: "NODES=5 VOTERS=3 CHANGES=2 TERMS=2 ENTRIES=2 CAMPAIGNS=1 ROLLBACKS=2"},
	{name: "five_voters_one_removed", bounds: "NODES=5 VOTERS=5 MIN_VOTERS=4 CHANGES=1 TERMS=2 ENTRIES=2 CAMPAIGNS=1 ROLLBACKS=UNLIMITED"},
	{name: "five_voters_one_added", bounds: "NODES=6 VOTERS=5 CHANGES=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1" + anyLosses},
	{name: "three_entries", bounds: "NODES=3 VOTERS=3 TERMS=3 ENTRIES=3 CAMPAIGNS=2" + anyLosses},
	{name: "four_terms", bounds: "NODES=3 VOTERS=3 TERMS=4 ENTRIES=2 CAMPAIGNS=3 ROLLBACKS=UNLIMITED"},
}

func TestSmallestSearch(t *testing.T) {
	needSpin(t)
	smallest.run(t, ordinary)
	smallestOfLists.run(t, ordinary)
	smallestOfHandover.run(t, ordinary)
}

func TestSearches(t *testing.T) {
	labtest.FullOnly(t)
	needSpin(t)
	for _, s := range searches {
		s.run(t, ordinary)
	}
	if *deep {
		for _, s := range deepSearches {
			s.name = "deep_" + s.name
			s.run(t, large)
		}
	}
}

func TestEveryBugAndGoalIsInSomeSearch(t *testing.T) {
	listed := []string{"NoBug"}
	for _, s := range append(searches, smallest, smallestOfLists, smallestOfHandover) {
		listed = append(listed, strings.Fields(s.reaches+" "+s.catches+" "+s.excuses)...)
	}
	declaration := regexp.MustCompile(`(?m)^\t([A-Z][a-z]\w+)`)
	var declared []string
	for _, file := range []string{"bugs.pml", "properties.pml", "lists/bugs.pml", "handover/bugs.pml", "loans/bugs.pml"} {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			declared = append(declared, match[1])
		}
	}
	slices.Sort(listed)
	slices.Sort(declared)
	if listed, declared = slices.Compact(listed), slices.Compact(declared); !slices.Equal(listed, declared) {
		t.Errorf("the searches list\n%v\nbut the model declares\n%v", listed, declared)
	}
}

func (s search) run(t *testing.T, limit memory) {
	subtest := func(name string, check func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t)
		})
	}
	subtest(s.name, func(t *testing.T) {
		found := mustBeSafe(t, s.model, s.bounds, limit)
		for goal := range strings.FieldsSeq(s.reaches) {
			if !slices.Contains(found.reached, goal) {
				t.Errorf("%s never happens within these bounds, so the search says nothing about it", goal)
			}
		}
	})
	for bug := range strings.FieldsSeq(s.excuses) {
		subtest(bug, func(t *testing.T) { mustBeSafe(t, s.model, s.bounds+" BUG="+bug, limit) })
	}
	for bug := range strings.FieldsSeq(s.catches) {
		subtest(bug, func(t *testing.T) {
			found := explore(t, s.model, s.bounds+" BUG="+bug, limit)
			if found.counterexample == nil {
				t.Fatalf("none of %s states shows the bug; either the bounds are too small or the rule is needless", found.states)
			}
			t.Logf("caught after %s states:\n%s", found.states, strings.Join(found.counterexample, "\n"))
		})
	}
}

func mustBeSafe(t *testing.T, model, definitions string, limit memory) outcome {
	t.Helper()
	found := explore(t, model, definitions, limit)
	if found.counterexample != nil {
		t.Fatalf("a property of the model is broken:\n%s", strings.Join(found.counterexample, "\n"))
	}
	t.Logf("safe in all %s states of %s", found.states, definitions)
	return found
}
