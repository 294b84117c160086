package heal

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// View is what a leader knows of its group.
type View struct {
	Self         cluster.NodeID
	Members      cluster.Members
	FullSize     int
	Now          time.Duration
	ReplaceAfter time.Duration
	Disputed     bool
	// Finalized says that the group's level lets its members name a stand-in.
	Finalized bool
	// Witnesses are the other voters that the leader talks with.
	Witnesses []cluster.NodeID
	// Silence is how long ago a member was last heard, and for ever if this process has never heard it.
	Silence func(cluster.NodeID) time.Duration
	// Troubled has the learners that last said that their disks are full or late.
	Troubled map[cluster.NodeID]Disk
	// Unfillable are the learners whose snapshots keep failing, as they do if a disk is too small.
	Unfillable []cluster.NodeID
}

// Disk is what a member says of a disk in trouble.
type Disk struct {
	IsFull bool
	Syncs  uint64
}

// Case is a leader's inquiry into one silent voter.
type Case struct {
	Dead    cluster.NodeID
	opened  time.Duration
	answers map[cluster.NodeID]answer
	// fillingSince is when this leader first saw a spare as a learner in the voter's place, or zero.
	fillingSince time.Duration
	// workedAt is when that learner's disk was last seen to take data, however slowly, and syncs is its latest count.
	workedAt time.Duration
	syncs    uint64
	// unfilled are the spares that were given up as Unfillable, the latest last. They cannot tell that themselves.
	unfilled []cluster.NodeID
}

type answer struct {
	verdict Verdict
	// since is when it began to give this verdict, and at is when it last did.
	since, at time.Duration
}

// Open begins a case.
func Open(dead cluster.NodeID, now time.Duration) *Case {
	return &Case{Dead: dead, opened: now, answers: map[cluster.NodeID]answer{}}
}

// Hear takes the verdict of a voter, the leader included, or of a spare.
func (c *Case) Hear(from cluster.NodeID, verdict Verdict, now time.Duration) {
	next := answer{verdict: verdict, since: now, at: now}
	if last := c.answers[from]; last.verdict == verdict {
		next.since = last.since
	}
	c.answers[from] = next
}

func (c *Case) verdictOf(id cluster.NodeID, v View) Verdict {
	if a := c.answers[id]; v.Now-a.at <= freshFor {
		return a.verdict
	}
	return noAnswer
}

// Next says what to do about the voter. The spares are those of its zone, best first, and
// begun are those that hold its place in some other group.
func (c *Case) Next(v View, spares, begun []cluster.NodeID) Step {
	if Unfinished(v.Members, c.Dead, v.FullSize) {
		return c.finish(v, v.Members.StandInFor(c.Dead), len(spares) > 0)
	}
	c.fillingSince = 0
	if wait, must := c.obstacle(v, spares); must {
		return wait
	}
	return c.chooseSpare(v, spares, begun)
}

// obstacle says why no spare may be claimed, if none may.
func (c *Case) obstacle(v View, spares []cluster.NodeID) (wait Step, found bool) {
	alive := func(id cluster.NodeID) bool { return v.Silence(id) < v.ReplaceAfter }
	switch {
	case c.verdictOf(v.Self, v) == Held:
		return Step{OnHold, v.Self}, true
	case len(v.Members.Voters) > v.FullSize || slices.ContainsFunc(v.Members.Learners, alive):
		return Step{State: OtherChange}, true
	case len(spares) == 0:
		return Step{State: NoSpare}, true
	case !v.Finalized:
		return Step{State: NotFinalized}, true
	case v.Disputed:
		return Step{State: InDispute}, true
	case c.verdictOf(v.Self, v) != Silent:
		return Step{State: TooSoon}, true
	}
	for _, id := range v.Witnesses {
		if verdict := c.verdictOf(id, v); verdict != Silent {
			return Step{waitsFor[verdict], id}, true
		}
	}
	return Step{}, false
}

// waitsFor is the state in which each verdict leaves a case.
var waitsFor = [Granted + 1]State{
	noAnswer: Unanswered, Silent: Unanswered, Heard: StillHeard, Held: OnHold, Taken: NoSpare, Unfit: SpareUnfit,
	Outage: InOutage, Watching: TooSoon, Ready: Claiming, Granted: Adding,
}

// chooseSpare makes the same choice at every leader, so that one spare takes all of a dead node's groups.
func (c *Case) chooseSpare(v View, spares, begun []cluster.NodeID) Step {
	begun = slices.DeleteFunc(slices.Clone(begun), func(id cluster.NodeID) bool {
		last := c.answers[id]
		staysUnfit := last.verdict == Unfit && last.at-last.since >= v.ReplaceAfter
		return !slices.Contains(spares, id) || last.verdict == Taken || staysUnfit || v.Now-max(last.at, c.opened) >= v.ReplaceAfter ||
			slices.Contains(c.unfilled, id)
	})
	if len(begun) > 0 {
		spares = begun
	}
	spares = slices.SortedStableFunc(slices.Values(spares), func(a, b cluster.NodeID) int { return slices.Index(c.unfilled, a) - slices.Index(c.unfilled, b) })
	wait := Step{State: NoSpare}
	for _, id := range spares {
		switch verdict := c.verdictOf(id, v); {
		case verdict == Taken:
		case verdict == Held, verdict == Unfit, verdict == noAnswer && v.Now-c.opened > freshFor:
			wait = Step{waitsFor[verdict], id}
		default:
			return Step{waitsFor[verdict], id}
		}
	}
	return wait
}

// Unfinished reports whether a group is part of the way through replacing one of its voters.
//
// Voters are listed in the order of their promotion. A spare within the full size has only filled a group that
// was short, and a voter too many is then the work of some later change, which has its own to remove.
func Unfinished(members cluster.Members, voter cluster.NodeID, fullSize int) bool {
	spare := members.StandInFor(voter)
	return spare != 0 && (!members.IsVoter(spare) || slices.Index(members.Voters, spare) >= fullSize)
}

// finish goes on from what the members say, whichever leader began it. HasOthers says that the zone has another spare.
func (c *Case) finish(v View, spare cluster.NodeID, hasOthers bool) Step {
	if c.fillingSince == 0 {
		c.fillingSince, c.workedAt = v.Now, v.Now
	}
	if disk, troubled := v.Troubled[spare]; !troubled || !disk.IsFull && disk.Syncs != c.syncs {
		c.workedAt, c.syncs = v.Now, disk.Syncs
	}
	c.answers[spare] = answer{at: v.Now - min(v.Now, v.Silence(spare))} // a grant is good once
	returned := v.Silence(c.Dead) < SuspectAfter
	learning := !v.Members.IsVoter(spare)
	switch {
	case learning && returned:
		return Step{Returned, spare}
	case learning && min(v.Silence(spare), v.Now-c.fillingSince) >= v.ReplaceAfter:
		return Step{SpareDied, spare}
	case learning && hasOthers && v.Now-c.workedAt >= v.ReplaceAfter:
		return Step{SpareStuck, spare}
	case v.Disputed:
		return Step{State: InDispute}
	case learning && hasOthers && v.Now-c.fillingSince >= v.ReplaceAfter && slices.Contains(v.Unfillable, spare):
		c.unfilled = append(slices.DeleteFunc(c.unfilled, func(id cluster.NodeID) bool { return id == spare }), spare)
		return Step{SpareStuck, spare}
	case learning:
		return Step{Filling, spare}
	case returned && (c.Dead == v.Self || v.Silence(spare) >= SuspectAfter):
		return Step{Returned, spare} // no leader is moved, and no live voter gives way to a silent one
	}
	return Step{Removing, spare}
}
