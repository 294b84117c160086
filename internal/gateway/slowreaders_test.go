package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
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
		if reply != photo && !strings.HasPrefix(reply, "TRYAGAIN") {
			t.Errorf("the read got %.100q", reply)
		}
		var symptom error
		if waited := time.Since(began); waited > 0 {
			symptom = fmt.Errorf("a read of 100 KB waited %v behind four slow readers, and got %.8q", waited, reply)
		}
		knownbug.Expect(t, "G9", symptom)
	})
}
