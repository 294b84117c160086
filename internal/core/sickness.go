package core

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A node is sick if it works, but far worse than the nodes around it. Each node judges only itself. While it has
// a symptom it asks others for their vitals, and while it is sick it tells its zone. A healthy cluster says nothing.
// journal/sick-nodes.md has the design.

// These spans are in rounds.
const (
	// A node counts as sick for this long after its last symptom. That doubles with each relapse, since
	// the cure may only have been that its clients left.
	convalescence, mostRelapses, forgetRelapses = 15, 4, 600
	// It sends no clients away in the last of that time, so that no redirect is under way when it becomes a refuge again.
	lastRedirects = 3
	// It repeats the news this often, and is believed this long.
	repeatSickness, believeSickness = 10, 25
	// freshAnswer is how long another's vitals are compared with.
	freshAnswer = 3
)

// comparedInZone is how many nodes of its zone a node compares its links with.
const comparedInZone = 3

// Sickness says what is wrong with a node's host. It is zero if nothing is.
type Sickness struct {
	// Kind is starved-host, slow-disk, slow-host, lossy-host or far-behind.
	Kind     string `json:"kind"`
	Evidence string `json:"evidence"`
	// Passed means that the symptom has gone, and that the node waits to see whether it returns.
	Passed bool `json:"passed,omitempty"`
}

// sickness is what a node knows of its own health, and of its zone's.
type sickness struct {
	*Core
	meter   vitalsMeter
	reports map[cluster.NodeID]vitalsReport

	own                  Sickness
	cause                vital
	since, until, tellAt time.Duration
	probeAt              time.Duration
	relapses             int
	untold               canvass

	sick, refuges map[cluster.NodeID]bool // as last published
}

// vitalsReport is what another node last said of itself.
type vitalsReport struct {
	worst vitals
	sick  bool
	// stamp is the sender's clock, and orders its reports. It arrived at heardAt.
	stamp, heardAt time.Duration
	// askedAt is when this node put the latest question that the sender has answered, and took is how long that took.
	askedAt, took time.Duration
}

// Sickness describes this node's own.
func (c *Core) Sickness() Sickness { return c.sickness.own }

// SickNodes returns the nodes of this zone that are sick, and those to which this one may send its clients.
// Directory.Version changes with either. The maps are never changed.
func (c *Core) SickNodes() (sick, refuges map[cluster.NodeID]bool) {
	return c.sickness.sick, c.sickness.refuges
}

func (s *sickness) rounds(count time.Duration) time.Duration { return count * s.node.Timing.Patience }

func (s *sickness) isSick() bool { return s.own.Kind != "" }

func (s *sickness) tick() {
	now, wasSick := s.node.Now(), s.isSick()
	if s.meter.tick(s.Core) {
		s.askAboutSymptoms()
	}
	s.judge()
	s.probeLoss()
	if s.isSick() != wasSick || wasSick && now >= s.tellAt {
		s.tellAt, s.untold = now+s.rounds(repeatSickness), s.restOfZone(s.config.Self)
	}
	for _, id := range s.untold.next() {
		s.tell(id, 0)
	}
	s.node.Unfit, s.node.YieldFor = s.isSick() && s.config.Cluster.YieldWhenSlow, ""
	// Links make up for loss, and a node is never behind in a group that it leads.
	if s.node.Unfit && !s.own.Passed && s.cause != deafness && s.cause != lag {
		s.node.YieldFor = s.own.Evidence
	}
	s.publish()
}

func (s *sickness) hasSymptom(v vital) bool { return s.meter.usual[v] >= v.floor(s.node.Timing) }

func (s *sickness) askAboutSymptoms() {
	var asked []cluster.NodeID
	for v := range vitalCount {
		if s.hasSymptom(v) {
			asked = append(asked, s.comparedFor(v)...)
		}
	}
	slices.Sort(asked)
	for _, id := range slices.Compact(asked) {
		s.tell(id, 0)
	}
}

// probeLoss gives the links to the nodes that a loss is compared with enough packets to show it. One with no heartbeats
// would otherwise carry two in a round, and a link that loses half of its packets often passes several in a row.
func (s *sickness) probeLoss() {
	const probesPerRound = 8
	now := s.node.Now()
	if now < s.probeAt || s.isSick() || !s.hasSymptom(deafness) {
		return
	}
	s.probeAt = now + s.rounds(1)/probesPerRound
	for _, id := range s.comparedFor(deafness) {
		if s.node.Peer(id) == nil {
			s.tell(id, 0)
		}
	}
}

func (s *sickness) judge() {
	now := s.node.Now()
	for v := range vitalCount {
		if !s.hasSymptom(v) || !s.standsOut(v) {
			continue
		}
		if !s.isSick() {
			if s.since, s.relapses = now, min(s.relapses+1, mostRelapses); s.until == 0 || now > s.until+s.rounds(forgetRelapses) {
				s.relapses = 0
			}
		}
		s.own = Sickness{Kind: vitalRules[v].sickness, Evidence: v.describe(s.meter.usual[v], s.node.Timing)}
		s.cause, s.until = v, now+s.rounds(convalescence)<<s.relapses
		return
	}
	if s.own.Passed = true; now >= s.until {
		s.own = Sickness{}
	}
}

// standsOut reports whether most of the nodes that a vital is compared with have answered, and are far better.
func (s *sickness) standsOut(v vital) bool {
	floor, compared := v.floor(s.node.Timing), s.comparedFor(v)
	var theirs []time.Duration
	for _, id := range compared {
		r := s.reports[id]
		if r.askedAt == 0 || s.node.Now()-r.askedAt > s.rounds(freshAnswer) {
			continue
		}
		// A fault of the host spoils its links within the zone too, which no line does.
		out, in, _ := s.mesh.Loss(s.node.Now(), id)
		if s.node.Peer(id) == nil {
			in = s.mesh.Missed(id)
		}
		if v == delay && r.took < floor || v == deafness && shareOfRound(max(out, in), s.node.Timing) < floor {
			return false
		}
		theirs = append(theirs, r.worst[v])
	}
	return 2*len(theirs) > len(compared) && s.meter.usual[v] >= floor+vitalRules[v].multiple*median(theirs)
}

// comparedFor returns the nodes beside which this one's vital is judged.
func (s *sickness) comparedFor(v vital) (ids []cluster.NodeID) {
	ofLinks, home := vitalRules[v].ofLinks, s.zone(s.config.Self)
	for _, p := range s.node.Peers() {
		if p.TwoWay() && (!ofLinks || s.zone(p.ID) == home) {
			ids = append(ids, p.ID)
		}
	}
	if len(ids) > 0 || !ofLinks {
		return ids
	}
	for _, id := range s.restOfZone(s.config.Self) {
		isMember := func(m cluster.Members) bool { return m.Has(id) }
		if len(ids) < comparedInZone && !s.Directory.health.down[id] && slices.ContainsFunc(s.known.Members, isMember) {
			ids = append(ids, id)
		}
	}
	return ids
}

// tell sends this node's vitals. If that answers no question it is one, and the other's come back.
func (s *sickness) tell(to cluster.NodeID, question time.Duration) {
	if !s.mesh.HasMet(to) {
		s.mesh.Ping(s.node.Now(), to) // met will follow
		return
	}
	message := wire.Append(nil, kindVitals, uint64(s.node.Now()), uint64(question), wire.Flags(s.isSick()))
	for _, value := range s.meter.worst {
		message = wire.Append(message, uint64(value))
	}
	s.send(to, link.Control, message)
}

// met forgets what an earlier process of a node said, and tells the new one what it has missed.
func (s *sickness) met(id cluster.NodeID) {
	delete(s.reports, id)
	if s.zone(id) == s.zone(s.config.Self) && (s.isSick() || s.hasSymptom(delay) || s.hasSymptom(deafness)) {
		s.tell(id, 0)
	}
}

func (s *sickness) receive(from cluster.NodeID, message *wire.Reader) {
	duration := func() time.Duration { return time.Duration(message.UpTo(math.MaxInt64 / 4)) }
	now, r := s.node.Now(), s.reports[from]
	stamp, askedAt, sick := duration(), duration(), message.Uint() != 0
	var worst vitals
	for v := range worst {
		worst[v] = duration()
	}
	if message.Close() != nil {
		return
	}
	if stamp > r.stamp || stamp == r.stamp && sick {
		r.stamp, r.heardAt, r.sick, r.worst = stamp, now, sick, worst
	}
	if askedAt == 0 {
		s.tell(from, stamp)
	} else if askedAt > r.askedAt {
		r.askedAt, r.took = askedAt, now-askedAt
	}
	s.reports[from] = r
}

// publish works out who is sick, and who is a refuge. A refuge has said that it is well, in answer to a question
// that was put since this node fell sick. So a node that it sends clients to can only have fallen sick
// later than it did, and redirects cannot go round in a circle.
func (s *sickness) publish() {
	now, home := s.node.Now(), s.zone(s.config.Self)
	maps.DeleteFunc(s.reports, func(_ cluster.NodeID, r vitalsReport) bool { return now-r.heardAt > s.rounds(believeSickness) })
	sick, refuges := map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
	if s.isSick() {
		sick[s.config.Self] = true
	}
	for id, r := range s.reports {
		switch {
		case s.zone(id) != home:
		case r.sick:
			sick[id] = true
		case now < s.until-s.rounds(lastRedirects) && r.askedAt >= s.since:
			refuges[id] = true
		}
	}
	if !maps.Equal(sick, s.sick) || !maps.Equal(refuges, s.refuges) {
		s.sick, s.refuges = sick, refuges
		s.Directory.version++
	}
}
