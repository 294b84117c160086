package gateway

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// The flood needs only the right to read. The script that writes must run a second after the flood has ended.
func TestAFloodOfShortScriptsThatReadKeepsOutNoScriptThatWrites(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, _ *Gateway, c *client) {
		for _, functions := range []int{1000, 30, 0} { // ever shorter, to use up what the longer ones leave
			read := "EVAL_RO if(false)then;" + strings.Repeat("x=function()end;", functions) + "end--"
			for range 100_000 {
				if strings.HasPrefix(c.send(read+uuid.NewString()+" 1 n").next(), "TRYAGAIN") {
					break
				}
			}
		}
		write := "EVAL return(redis.call('set',KEYS[1],1))--" + uuid.NewString() + " 1 lock"
		var symptom error
		if reply := c.send(write).next(); strings.HasPrefix(reply, "TRYAGAIN this node has compiled") {
			symptom = errors.New(reply)
		} else if reply != "OK" {
			t.Errorf("the script got %s", reply)
		}
		time.Sleep(time.Second)
		c.send(write).expect("OK")
		knownbug.Expect(t, "X36", symptom)
	})
}
