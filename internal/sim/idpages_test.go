package sim

import (
	"io"
	"testing"
	"time"
)

// TestCrowdsOfRequestIDs sends more IDs of one date than its pages hold, and repeats them while replicas restart,
// lose their data and take snapshots. The pages close, and are swept, within each run.
func TestCrowdsOfRequestIDs(t *testing.T) {
	sweep(t, 12, 2, func(seed int, trace io.Writer) error {
		o, _ := drawSchedule(seed, theme{replicas: []int{3, 5}, spares: []int{0}})
		o.Groups, o.Nodes, o.IDRetention, o.Trace = 1, 0, 10*time.Second, trace
		c := New(o)
		c.ExpectRecovery(SettleWithin)
		client := &onceClient{c: c, expired: map[string]bool{}, gone: map[string]bool{}}
		for range 4 {
			date := c.Wall().Add(pick(c.random, 0, 0, -4*time.Second, 4*time.Second))
			for range pick(c.random, 4, 12) {
				for range 100 {
					client.send(client.newID(date))
				}
				c.Run(10 * time.Millisecond)
			}
			switch c.random.IntN(3) {
			case 0:
				jumpWalls(c, 0, true)
			case 1:
				interruptMinority(c)
			default:
				pick(c.random, c.nodes...).DamageData(0)
			}
			c.ExpectRecovery(SettleWithin)
			for range 200 {
				client.send(pick(c.random, client.ids...))
			}
			client.run(c.about(3*time.Second), 0)
		}
		if c.ExpectRecovery(SettleWithin); c.Err() == nil {
			c.CompareReplicas()
		}
		return c.Err()
	})
}
