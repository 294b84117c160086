package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// With one group a node, half of all requests arrive at a node outside their group.
var (
	single       = layout{nodes: 10, groups: 2, relay: true}
	singleDirect = layout{nodes: 10, groups: 2}
	many         = layout{nodes: 5, groups: 12, relay: true}
	manyDirect   = layout{nodes: 5, groups: 12}
	spreadDirect = layout{nodes: 7, groups: 14}
	manyByQuorum = layout{nodes: 5, groups: 12, relay: true, flags: []string{"--quorum-reads"}}
	few          = layout{nodes: 5, groups: 3, relay: true}
	largeHashes  = layout{nodes: 5, groups: 3, relay: true, largeHashes: true}

	promise4 = []string{"stranded-serves-nothing", "stranded-refuses", "refused-never-applied"}
	promise5 = []string{"majority-commits", "leader-stays"}
	features = []string{"depots-linearizable", "message-at-most-once", "message-was-published", "message-order", "message-commit-order", "message-not-lost", "expiry-heard-once"}
)

// withLeases has leaders answer reads under their leases. Otherwise every read asks a majority.
func (l layout) withLeases() layout {
	l.flags = append(slices.Clone(l.flags), "--lease-reads")
	return l
}

var sample = []scenario{
	{"sample-majority", layout{nodes: 5, groups: 3}, sampleMajority, promise5},
	{"sample-failures", layout{nodes: 5, groups: 1, relay: true}, sampleFailures, promise4},
}

// The longest come first, so that the last few finish together.
var everything = []scenario{
	{"graphs-many-relay", many, fixedGraphs, promise5},
	{"graphs-many-direct", manyDirect, fixedGraphs, promise5},
	{"spans-backups", few.withSpans(), amidBackups(randomFaults), append([]string{"restored-bank-total"}, spanChecks...)},
	{"spans-outsiders", layout{nodes: 9, groups: 3, spans: true}, amidBackups(randomFaults), append([]string{"restored-bank-total"}, spanChecks...)},
	{"spans-moves", few.withSpans(), amidBackups(whileSlotsMove(randomFaults)), append([]string{"restored-bank-total"}, spanChecks...)},
	{"spans-upgrade", few.fromLastRelease().withSpans(), rollUpgrade, spanChecks},
	{"spans-outages", few.withSpans(), outages, spanChecks},
	{"spans-stranded", few.withLeases().withSpans(), strandLeaders, spanChecks},
	{"spans-late", layout{nodes: 9, groups: 3, spans: true}, latePackets, spanChecks},
	{"spans-regroup", layout{nodes: 5, groups: 3, relay: true, joins: true, spans: true}, regroup, spanChecks},
	{"spans-majority", few.withSpans(), fastMajority, spanChecks},
	{"majority-single-relay", single, steadyMajorities, promise5},
	{"majority-single-direct", singleDirect, steadyMajorities, promise5},
	{"majority-many-relay", many, steadyMajorities, promise5},
	{"majority-many-direct", manyDirect, steadyMajorities, promise5},
	{"majority-leases", manyDirect.withLeases(), steadyMajorities, promise5},
	{"random-leases", many.withLeases(), randomFaults, nil},
	{"random-single-relay", single, randomFaults, nil},
	{"random-single-direct", singleDirect, randomFaults, nil},
	{"random-many-relay", many, randomFaults, nil},
	{"random-spread-direct", spreadDirect, randomFaults, nil},
	{"random-large-hashes", largeHashes, randomFaults, nil},
	{"narrow-one-relay", layout{nodes: 5, groups: 1, relay: true}, narrowLines, promise5},
	{"narrow-many-direct", manyDirect, narrowLines, promise5},
	{"choked-many-relay", many, chokedLines, nil},
	{"upgrade-many-relay", many.fromLastRelease(), rollUpgrade, nil},
	{"frozen-few-relay", layout{nodes: 5, groups: 3, relay: true, ownClocks: true}, frozenMachines, nil},
	{"outages-many-relay", many, outages, slices.Concat(promise4, promise5)},
	{"disks-single-direct", singleDirect, forgetfulDisks, promise4},
	{"disks-many-relay", many, forgetfulDisks, promise4},
	{"disks-leases", singleDirect.withLeases(), forgetfulDisks, promise4},
	{"members-leases", manyDirect.withLeases(), changeMembers, nil},
	{"members-single-relay", single, changeMembers, nil},
	{"members-many-direct", manyDirect, changeMembers, nil},
	{"healing-many-relay", layout{nodes: 5, groups: 12, relay: true, heals: true}, machinesDie, nil},
	{"keys-few-relay", layout{nodes: 5, groups: 3, relay: true}, changeKeys, promise5},
	{"removed-few-relay", layout{nodes: 5, groups: 3, relay: true}, removedNodesReturn, promise4},
	{"damage-large-hashes", largeHashes, damageTables, nil},
	{"repeats-few-relay", layout{nodes: 5, groups: 3, relay: true}, repeatedIDs, []string{"one-write-an-id"}},
	{"repeats-spread-direct", layout{nodes: 7, groups: 2}, repeatedIDs, []string{"one-write-an-id"}},
	{"leases-single-relay", single.withLeases(), strandLeaders, promise4},
	{"leases-many-direct", manyDirect.withLeases(), strandLeaders, promise4},
	{"leases-quorum-reads", manyByQuorum, strandLeaders, promise4},
	{"stranded-single-direct", singleDirect, strandLeaders, promise4},
	{"failover-single-relay", single, slowFailovers, promise5},
	{"failover-many-direct", manyDirect, slowFailovers, promise5},
	{"failover-leases", manyDirect.withLeases(), slowFailovers, promise5},
	{"busy-one-relay", layout{nodes: 5, groups: 1, relay: true}, busyLinks, []string{"bulk-load-waits"}},
	{"busy-one-direct", layout{nodes: 5, groups: 1}, busyLinks, []string{"bulk-load-waits"}},
	{"jumps-many-relay", many, delayJumps, slices.Concat(promise5, []string{"ttl-is-left"})},
	{"jumps-leases", many.withLeases(), delayJumps, slices.Concat(promise5, []string{"ttl-is-left"})},
	{"late-single-direct", singleDirect, latePackets, []string{"unknown-is-not-late"}},
	{"sleepers-many-relay", many, sleepingLeaders, nil},
	{"sleepers-leases", many.withLeases(), sleepingLeaders, nil},
	{"moves-single-relay", single, whileSlotsMove(randomFaults), nil},
	{"moves-large-hashes", largeHashes, whileSlotsMove(randomFaults), nil},
	{"moves-stranded", few.withFeatures(), whileSlotsMove(strandLeaders), slices.Concat(features, promise4)},
	{"moves-majority", few.withFeatures(), whileSlotsMove(fastMajority), slices.Concat(features, promise5)},
	{"features-repeats", few.withFeatures(), whileSlotsMove(repeatedIDs), append([]string{"one-write-an-id"}, features...)},
	{"features-random", layout{nodes: 7, groups: 2, features: true}, whileSlotsMove(randomFaults), features},
	{"features-healing", layout{nodes: 5, groups: 3, relay: true, heals: true, features: true}, whileSlotsMove(machinesDie), features},
	{"features-outages", few.withFeatures(), outages, slices.Concat(features, promise4, promise5)},
	{"features-regroup", layout{nodes: 5, groups: 3, relay: true, joins: true, features: true}, regroup, append([]string{"backup-is-whole"}, features...)},
	{"features-followers", layout{nodes: 5, groups: 1, relay: true, features: true}, busyFollowers, slices.Concat(features, promise4, []string{"no-read-after-a-cut"})},
	{"clocks-few-relay", layout{nodes: 5, groups: 3, relay: true, ownClocks: true}, wrongClocks, []string{"expiry-on-time", "ttl-is-left"}},
	{"contract", many, contract, nil},
}

const millisecond = time.Millisecond

func hold(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func shuffled(random *rand.Rand, nodes []int) []int {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// anyLink draws from every way in which a link can be well or ill.
func anyLink(random *rand.Rand) link {
	return choose(random, link{}, link{}, cut, cut, cut, link{Loss: 0.3}, link{Loss: 0.8}, link{DropsLarge: true},
		link{Delay: 150 * millisecond}, link{Delay: 20 * millisecond, Jitter: 230 * millisecond, Duplicate: 0.2},
		link{Delay: 400 * millisecond, Jitter: 400 * millisecond})
}

// timelyLink draws a link that loses nothing and stays below the timeout.
func timelyLink(random *rand.Rand) link {
	return choose(random, link{}, link{Delay: 40 * millisecond, Duplicate: 0.3}, link{Delay: 120 * millisecond},
		link{Delay: 20 * millisecond, Jitter: 230 * millisecond}, link{Delay: 250 * millisecond})
}

// spare keeps the links inside a set of nodes, and draws all the others anew.
func spare(random *rand.Rand, set []int, inside links) links {
	return linksBy(func(from, to int) link {
		if slices.Contains(set, from) && slices.Contains(set, to) {
			return inside[from][to]
		}
		return anyLink(random)
	})
}

// harass spares a majority, and does everything else to the rest for some seconds.
func harass(c *cluster, random *rand.Rand, majority []int, inside links, seconds int) {
	others := slices.DeleteFunc(slices.Clone(c.world().Voters[0]), func(node int) bool { return slices.Contains(majority, node) })
	for range seconds / 2 {
		c.setLinks(fmt.Sprint("spare ", majority), spare(random, majority, inside))
		switch victim := choose(random, others...); random.IntN(4) {
		case 0:
			c.pause(victim)
			hold(1)
			c.resume(victim)
		case 1:
			c.kill(victim)
			hold(1)
			c.start(victim)
		default:
			hold(1)
		}
		hold(1)
	}
}

func sampleMajority(c *cluster, random *rand.Rand) { harass(c, random, c.members()[:3], links{}, 14) }

func sampleFailures(c *cluster, _ *rand.Rand) {
	c.setLinks("isolate the leader", around(c.members()[:1], cut, cut))
	hold(3)
	c.heal()
	leader := c.members()[0]
	c.pause(leader)
	hold(1.5)
	c.resume(leader)
	forgetOnce(c, (*cluster).rollBack)
}

// fastMajority spares a majority on links where a write has time to wait for a move as well as an election.
// They have some delay, so that requests meet the pause at the end of each move.
func fastMajority(c *cluster, random *rand.Rand) {
	harass(c, random, c.members()[:3], linksBy(func(int, int) link { return link{Delay: 20 * millisecond} }), 26)
}

// steadyMajorities first spares a majority around the leader, whose links turn slow once it has
// ruled for 10 s. Then it spares only a majority without that leader, on slow and uneven links.
func steadyMajorities(c *cluster, random *rand.Rand) {
	timely := func(int, int) link { return timelyLink(random) }
	members := c.members()
	harass(c, random, members[:3], links{}, 14)
	harass(c, random, members[:3], linksBy(timely), 6)
	harass(c, random, members[:3], linksBy(func(int, int) link { return link{Delay: 250 * millisecond} }), 6)
	harass(c, random, c.members()[2:], linksBy(timely), 18)
}

// fixedGraphs leaves each network alone for long enough that a stuck group shows. The groups have
// their leaders on different nodes, so each network is seen from inside and outside its majority.
func fixedGraphs(c *cluster, random *rand.Rand) {
	for range 4 {
		majority := shuffled(random, c.everyNode())[:3]
		c.setLinks(fmt.Sprint("spare ", majority), spare(random, majority, linksBy(func(int, int) link { return timelyLink(random) })))
		hold(13)
	}
}

// delayJumps never loses a packet or reaches the timeout, so nothing at all may fail.
func delayJumps(c *cluster, _ *rand.Rand) {
	slow := link{Delay: 250 * millisecond}
	hold(10)
	for _, all := range []links{around([]int{0}, link{}, slow), around([]int{1}, slow, link{}), around([]int{2, 3}, slow, slow),
		linksBy(func(int, int) link { return slow })} {
		c.setLinks("jump", all)
		hold(1.5)
		c.heal()
		hold(1.5)
	}
}

// latePackets holds up what three nodes send, for less and for more than a request may take. Two of them share a group.
func latePackets(c *cluster, _ *rand.Rand) {
	for _, delay := range []time.Duration{time.Second, 2700 * millisecond, 4 * time.Second} {
		members := c.members()
		outsider := slices.IndexFunc(c.everyNode(), func(node int) bool { return !slices.Contains(members, node) })
		c.setLinks("late packets", around([]int{members[1], members[2], outsider}, link{Delay: delay}, link{}))
		hold(3) // so that no resend on a healed link comes in time
		c.heal()
		hold(delay.Seconds() + 1)
	}
}

// slowFailovers loses a leader, and then its successor, while promise 5 already binds the other three.
// On such slow links the writes that are under way have little more time than an election takes.
func slowFailovers(c *cluster, _ *rand.Rand) {
	slow := link{Delay: *failoverDelay}
	c.setLinks("slow", linksBy(func(int, int) link { return slow }))
	hold(11)
	c.kill(c.members()[0])
	hold(4)
	successor := c.members()[0]
	c.setLinks(fmt.Sprint("isolate ", successor), linksBy(func(from, to int) link {
		if from == successor || to == successor {
			return cut
		}
		return slow
	}))
	hold(4)
}

// strandLeaders cuts the leader off in each way, from fast links and from slow and uneven ones,
// where leases are longest and a write is acknowledged at one node long before another hears of it.
func strandLeaders(c *cluster, random *rand.Rand) {
	for round := range 6 {
		var before links
		if round%2 == 1 {
			before = linksBy(func(int, int) link { return timelyLink(random) })
		}
		c.setLinks("before a cut", before)
		hold(2.5)
		members := c.members()
		if round == 5 {
			c.pause(members[0])
			hold(2)
			c.setLinks("isolate the sleeper", around(members[:1], cut, cut))
			c.resume(members[0])
		} else {
			cuts := []links{around(members[:1], cut, cut), around(members[:2], cut, cut),
				around(members[:1], link{}, cut), around(members[:1], cut, link{}), around(members[:2], link{}, cut)}[round]
			c.setLinks(fmt.Sprint("strand leader ", members[0]), linksBy(func(from, to int) link {
				if cuts[from][to] == cut {
					return cut
				}
				return before[from][to]
			}))
		}
		hold(3)
	}
}

// sleepingLeaders cuts a leader off as it is paused, so it wakes to waiting reads and to no word
// of its successor. Only the end of its lease keeps it from answering them.
func sleepingLeaders(c *cluster, _ *rand.Rand) {
	for _, seconds := range []float64{0.7, 1, 1.5, 2} {
		leader := c.members()[:1]
		c.setLinks("isolate the sleeper", around(leader, cut, cut))
		c.pause(leader...)
		hold(seconds)
		c.resume(leader...)
		hold(1)
		c.heal()
		hold(1)
	}
}

// forgetOnce has three nodes acknowledge writes that the other two never see. One of the three then
// forgets them, and is left alone with those two: a majority that knows nothing of the writes.
func forgetOnce(c *cluster, forget func(*cluster, int)) {
	c.awaitReady(c.everyNode()...)
	members := c.members()
	witnesses, forgetter := members[:2], members[2]
	c.kill(forgetter)
	c.copyDisk(forgetter)
	c.start(forgetter)
	c.awaitReady(forgetter)
	c.setLinks("leave two behind", around(members[3:], cut, cut))
	hold(2)
	c.kill(forgetter)
	forget(c, forgetter)
	c.setLinks("hide the witnesses", around(witnesses, cut, cut))
	c.start(forgetter)
	hold(4)
	c.heal()
}

func forgetfulDisks(c *cluster, _ *rand.Rand) {
	for _, forget := range []func(*cluster, int){(*cluster).rollBack, (*cluster).wipe} {
		forgetOnce(c, forget)
		forgetOnce(c, func(c *cluster, node int) {
			forget(c, node)
			c.loseSeal(node)
		})
	}
}

// outages follows the runbook's table for a group that has lost its majority.
func outages(c *cluster, _ *rand.Rand) {
	all := c.everyNode()
	c.kill(all...)
	c.start(all[:2]...)
	hold(3)
	c.start(all[2]) // after crashes, any three recover by themselves
	hold(13)
	c.start(all[3:]...)
	c.awaitReady(all...)

	reboot := func() {
		hold(1)
		c.kill(all...)
		for _, node := range all {
			c.loseSeal(node)
		}
	}
	reboot()
	c.start(all...) // after reboots, all five do
	c.awaitReady(all...)

	reboot()
	for _, node := range all[2:] { // or three that the operator vouches for
		c.must(c.run(append([]string{"vouch"}, c.identity(node)...)...))
	}
	c.start(all[2:]...)
	c.awaitReady(all[2:]...)
	c.start(all[:2]...)

	for _, node := range all { // a rolling restart
		c.awaitReady(all...)
		c.terminate(node)
		c.start(node)
	}
}

// randomFaults fails links and nodes together. At most two nodes at a time lack a true disk.
func randomFaults(c *cluster, random *rand.Rand) {
	var forgetful []int
	copied := map[int]bool{}
	for range 11 {
		members := c.members()
		order := shuffled(random, members[1:])
		order = slices.Insert(order, choose(random, 0, 0, 1, 4), members[0])
		c.setLinks("random links", choose(random, links{}, spare(random, nil, links{}), spare(random, order[2:], links{}),
			around(order[:1], anyLink(random), anyLink(random)), around(order[:2], cut, anyLink(random)),
			linksBy(func(int, int) link { return timelyLink(random) })))
		hold(random.Float64() * 1.5)
		victims, fault, seconds := order[:choose(random, 1, 1, 2, 2, 3)], random.IntN(7), random.Float64()*2
		if fault < 2 {
			c.pause(victims...)
			hold(seconds)
			c.resume(victims...)
			hold(1)
			continue
		}
		forgetful = slices.DeleteFunc(forgetful, c.ready)
		if fault == 2 {
			c.terminate(victims[0])
		}
		c.kill(victims...)
		for _, node := range victims {
			switch mayForget := len(forgetful) < 2; {
			case fault == 3:
				c.loseSeal(node)
			case fault == 4 && mayForget:
				c.wipe(node)
				forgetful = append(forgetful, node)
			case fault >= 5 && mayForget && copied[node]:
				c.rollBack(node)
				forgetful = append(forgetful, node)
			case !copied[node]:
				c.copyDisk(node)
				copied[node] = true
			}
		}
		hold(seconds)
		c.start(victims...)
		hold(1)
	}
}

// operate changes members during a fault, and heals the links.
func operate(c *cluster, fault func(), arguments ...string) {
	c.change(fmt.Sprint(arguments), func(w *world) { w.Voters = nil })
	c.runThrough(func() {
		fault()
		c.heal()
	}, arguments...)
	c.learnVoters()
}

// runThrough runs an operator's command during a fault. The runbook says to run an interrupted command
// again, so it may fail once, but not after the fault is over.
func (c *cluster) runThrough(fault func(), arguments ...string) {
	first := make(chan error, 1)
	go func() { first <- c.run(arguments...) }()
	fault()
	if err := <-first; err != nil {
		c.t.Logf("running again after: %v", err)
		c.must(c.run(arguments...))
	}
}

// prepareSuccessors adds a node in the zone of node 0 and one in that of node 1, and copies the disk of node 0.
func prepareSuccessors(c *cluster) (first, second int) {
	first, second = c.nodes, c.nodes+1
	c.size.Add(2)
	c.writeFile()
	c.start(first, second)
	c.kill(0)
	c.copyDisk(0)
	c.start(0)
	c.awaitReady(0)
	return first, second
}

// changeMembers replaces a live node while leaders crash, and a dead one on bad links. The first
// then returns with a disk from before it was removed.
func changeMembers(c *cluster, random *rand.Rand) {
	first, second := prepareSuccessors(c)
	slow := linksBy(func(int, int) link { return link{Delay: 30 * millisecond, Jitter: 60 * millisecond, Loss: 0.05} })
	c.setLinks("slow, so that the steps meet the faults", slow)
	operate(c, func() {
		for range 3 {
			hold(0.5 + random.Float64())
			if members := c.claims()[random.IntN(c.groups)]; members != nil {
				c.kill(members[0])
				hold(0.5)
				c.start(members[0])
			}
		}
	}, "replace", name(0), name(first))

	c.kill(0, 1)
	c.rollBack(0)
	c.start(0)
	operate(c, func() {
		for range 4 {
			c.setLinks("random links", spare(random, shuffled(random, []int{2, 3, 4, first, second})[:3], slow))
			hold(1.5)
		}
	}, "replace", name(1), name(second))
	for group, voters := range c.world().Voters {
		if len(voters) != 5 || voters[0] <= 1 {
			c.t.Errorf("after nodes 0 and 1 were replaced, group %d has the voters %v", group, voters)
		}
	}

	c.start(1)
	operate(c, func() {}, "balance")
	c.kill(first)
	c.wipe(first)
	c.start(first)
	c.setLinks("the old members with one present one", around([]int{0, 1, 2}, cut, cut))
	hold(4)
}
