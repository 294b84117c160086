package proxy

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/lab/poll"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/netmodel"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Links forwards packets between nodes, which it knows by their UDP ports on
// 127.0.0.1. Its methods may be called from any goroutine.
type Links struct {
	start   time.Time
	zoneOf  func(port uint16) string
	lanes   []*lane
	closed  atomic.Bool
	running sync.WaitGroup

	mu      sync.Mutex // held to replace the two lists, which lanes read freely
	rules   atomic.Pointer[[]*rule]
	targets atomic.Pointer[[]target]
}

// target is a node, and the socket at which others reach it.
type target struct {
	front int
	port  uint16
}

// Stats counts packets since the start.
type Stats struct {
	Forwarded uint64 `json:"forwarded"`
	// Dropped packets were lost on purpose, and Overflowed ones for want of room.
	Dropped    uint64 `json:"dropped"`
	Overflowed uint64 `json:"overflowed"`
	// Late packets left over a millisecond after they were due. Many of them mean
	// that the proxy was short of CPU, and that latencies are suspect.
	Late uint64 `json:"late"`
}

// NewLinks starts a proxy with the given number of threads. It calls zoneOf, from
// other goroutines, to learn which links share a line.
func NewLinks(threads int, seed uint64, zoneOf func(port uint16) string) (*Links, error) {
	l := &Links{start: time.Now(), zoneOf: zoneOf}
	l.rules.Store(new([]*rule))
	l.targets.Store(new([]target))
	for i := range threads {
		lane, err := newLane(l, seed, uint64(i))
		if err != nil {
			l.Close()
			return nil, fmt.Errorf("start the link proxy: %w", err)
		}
		l.lanes = append(l.lanes, lane)
		l.running.Go(lane.run)
	}
	return l, nil
}

// Add forwards what arrives at the front port to the node's port. Nodes must be added in the order of their IDs.
func (l *Links) Add(frontPort, nodePort uint16) error {
	front, err := openSocket(frontPort)
	if err != nil {
		return fmt.Errorf("open proxy port %d: %w", frontPort, err)
	}
	takeRuns(front)
	l.mu.Lock()
	defer l.mu.Unlock()
	targets := append(slices.Clone(*l.targets.Load()), target{front, nodePort})
	l.targets.Store(&targets)
	return l.lanes[len(targets)%len(l.lanes)].poller.Watch(front, false)
}

// sender returns the port of the node whose links a packet takes. A notice of death comes from another port of its machine.
func (l *Links) sender(source uint16, packet []byte) uint16 {
	if notice, is := link.ReadNotice(packet); is {
		if targets := *l.targets.Load(); notice.Node > 0 && int(notice.Node) <= len(targets) {
			return targets[notice.Node-1].port
		}
	}
	return source
}

func openSocket(port uint16) (int, error) {
	fd, err := poll.Socket(loopback, unix.SOCK_DGRAM)
	if err != nil {
		return -1, err
	}
	const bufferBytes = 4 << 20 // the system may grant less
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes)
	if err := unix.Bind(fd, poll.Sockaddr(netip.AddrPortFrom(loopback, port))); err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// Impose puts a condition, on top of any others, on every direction for which
// covers is true, until lift is called. Covers gets node ports; it is called
// from other goroutines, and must always give the same answer.
func (l *Links) Impose(c Condition, covers func(from, to uint16) bool) (lift func()) {
	added := &rule{Condition: c, covers: covers, since: time.Since(l.start), lines: map[[2]string]*netmodel.Queue{}}
	l.editRules(func(rules []*rule) []*rule { return append(rules, added) })
	return func() {
		l.editRules(func(rules []*rule) []*rule {
			return slices.DeleteFunc(rules, func(r *rule) bool { return r == added })
		})
	}
}

func (l *Links) editRules(edit func([]*rule) []*rule) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rules := edit(slices.Clone(*l.rules.Load()))
	l.rules.Store(&rules)
}

// Stats returns the counts so far.
func (l *Links) Stats() (total Stats) {
	for _, lane := range l.lanes {
		total.Forwarded += lane.forwarded.Load()
		total.Dropped += lane.dropped.Load()
		total.Overflowed += lane.overflowed.Load()
		total.Late += lane.late.Load()
	}
	return total
}

// Close stops the proxy. Packets that it holds are lost.
func (l *Links) Close() {
	l.closed.Store(true)
	l.running.Wait()
	for _, t := range *l.targets.Load() {
		unix.Close(t.front)
	}
}
