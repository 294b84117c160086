package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

const routesEvery = time.Second

// followRoutes keeps the thread's slot map fresh until ctx ends, as a stock
// client does. A failure leaves the last map in force.
func (t *thread) followRoutes(ctx context.Context) {
	for {
		select {
		case <-time.After(routesEvery):
			_ = t.learnRoutes()
		case <-ctx.Done():
			return
		}
	}
}

// learnRoutes asks the nodes of the thread's zone, starting with the one that
// answered last, until one gives a slot map.
func (t *thread) learnRoutes() (err error) {
	for range t.local {
		var slots resp.Reply
		if slots, err = askSlots(t.pools[t.guide].name, t.greeting); err == nil {
			t.routes.Store(new(t.routesFrom(slots)))
			return nil
		}
		t.guide = (t.guide + 1) % t.local
	}
	return fmt.Errorf("no node of zone %s gave a slot map: %w", t.zone, err)
}

// routesFrom returns, for each city, the position of a local node in t.pools.
func (t *thread) routesFrom(slots resp.Reply) []int {
	routes := make([]int, len(t.slots))
	for _, entry := range slots.Elements {
		fields := entry.Elements // first slot, last slot, then [host, port, ...]
		if len(fields) < 3 || len(fields[2].Elements) < 2 {
			continue
		}
		owner := fields[2].Elements
		name := net.JoinHostPort(owner[0].Text, strconv.FormatInt(owner[1].Int, 10))
		if len(owner) > 3 && len(owner[3].Elements) == 2 { // the nodes that share a hot group, as different hosts would
			sharers := strings.Split(owner[3].Elements[1].Text, " ")
			name = sharers[t.number%len(sharers)]
		}
		position := max(0, slices.IndexFunc(t.pools[:t.local], func(p *pool) bool { return p.name == name }))
		for city, slot := range t.slots {
			if fields[0].Int <= int64(slot) && int64(slot) <= fields[1].Int {
				routes[city] = position
			}
		}
	}
	return routes
}

func askSlots(address string, greeting []byte) (reply resp.Reply, err error) {
	conn, err := net.DialTimeout("tcp", address, routesEvery)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * routesEvery))
	if _, err := conn.Write(resp.AppendCommand(slices.Clone(greeting), "CLUSTER", "SLOTS")); err != nil {
		return reply, err
	}
	reader := bufio.NewReader(conn)
	for range 2 {
		if reply, err = resp.ReadReply(reader); err != nil {
			return reply, err
		}
		if reply.Kind == resp.Error {
			return reply, errors.New(reply.Text)
		}
	}
	return reply, nil
}
