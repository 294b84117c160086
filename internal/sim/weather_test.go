package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// A weather gives the link between zones at each step of a tenth of a second. Its delay is at most the ceiling.
type weather struct {
	name string
	link func(c *Cluster, step int, ceiling time.Duration, before Link) Link
}

var randomWalk = weather{"a random walk", func(c *Cluster, _ int, ceiling time.Duration, before Link) Link {
	return Link{Delay: min(ceiling, (before.Delay + c.upTo(ceiling/2) - ceiling/4).Abs()), InOrder: true}
}}

var weathers = []weather{
	{"a jump", func(_ *Cluster, _ int, ceiling time.Duration, _ Link) Link { return Link{Delay: ceiling} }},
	{"jumps", func(c *Cluster, _ int, ceiling time.Duration, before Link) Link {
		if c.chance(0.15) {
			return Link{Delay: c.upTo(ceiling)}
		}
		return before
	}},
	{"ramps", func(_ *Cluster, step int, ceiling time.Duration, _ Link) Link {
		return Link{Delay: ceiling * time.Duration(step%20+1) / 20}
	}},
	randomWalk,
	{"jitter", func(_ *Cluster, _ int, ceiling time.Duration, _ Link) Link { return Link{Jitter: ceiling} }},
	{"jitter in order", func(_ *Cluster, _ int, ceiling time.Duration, _ Link) Link {
		return Link{Jitter: ceiling, InOrder: true}
	}},
}

// endure runs the cluster for six seconds of the weather, on lines that carry any load.
func (w weather) endure(c *Cluster, ceiling time.Duration, loss float64) {
	var link Link
	for step := range 60 {
		link = w.link(c, step, ceiling, link)
		link.Loss = loss
		c.setLinksBetweenZones(link)
		c.Run(100 * time.Millisecond)
	}
}

func (c *Cluster) setLinksBetweenZones(link Link) {
	c.SetLinks(func(from, to cluster.NodeID) Link {
		if c.sameZone(from, to) {
			return c.Link(from, to)
		}
		return link
	})
}

// newInZones returns a cluster in three zones, a millisecond apart, that has elected its leaders.
func newInZones(o Options) *Cluster {
	o.Zones = 3
	c := New(o)
	c.setZoneLinks(0, 0)
	c.Run(1500 * time.Millisecond)
	c.ExpectRecovery(SettleWithin)
	return c
}

// linesThatOnlyLookFull puts a heavy load on lines whose delay moves about below the timeout. Some
// also lose packets, if they are quick enough for resends.
func linesThatOnlyLookFull(number int, trace io.Writer) (symptom, err error) {
	const ms = time.Millisecond
	random, w := rand.New(rand.NewPCG(uint64(number), 2)), weathers[number%len(weathers)]
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: pick(random, 1, 1, 5), Grain: 500 * time.Microsecond, Trace: trace})
	if c.Err() != nil {
		return nil, c.Err()
	}
	ceiling, loss := pick(random, 50*ms, 120*ms, maxGoodDelay), 0.0
	if ceiling < maxGoodDelay {
		loss = pick(random, 0, 0.05, 0.15, 0.3)
	}
	load, events := c.StartLoad(2000), len(c.Events)
	c.Run(500 * ms)
	began := c.Now()
	w.endure(c, ceiling, loss)
	load.Stop()
	if felt, changes := load.Between(began, c.Now()), electionsSince(c, events); felt.Served < felt.Requests || changes > 0 {
		symptom = fmt.Errorf("with %s of up to %v and loss %g, %d of %d requests failed and %d leaders changed",
			w.name, ceiling, loss, felt.Requests-felt.Served, felt.Requests, changes)
	}
	return symptom, c.Err()
}

// Each of these cases got requests refused when the pacer cut its rate on the shape of the delay alone.
func TestLinesThatOnlyLookFullCostNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, linesThatOnlyLookFull, 27, 15, 17, 8, 19))
}

func expectNoSymptom(t *testing.T, symptom error) {
	t.Helper()
	if symptom != nil {
		t.Error(symptom)
	}
}

func TestADelayThatClimbsSteeplyCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbingDelay(500, 0), 0, 1, 2))
}

func TestADelayThatClimbsOnALossyLineCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbingDelay(100, 0.05), 0))
}

func TestADelayThatClimbsForLongCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbingDelay(1000, 0), 0, 1))
	expectNoSymptom(t, firstSymptom(t, climbingDelay(1700, 0), 0, 1))
}

// Two cases in five show it. The mean is 13 refusals in 6,000 requests, one case in forty has over 120, and the worst of 300 had 359.
func TestADelayThatClimbsForLongOnAVeryLossyLineCostsNoRequest(t *testing.T) {
	refused := measureCases(t, 96, func(number int, trace io.Writer) (float64, error) {
		felt, err := feltInAClimb(1000, 0.2, number, trace)
		return float64(felt.Refused), err
	})
	mean, worst := meanOf(refused), slices.Max(refused)
	heavy := len(slices.DeleteFunc(refused, func(count float64) bool { return count <= 120 }))
	var symptom error
	if worst > 0 {
		symptom = fmt.Errorf("on lines that carry any load, a case refused %.1f requests on average, %d refused over 120, and the worst %.0f", mean, heavy, worst)
		symptom = knownbug.UpTo(26, mean, knownbug.UpTo(8, heavy, knownbug.UpTo(864, worst, symptom)))
	}
	knownbug.Expect(t, "L1", symptom)
}

func climbingDelay(steps int, loss float64) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
		felt, err := feltInAClimb(steps, loss, number, trace)
		if felt.Refused > 0 {
			symptom = needlessRefusals(felt)
		}
		return symptom, err
	}
}

// feltInAClimb raises the delay smoothly to the longest that counts as connected, as a queue would, in steps of a millisecond.
func feltInAClimb(steps int, loss float64, number int, trace io.Writer) (Felt, error) {
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Grain: 500 * time.Microsecond, Trace: trace})
	if c.Err() != nil {
		return Felt{}, c.Err()
	}
	load, clients := c.StartLoad(2000), c.StartClients(200*time.Millisecond)
	c.Run(500 * time.Millisecond)
	began := c.Now()
	for step := range time.Duration(steps) {
		c.setLinksBetweenZones(Link{Delay: maxGoodDelay * (step + 1) / time.Duration(steps), Loss: loss})
		c.Run(time.Millisecond)
	}
	c.Run(2 * time.Second)
	load.Stop()
	felt := load.Between(began, c.Now())
	return felt, healAndAudit(c, clients)
}

func needlessRefusals(felt Felt) error {
	return knownbug.UpTo(felt.Requests/50, felt.Refused, fmt.Errorf("%d of %d requests were refused, on lines that carry any load", felt.Refused, felt.Requests))
}

// A write crosses between zones twice, and copies hide a loss of 5%: with a steady delay of 120 ms the
// p99 of writes is 243 ms. A delay that wanders below that should not make it longer.
func TestAWanderingDelayDoesNotStopTheCopies(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		const ceiling, loss = 120 * time.Millisecond, 0.05
		c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 5, Grain: 500 * time.Microsecond, Trace: trace})
		if c.Err() != nil {
			return nil, c.Err()
		}
		load, clients := c.StartLoad(1000), c.StartClients(200*time.Millisecond)
		randomWalk.endure(c, ceiling, loss)
		began := c.Now()
		randomWalk.endure(c, ceiling, loss)
		load.Stop()
		if wait := load.Between(began, c.Now()).WriteP99; wait > 3*ceiling {
			symptom = fmt.Errorf("the p99 of writes is %v, and no round trip takes over %v", wait.Round(time.Millisecond), 2*ceiling)
		}
		return symptom, healAndAudit(c, clients)
	}, 1, 2, 3))
}
