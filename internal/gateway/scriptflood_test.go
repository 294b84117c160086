package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
)

// The flood needs only the right to read.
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
		c.send(write).expect("OK")
		time.Sleep(time.Second)
		c.send(write).expect("OK")
	})
}
