package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

// onceClient sends new and old IDs, each of which counts in a key of its own, and watches keys expire.
type onceClient struct {
	c       *Cluster
	ids     []string
	latest  time.Time       // of their dates
	expired map[string]bool // the IDs that have got EXPIRED
	ttls    []string        // the keys that were given one
	gone    map[string]bool
}

func (o *onceClient) newID(date time.Time) string {
	if date.After(o.latest) {
		o.latest = date
	}
	o.ids = append(o.ids, idDated(date, len(o.ids)))
	return o.ids[len(o.ids)-1]
}

func (o *onceClient) send(id string) {
	hadExpired, call := o.expired[id], pick(o.c.random, o.c.nodes...).Submit("ONCE", id, "INCR", id)
	call.Done = func() {
		if strings.HasPrefix(call.Reply, "-EXPIRED") {
			o.expired[id] = true
		} else if strings.HasPrefix(call.Reply, ":") && (hadExpired || call.Reply != ":1\r\n") {
			o.c.Failf("ID %s got %q; had expired is %v", id, call.Reply, hadExpired)
		}
	}
}

func (o *onceClient) watchATTL() {
	key := fmt.Sprint("life", len(o.ids))
	set := pick(o.c.random, o.c.nodes...).Submit("SET", key, "v", "EX", pick(o.c.random, "1", "20", "600"))
	set.Done = func() {
		if set.Reply == "+OK\r\n" {
			o.ttls = append(o.ttls, key)
		}
	}
	if len(o.ttls) == 0 {
		return
	}
	old := pick(o.c.random, o.ttls...)
	wasGone, read := o.gone[old], pick(o.c.random, o.c.nodes...).Submit("EXISTS", old)
	read.Done = func() {
		if o.gone[old] = o.gone[old] || read.Reply == ":0\r\n"; wasGone && read.Reply == ":1\r\n" {
			o.c.Failf("the key %s has come back", old)
		}
	}
}

// run dates some of its new IDs up to ahead too late.
func (o *onceClient) run(span, ahead time.Duration) {
	const pause = 100 * time.Millisecond
	for range span / pause {
		o.send(o.newID(o.c.Wall().Add(pick(o.c.random, 0, 0, o.c.upTo(ahead+1), ahead))))
		o.send(pick(o.c.random, o.ids...))
		o.send(pick(o.c.random, o.ids[max(0, len(o.ids)-50):]...))
		o.watchATTL()
		o.c.Run(pause)
	}
}

// TestRequestIDsAfterJumpsThatWereBelieved has the wall clocks jump within power cuts, so that the log follows
// them, and jump back at any time. In the end plain writes must run, and so must a right ID once real time has passed every ID that was sent.
func TestRequestIDsAfterJumpsThatWereBelieved(t *testing.T) {
	sweep(t, 60, 4, func(seed int, trace io.Writer) error {
		o, _ := drawSchedule(seed, theme{replicas: []int{3, 5, 5}, spares: []int{0, 1}})
		o.Groups, o.Nodes, o.IDRetention, o.Trace = 1, 0, 10*time.Second, trace
		c := New(o)
		c.ExpectRecovery(SettleWithin)
		client := &onceClient{c: c, expired: map[string]bool{}, gone: map[string]bool{}}
		client.run(2*time.Second, 0)
		for range 4 {
			jump, shared := pick(c.random, -time.Hour, 0, 15*time.Second, 30*time.Second, 5*time.Hour), time.Duration(0)
			if jump > 0 && jump < time.Minute && c.chance(0.5) {
				shared = jump
			}
			jumpWalls(c, jump, c.chance(0.7))
			client.run(c.about(pick(c.random, 3*time.Second, 12*time.Second)), shared)
			interruptMinority(c)
		}
		jumpWalls(c, 0, false)
		client.run(max(0, client.latest.Sub(c.Wall()))+2*time.Second, 0)
		if c.ExpectRecovery(SettleWithin); c.Err() == nil {
			c.ExpectServed(0, []*Call{c.Leader(0).Submit("ONCE", client.newID(c.Wall()), "INCR", "last")})
			c.ExpectServed(0, c.Probe(0, c.nodes))
			c.CompareReplicas()
		}
		return c.Err()
	})
}

func jumpWalls(c *Cluster, wrongBy time.Duration, inPowerCut bool) {
	for _, n := range c.nodes {
		if n.SetWallError(wrongBy); inPowerCut {
			n.PowerOff()
		}
	}
	for _, n := range c.nodes {
		n.Start()
	}
}
