package core

import (
	"cmp"
	"maps"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A leader that is asked for much tells every node that its group is hot. Their slot maps then keep that
// group's clients away from the leader, and spread them over the other nodes. See journal/hot-groups.md.

const (
	// defaultHotRate is the requests a second that make a group hot. It stays hot while it has half as many.
	defaultHotRate = 20_000
	// The leader repeats the news this often, and is believed this long. So a slot map
	// goes back no sooner than a minute after it changed, whatever the load does.
	repeatHeatEvery, believeHeatFor = 10 * time.Second, time.Minute
	// settleTimeouts is how many election timeouts outlast the redirects that were given by an older view.
	settleTimeouts = 10
)

// HotGroup is what a node knows of a group that is hot.
type HotGroup struct {
	Leader cluster.NodeID
	// Settled says that the node has lately learned of no change in leaders of hot groups, members, slots or health.
	// Until then it must redirect none of the group's clients, since another node might send them back.
	Settled bool
}

// hotGroups holds the latest news of each.
type hotGroups struct {
	*Core
	news      map[cluster.GroupID]heatNews
	published map[cluster.GroupID]HotGroup

	measuredAt time.Duration
	version    uint64 // the directory's, as of the last refresh
	changedAt  time.Duration
}

type heatNews struct {
	leader      cluster.NodeID
	term, stamp uint64 // these order a group's news
	heardAt     time.Duration
}

// HotGroups returns a map that is never changed. Directory.Version changes with it.
func (c *Core) HotGroups() map[cluster.GroupID]HotGroup {
	c.hot.refresh() // the caller is about to pair it with the directory as that is now
	return c.hot.published
}

func (h *hotGroups) tick() {
	now := h.node.Now()
	// The rate is over an election timeout. A surge need not wait for the end of one to be counted.
	spanEnds := now-h.measuredAt >= h.node.Timing.Timeout
	for _, g := range h.Replicas.held {
		if h.judge(g, int(float64(g.leader.requests)/max(now-h.measuredAt, h.node.Timing.Timeout).Seconds())); spanEnds {
			g.leader.requests = 0
		}
	}
	if spanEnds {
		h.measuredAt = now
	}
	maps.DeleteFunc(h.news, func(_ cluster.GroupID, news heatNews) bool { return now-news.heardAt > believeHeatFor })
	h.refresh()
}

func (h *hotGroups) refresh() {
	if h.version != h.Directory.version {
		h.changedAt = h.node.Now()
	}
	if len(h.news)+len(h.published) > 0 {
		h.publish()
	}
	h.version = h.Directory.version
}

// judge announces a group that this node leads, if it is hot and the news is due.
func (h *hotGroups) judge(g *group, rate int) {
	last, wasHot := h.news[g.id]
	needed := cmp.Or(h.config.HotRate, defaultHotRate)
	if wasHot {
		needed /= 2
	}
	due := last.term != g.Term() || h.node.Now()-last.heardAt >= repeatHeatEvery
	if rate >= needed && due && g.Guard.Leads() && g.level >= level.Fourth && g.id != cluster.CatalogID {
		h.learn(g.id, heatNews{leader: h.config.Self, term: g.Term(), stamp: uint64(h.node.Now())})
	}
}

// learn passes on what is news.
func (h *hotGroups) learn(g cluster.GroupID, news heatNews) {
	last := h.news[g]
	if news.term < last.term || news.term == last.term && news.stamp <= last.stamp {
		return
	}
	if news.heardAt = h.node.Now(); news.term != last.term {
		h.changedAt = news.heardAt
	}
	h.news[g] = news
	for _, id := range h.Directory.contacts() {
		if id != h.config.Self && id != news.leader {
			h.send(id, link.Data, wire.Append(nil, kindHot, uint64(g), uint64(news.leader), news.term, news.stamp))
		}
	}
}

func (h *hotGroups) receive(from cluster.NodeID, r *wire.Reader) {
	g, news := h.readGroup(r), heatNews{leader: r.Node(), term: r.Uint(), stamp: r.Uint()}
	if r.Close() == nil && h.foundings.heeds(from) {
		h.learn(g, news)
	}
}

func (h *hotGroups) publish() {
	hot, settled := map[cluster.GroupID]HotGroup{}, h.node.Now()-h.changedAt >= settleTimeouts*h.node.Timing.Timeout
	for id, news := range h.news {
		g := h.Replicas.find(id)
		outdated := news.leader == h.config.Self && (g == nil || !g.Guard.Leads())
		hot[id] = HotGroup{Leader: news.leader, Settled: settled && !outdated}
	}
	if !maps.Equal(hot, h.published) {
		h.published = hot
		h.Directory.version++
	}
}
