package model

// The searches of lists/, which follows a group through several replacements.

var smallestOfLists = search{
	model:   "lists",
	name:    "three_replaced_twice",
	bounds:  "FULL=3 NODES=5 CHANGES=4",
	reaches: "WriteAfterEveryChange OnlyTheCensusStopsIt OnlyTwoRemember",
	catches: "CensusSparesTwo",
}

var searchesOfLists = []search{{
	name:    "five_replaced_once_without_census",
	bounds:  "FULL=5 NODES=6 CHANGES=2 WITHOUT_CENSUS",
	reaches: "WriteAfterEveryChange",
	catches: "ListLeavesPendingOut FewerStay",
}, {
	name:    "five_replaced_twice",
	bounds:  "FULL=5 NODES=7 CHANGES=4",
	reaches: "WriteAfterEveryChange OnlyTheCensusStopsIt OnlyTwoRemember",
	catches: "NoCensus CensusOutlivesVoters",
}, {
	name:    "three_changed_in_any_way",
	bounds:  "FULL=3 NODES=5 CHANGES=4 MIN_VOTERS=1 MAX_VOTERS=5",
	reaches: "WriteAfterEveryChange OnlyTwoRemember",
	catches: "DrainsToOne",
}, {
	name:    "three_with_no_other_node",
	bounds:  "FULL=3 NODES=3 CHANGES=5 MIN_VOTERS=1 MAX_VOTERS=3",
	reaches: "WriteAfterEveryChange OnlyTheCensusStopsIt",
	catches: "CensusSparesOne",
}, {
	name:    "two_changed_in_any_way",
	bounds:  "FULL=2 NODES=4 CHANGES=5 MIN_VOTERS=1 MAX_VOTERS=4",
	reaches: "WriteAfterEveryChange OnlyTwoRemember",
}, {
	name:    "birth_after_all_were_replaced",
	bounds:  "FULL=3 NODES=6 CHANGES=6",
	reaches: "EveryFounderRebuilt OnlyTheCensusStopsIt",
	catches: "BirthSparesThree",
}, {
	// The catalog is on C, D, E, F and G. The founders are A, B and C, and D and E take the places of two of them.
	name:    "catalog_shares_one_machine",
	bounds:  "FULL=3 NODES=7 CHANGES=4 CATALOG=124",
	reaches: "WriteAfterEveryChange CatalogAnswers SharedDiskRolledBack",
	catches: "RemovalUnrecorded MajorityRecords UnbornCatalogAnswers",
}, {
	name:    "catalog_shares_no_founder",
	bounds:  "FULL=3 NODES=7 CHANGES=4 CATALOG=120",
	reaches: "WriteAfterEveryChange CatalogAnswers",
	catches: "OneMoreCatalogDisk",
}, {
	name:    "catalog_shares_every_machine",
	bounds:  "FULL=3 NODES=5 CHANGES=4 CATALOG=31",
	reaches: "WriteAfterEveryChange SharedDiskRolledBack",
	catches: "OwnVotersAnswer",
}, {
	name:    "catalog_answers_for_short_lists",
	bounds:  "FULL=3 NODES=7 CHANGES=4 MIN_VOTERS=1 MAX_VOTERS=5 CATALOG=124",
	reaches: "WriteAfterEveryChange CatalogAnswers",
}, {
	// The cluster files lack E, the second to join. The catalog is on A, D and F, and is too small to answer.
	name:    "small_catalog_and_old_files",
	bounds:  "FULL=3 NODES=6 CHANGES=4 LISTED=47 VETO=41",
	reaches: "WriteAfterEveryChange OnlyTheCensusStopsIt",
	catches: "NoVeto",
}, {
	// The files list the founders and the first spare, and lack the second. These two searches find bug K9b.
	name:    "five_and_one_listed_spare",
	bounds:  "FULL=5 NODES=7 CHANGES=4 LISTED=63 OLD_DISKS=4",
	reaches: "WriteAfterEveryChange",
	catches: "CensusSparesOne",
}, {
	name:    "three_and_one_listed_spare_that_all_record",
	bounds:  "FULL=3 NODES=5 CHANGES=4 LISTED=15 OLD_DISKS=3 MUST_HOLD=ALL_EVER",
	reaches: "WriteAfterEveryChange",
	catches: "CensusSparesOne",
}, {
	name:    "catalog_changes",
	bounds:  "FULL=3 VOTERS=5 NODES=6 CHANGES=3 IS_CATALOG",
	reaches: "CatalogReplacedAVoter",
}, {
	name:    "catalog_grows",
	bounds:  "FULL=3 VOTERS=4 NODES=6 CHANGES=3 MAX_VOTERS=6 IS_CATALOG",
	reaches: "CatalogReplacedAVoter",
	catches: "CatalogGrowsUnrecorded",
}}

func init() {
	for _, s := range searchesOfLists {
		s.model = "lists"
		searches = append(searches, s)
	}
}
