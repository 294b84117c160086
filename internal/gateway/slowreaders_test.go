package gateway

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

func TestSlowReadersDoNotDelayAnotherClientsLargeRead(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		video, photo := strings.Repeat("v", kv.MaxValue), strings.Repeat("v", 100<<10)
		c.send("SET video "+video, "SET photo "+photo).expect("OK", "OK")
		c.send("GET video").expect(video).send("GET photo").expect(photo)
		for range 4 {
			slow := connect(t, g)
			defer slow.Close()
			go slow.send(slices.Repeat([]string{"GET video"}, 200)...)
			go func() { // 2 MB a second, which is well within the limits
				for piece := make([]byte, 200_000); ; time.Sleep(100 * time.Millisecond) {
					if _, err := slow.Read(piece); err != nil {
						return
					}
				}
			}()
			synctest.Wait()
		}
		began := time.Now()
		reply := c.send("GET photo").next()
		if waited := time.Since(began); waited > 0 || reply != photo {
			t.Errorf("a read of 100 KB waited %v behind four slow readers, and got %.8q", waited, reply)
		}
	})
}

func TestSingleReadsPassAPipelineOnlyWhileItHoldsASurplus(t *testing.T) {
	b := &budget{limit: 128 << 20, largeLimit: 64 << 20}
	pipeline := account{shared: b}
	pipeline.Add(int(b.largeLimit))
	passed := 0
	for pipeline.held > ampleHolding { // a flood of single reads takes all that the pipeline returns
		for (&account{shared: b}).takeFirst(kv.MaxValue) {
			passed++
		}
		if pipeline.takeFirst(1) || b.usedByLarge.Load() > b.largeLimit*17/16 {
			t.Fatalf("the pipeline passed the line, or %d bytes are held", b.usedByLarge.Load())
		}
		pipeline.Add(-kv.MaxValue)
	}
	if b.add(draw{bytes: -32 << 20, large: -32 << 20}); passed == 0 || (&account{shared: b}).takeFirst(kv.MaxValue) {
		t.Errorf("%d reads passed, or one still may", passed)
	}
}
