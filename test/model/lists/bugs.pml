/* Planted bugs. Each removes one rule, or goes one step beyond a claim, and -DBUG=Name turns it on. */

mtype = {
	NoBug,

	/* The rules that need no census */
	ListLeavesPendingOut,     /* A unanimous quorum need not include a voter whose promotion is not known to be committed. */
	FewerStay,                /* A removal needs only a majority of the next list to hold the present one. */

	/* The census of nodes */
	NoCensus,                 /* A unanimous quorum needs none. */
	CensusSparesOne,          /* It may lack the answer of one node. */
	CensusSparesTwo,          /* It may lack the answers of two nodes. */
	CensusOutlivesVoters,     /* It still counts when a voter has a new process. */
	DrainsToOne,              /* It may lack one answer, and a group may shrink to one voter beside other nodes. */
	BirthSparesThree,         /* The founders' list needs only most of the other nodes, and here may lack three. */

	/* The census of the catalog */
	NoVeto,                   /* A census of nodes may lack one answer, and does not hear what a small catalog holds. */
	RemovalUnrecorded,        /* A removal does not wait for the catalog to record the present list. */
	MajorityRecords,          /* A majority of the catalog is enough, both to hold a record and to answer. */
	OwnVotersAnswer,          /* The voters of the asker's own list count among the catalog's answers. */
	UnbornCatalogAnswers,     /* A replica of the catalog counts though it is empty, or as init left it. */
	OneMoreCatalogDisk,       /* One more of the catalog's disks is rolled back than a group may lose. This is the limit. */
	CatalogGrowsUnrecorded    /* The catalog promotes a voter of its own before it has recorded its present list. */
}

/* A search prints each of these goals when it first meets it. */
mtype = {
	WriteAfterEveryChange,
	OnlyTheCensusStopsIt,     /* The voters of an old list would be unanimous without one. */
	OnlyTwoRemember,          /* And just two nodes know of a newer list. */
	EveryFounderRebuilt,      /* All the founders have been replaced, and have lost their disks. */
	CatalogAnswers,           /* Enough of the catalog can answer for a list that only the census stops. */
	SharedDiskRolledBack,     /* A voter of that list is one of the catalog's too, and is rolled back. */
	CatalogReplacedAVoter
}
