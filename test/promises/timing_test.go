package promises

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"time"
)

// The promises' own limits.
const (
	answerLimit     = 3 * time.Second
	longestLease    = time.Second
	shortestLease   = 400 * time.Millisecond // on fast links
	bulkPatience    = 2 * time.Second
	electionTimeout = 300 * time.Millisecond
	settlingTime    = 10 * time.Second
)

// worldAt returns the index of the world in force at a moment.
func (r *record) worldAt(moment time.Duration) int {
	return sort.Search(len(r.Worlds), func(i int) bool { return r.Worlds[i].At > moment }) - 1
}

func (r *record) endOf(world int) time.Duration {
	if world+1 == len(r.Worlds) {
		return forever
	}
	return r.Worlds[world+1].At
}

// stallBetween finds a stall of the machine, between two moments, that lasted long enough. A slow disk
// adds to no link's delay, so it has to last a whole election timeout.
func (r *record) stallBetween(from, to, enough time.Duration) (_ stall, found bool) {
	for _, s := range r.Stalls {
		if s.At >= from && s.At-s.Length <= to+pollEvery && s.Length >= enough && (s.What != diskStall || s.Length >= electionTimeout) {
			return s, true
		}
	}
	return stall{}, false
}

// requireUnlessStarved files a missed limit apart if the machine was measured to stall, between the
// two moments, for long enough to cause it.
func (v *verdict) requireUnlessStarved(r *record, check string, holds bool, from, to, enough time.Duration, what fmt.Stringer) {
	if !holds {
		if s, found := r.stallBetween(from, to, enough); found {
			v.starved[check] = append(v.starved[check], fmt.Sprintf("%v; but %s stalled for %v at %v", what, s.What, s.Length, s.At))
			return
		}
	}
	v.require(check, holds, "%v", what)
}

// checkAnswerTime wants a reply within 3 s from every node that was running for those 3 s.
func checkAnswerTime(r *record, v *verdict) {
	for _, o := range r.Operations {
		for _, a := range o.Attempts {
			due := a.Start + answerLimit + o.Blocks
			worlds := r.Worlds[r.worldAt(a.Start) : r.worldAt(min(a.End, due))+1]
			// The attempt may be on a connection to a process that died just before it.
			worlds = slices.Concat(worlds, r.Worlds[max(0, r.worldAt(a.Start-time.Second)):r.worldAt(a.Start)])
			if slices.ContainsFunc(worlds, func(w world) bool { return w.States[a.Node] != up }) {
				continue
			}
			replied := a.word() != "LOST" && a.word() != "UNSENT"
			v.measure("answer", a.End-a.Start-o.Blocks)
			if o.spans() {
				v.measure("answer across slots", a.End-a.Start)
			}
			v.requireUnlessStarved(r, "answer-in-3s", replied && a.End <= due, a.Start, a.End, max(a.End-due, 50*time.Millisecond), o)
		}
	}
}

// checkBulkLoads wants a node to keep trying a bulk load for 2 s before it passes on a refusal.
func checkBulkLoads(r *record, v *verdict) {
	for _, o := range r.Operations {
		if o.Bulk {
			a := o.Attempts[0]
			v.require("bulk-load-waits", a.word() != "TRYAGAIN" || a.End-a.Start >= bulkPatience, "%v", o)
		}
	}
}

// reach returns the nodes that a node can send to, or hear from, through any chain of other nodes.
func (w *world) reach(node int, sending bool) []int {
	reached := []int{node}
	for i := 0; i < len(reached); i++ {
		for other := range maxNodes {
			l := w.Links[other][reached[i]]
			if sending {
				l = w.Links[reached[i]][other]
			}
			if l.Loss < 1 && w.States[other] != down && !slices.Contains(reached, other) {
				reached = append(reached, other)
			}
		}
	}
	return reached
}

// forGroupOf is true if something holds for every group that may have an operation's slot, and the voters are known.
func (w *world) forGroupOf(o *operation, holds func(group int) bool) bool {
	for group := range w.Voters {
		if (w.SlotsMove || group == o.Group) && !holds(group) {
			return false
		}
	}
	return w.Voters != nil
}

// stranded is true if no majority of the group can hear the node, or none can be heard by it.
func (w *world) stranded(node, group int) bool {
	return slices.ContainsFunc([]bool{true, false}, func(sending bool) bool {
		voters := w.Voters[group]
		reached := slices.DeleteFunc(w.reach(node, sending), func(other int) bool { return !slices.Contains(voters, other) })
		return len(reached) <= len(voters)/2
	})
}

// firstSlowed returns the time until which every link was either perfect or cut, so that no node had
// reason to ask for a longer lease.
func (r *record) firstSlowed() time.Duration {
	for _, w := range r.Worlds {
		for _, from := range w.Links {
			if slices.ContainsFunc(from[:], func(l link) bool { return l != link{} && l != cut }) {
				return w.At
			}
		}
	}
	return forever
}

// checkStranded looks at the first attempts that began and ended while their node was stranded.
// None may be served once a lease has passed, and no read at all if leases are off. After another
// lease, a voter has had time to notice, and must refuse outright where before it might have
// forwarded a write and answered UNKNOWN.
func checkStranded(r *record, v *verdict) {
	slowed := r.firstSlowed()
	for _, o := range r.Operations {
		if len(o.Attempts) == 0 {
			continue
		}
		a := o.Attempts[0]
		index := r.worldAt(a.Start)
		w := &r.Worlds[index]
		stranded := func(group int) bool { return w.stranded(a.Node, group) }
		votes := func(group int) bool { return slices.Contains(w.Voters[group], a.Node) }
		if a.End > r.endOf(index) || w.States[a.Node] != up || !w.forGroupOf(o, stranded) || o.Watched != "" && a.Reply == null {
			continue
		}
		since := a.Start - w.At
		if a.answered() {
			v.measure("service after a cut", since)
		}
		if since > longestLease || since > shortestLease && w.At < slowed {
			v.require("stranded-serves-nothing", !a.answered() && !o.lostToRival(a), "%v after %q: %v", since, w.Why, o)
		}
		// A signal takes a while to stop a process, so this is judged only after a change of links.
		if a.Start > w.InForce && !o.Write && !r.LeaseReads && w.States == r.Worlds[index-1].States {
			v.require("no-read-after-a-cut", !a.answered(), "%v after %q: %v", since, w.Why, o)
		}
		if since > 2*longestLease && o.Write && w.forGroupOf(o, votes) {
			v.require("stranded-refuses", a.word() != "UNKNOWN", "%v after %q: %v", since, w.Why, o)
		}
	}
}

// A reign is a stretch of time in which promise 5 binds: the same majority of a group has been
// running, recovered and mutually connected below the timeout for the 10 s before it.
type reign struct {
	members  []int
	from, to time.Duration
}

// slowest returns the longest delay between the members, or forever if they are not all connected.
// A line that has ample room counts, even if it loses packets: only the nodes' own excess could
// fill it, and trouble that they cause is no excuse.
func (w *world) slowest(members []int) (delay time.Duration) {
	for _, from := range members {
		for _, to := range members {
			l := w.Links[from][to]
			if w.States[from] != up || (l.Loss > 0 || l.Mbits > 0) && !l.Ample || l.DropsLarge {
				return forever
			}
			delay = max(delay, l.Delay+l.Jitter)
		}
	}
	return delay
}

func majoritiesOf(voters []int) (majorities [][]int) {
	for chosen := range uint(1) << len(voters) {
		if bits.OnesCount(chosen) == len(voters)/2+1 {
			var members []int
			for i, voter := range voters {
				if chosen>>i&1 == 1 {
					members = append(members, voter)
				}
			}
			majorities = append(majorities, members)
		}
	}
	return majorities
}

func (r *record) reigns(group int) (reigns []reign) {
	holds := func(index int, members []int) bool {
		return index < len(r.Worlds) && r.Worlds[index].Voters != nil && r.Worlds[index].slowest(members) < electionTimeout
	}
	for first, w := range r.Worlds {
		if w.Voters == nil {
			continue
		}
		for _, members := range majoritiesOf(w.Voters[group]) {
			if !holds(first, members) || first > 0 && holds(first-1, members) {
				continue
			}
			last := first
			for holds(last+1, members) {
				last++
			}
			// Only a replica that came back recovering is excused. One that has served for 10 s and
			// then calls itself recovering does not get its majority off the promise.
			from, to := w.At, r.endOf(last)
			for _, s := range r.Sightings {
				if s.Group == group && s.Role == "recovering" && slices.Contains(members, s.Node) && s.At > from && s.At < from+settlingTime {
					from = s.At
				}
			}
			if from+settlingTime < to {
				reigns = append(reigns, reign{members, from + settlingTime, to})
			}
		}
	}
	return reigns
}

// margin is how long a stall must be, near a moment, to push a reign's links over the timeout.
func (r *record) margin(members []int, moment time.Duration) time.Duration {
	margin := electionTimeout
	for _, w := range r.Worlds[max(0, r.worldAt(moment-answerLimit)) : r.worldAt(moment)+1] {
		margin = min(margin, electionTimeout-w.slowest(members))
	}
	return margin
}

// checkMajorities checks promise 5, for every majority of every group.
func checkMajorities(r *record, v *verdict) {
	groups := 0
	for _, w := range r.Worlds {
		groups = max(groups, len(w.Voters))
	}
	reigns := make([][]reign, groups)
	for group := range groups {
		reigns[group] = r.reigns(group)
		checkLeaders(r, v, group, reigns[group])
	}
	checkCommits(r, v, reigns)
}

// checkCommits is given the reigns of each group.
func checkCommits(r *record, v *verdict, reigns [][]reign) {
	for _, o := range r.Operations {
		if !o.Write || o.spans() { // promise 5 excepts keys that are lent
			continue
		}
		for _, a := range o.Attempts {
			due := a.Start + answerLimit + o.Blocks
			covers := func(g reign) bool {
				return slices.Contains(g.members, a.Node) && g.from <= a.Start && min(a.End, due) <= g.to
			}
			if r.Worlds[r.worldAt(a.Start)].forGroupOf(o, func(group int) bool { return slices.ContainsFunc(reigns[group], covers) }) {
				g := reigns[o.Group][slices.IndexFunc(reigns[o.Group], covers)]
				v.measure("write in a majority", a.End-a.Start-o.Blocks)
				check := "majority-commits"
				if o.After != "" {
					check = "majority-commits-pipelined"
				}
				v.requireUnlessStarved(r, check, (a.answered() || o.lostToRival(a)) && a.End <= due,
					a.Start-answerLimit, a.End, r.margin(g.members, min(a.End, g.to-1)), o)
			}
		}
	}
}

type succession struct{ before, after sighting }

func (s succession) String() string {
	return fmt.Sprintf("group %d went from %s in term %d to %s in term %d at %v",
		s.after.Group, name(s.before.Node), s.before.Term, name(s.after.Node), s.after.Term, s.after.At)
}

// checkLeaders follows the leader with the highest term. A new term under the same leader is no change.
func checkLeaders(r *record, v *verdict, group int, reigns []reign) {
	var leader sighting
	for _, s := range r.Sightings {
		if s.Group != group || s.Role != "leader" || s.Term < leader.Term {
			continue
		}
		if s.Term == leader.Term {
			v.require("one-leader-a-term", s.Node == leader.Node, "%v", succession{leader, s})
		}
		if i := slices.IndexFunc(reigns, func(g reign) bool {
			return leader.Term > 0 && slices.Contains(g.members, leader.Node) && g.from <= leader.At && s.At <= g.to
		}); i >= 0 {
			v.requireUnlessStarved(r, "leader-stays", s.Node == leader.Node, leader.At-answerLimit, s.At,
				r.margin(reigns[i].members, s.At), succession{leader, s})
		}
		leader = s
	}
}
