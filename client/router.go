package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// avoidFor is how long a node that has failed is left alone, before each PING that may bring it back.
	avoidFor     = 2 * time.Second
	refreshEvery = 5 * time.Second
	dialTimeout  = time.Second
)

// router chooses a node for each attempt. Any node serves any key, so the slot
// map only saves a hop, and a stale one does no harm. go-redis's cluster client
// cannot use that freedom: it insists on a slot's owner, even a frozen one.
type router struct {
	options Options
	running context.Context
	stop    context.CancelFunc
	stopped chan struct{}
	// clusterID is nil until a node has given one. See identity.go.
	clusterID atomic.Pointer[string]

	mu     sync.RWMutex
	nodes  []*node
	ranges []slotRange // in order
}

type node struct {
	redis *redis.Client
	// waiting has the connections of blocking commands, which must hold up neither other requests nor each other.
	waiting func() *redis.Client
	replies atomic.Uint64
	// pingAt is nil for a node in use. Otherwise the node is avoided, and may be tried with a PING from then on.
	pingAt atomic.Pointer[time.Time]
}

type slotRange struct {
	last   int
	owners []*node // several if the group is hot
}

func newRouter(o Options) *router {
	ctx, stop := context.WithCancel(context.Background())
	r := &router{options: o, running: ctx, stop: stop, stopped: make(chan struct{})}
	for _, address := range o.Addrs {
		r.nodeAt(address)
	}
	go r.followSlotMap(ctx)
	return r
}

func (r *router) close() (err error) {
	r.stop()
	<-r.stopped
	for _, n := range r.nodes {
		err = errors.Join(err, n.redis.Close(), n.waiting().Close())
	}
	return err
}

// pick returns one of the slot's owners that is not being avoided, and otherwise a
// random node, one that is not being avoided if possible. It passes over some, unless they are all that are in use.
func (r *router) pick(slot int, except ...*node) *node {
	r.mu.RLock()
	defer r.mu.RUnlock()
	i, _ := slices.BinarySearchFunc(r.ranges, slot, func(s slotRange, slot int) int { return cmp.Compare(s.last, slot) })
	if i < len(r.ranges) {
		if owner := r.pickAmong(r.ranges[i].owners, except...); owner != nil {
			return owner
		}
	}
	choices := r.nodes
	for _, unwanted := range []func(*node) bool{r.avoids, func(n *node) bool { return slices.Contains(except, n) }} {
		if rest := slices.DeleteFunc(slices.Clone(choices), unwanted); len(rest) > 0 {
			choices = rest
		}
	}
	return choices[rand.N(len(choices))]
}

// pickOther returns a random node that is not being avoided and is not the given one, or nil.
func (r *router) pickOther(than *node) *node {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.pickAmong(r.nodes, than)
}

func (r *router) pickAmong(nodes []*node, except ...*node) *node {
	for i, start := 0, rand.N(len(nodes)); i < len(nodes); i++ {
		if n := nodes[(start+i)%len(nodes)]; !slices.Contains(except, n) && !r.avoids(n) {
			return n
		}
	}
	return nil
}

func (r *router) knowsOneNode() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.nodes) == 1
}

// avoid steers attempts away from a node, and reports whether any other is in use.
func (r *router) avoid(n *node) (others bool) {
	n.pingAt.Store(new(time.Now().Add(avoidFor)))
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.nodes, func(other *node) bool { return other.pingAt.Load() == nil })
}

// avoids also starts a PING if one is due, so that no caller pays to learn that the node is still bad.
func (r *router) avoids(n *node) bool {
	due := n.pingAt.Load()
	if due == nil {
		return false
	}
	if now := time.Now(); now.After(*due) {
		if next := new(now.Add(avoidFor)); n.pingAt.CompareAndSwap(due, next) {
			go r.ping(n, next)
		}
	}
	return true
}

func (r *router) ping(n *node, pingAt *time.Time) {
	if _, outcome := n.try(r.running, []any{"PING", "back"}, 0); !outcome.elsewhere && !outcome.noMajority {
		n.pingAt.CompareAndSwap(pingAt, nil)
	}
}

func (r *router) followSlotMap(ctx context.Context) {
	defer close(r.stopped)
	for ctx.Err() == nil {
		pause := refreshEvery
		if err := r.refresh(ctx); err != nil {
			pause = maxBackoff
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause/2 + rand.N(pause)):
		}
	}
}

func (r *router) refresh(ctx context.Context) error {
	asked := r.pick(rand.N(cluster.Slots))
	if err := r.learnClusterID(ctx, asked); err != nil {
		return err
	}
	//lint:ignore SA1019 CLUSTER SHARDS has no place for the nodes that share a hot group.
	slots, err := asked.redis.ClusterSlots(ctx).Result()
	if err == nil {
		r.adopt(slots)
		r.findSecondNode(ctx, asked)
	}
	return err
}

func (r *router) adopt(slots []redis.ClusterSlot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ranges = r.ranges[:0]
	for _, span := range slots {
		for _, master := range span.Nodes { // Holdfast names just one, and lists there all that share a hot group
			var owners []*node
			for address := range strings.SplitSeq(cmp.Or(master.NetworkingMetadata["shared-by"], master.Addr), " ") {
				owners = append(owners, r.nodeAt(address))
			}
			r.ranges = append(r.ranges, slotRange{last: span.End, owners: owners})
		}
	}
	slices.SortFunc(r.ranges, func(a, b slotRange) int { return cmp.Compare(a.last, b.last) })
}

// findSecondNode is for a zone in which one node owns every slot, so that the slot map names no other to hedge with.
func (r *router) findSecondNode(ctx context.Context, asked *node) {
	if !r.knowsOneNode() {
		return
	}
	lines := asked.redis.ClusterNodes(ctx).Val()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, match := range listedAddress.FindAllStringSubmatch(lines, -1) {
		r.nodeAt(net.JoinHostPort(match[1], match[2]))
	}
}

var listedAddress = regexp.MustCompile(`(?m)^\w+ (\S+):(\d+)@`)

// nodeAt returns the node with the given address, adding it if it is new.
func (r *router) nodeAt(address string) *node {
	for _, n := range r.nodes {
		if n.redis.Options().Addr == address {
			return n
		}
	}
	options := redis.Options{
		Addr: address, Username: r.options.Username, Password: r.options.Password, TLSConfig: r.options.TLSConfig, PoolSize: r.options.PoolSize,
		ReadTimeout: r.options.AttemptTimeout, DialTimeout: min(dialTimeout, r.options.AttemptTimeout), ContextTimeoutEnabled: true,
		// Retries are ours alone: go-redis's would escape the budget and hide doubtful attempts.
		MaxRetries: -1, DialerRetries: 1,
		DisableIdentity: true, MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
	if !slices.Contains(r.options.Addrs, address) {
		options.OnConnect = r.refuseOtherClusters
	}
	forWaits := options
	forWaits.PoolSize = mostWaits
	n := &node{redis: redis.NewClient(&options), waiting: sync.OnceValue(func() *redis.Client { return redis.NewClient(&forWaits) })}
	r.nodes = append(r.nodes, n)
	return n
}
