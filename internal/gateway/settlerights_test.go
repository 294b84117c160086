package gateway

import (
	"testing"
	"time"
)

func TestAUserMaySettleTheIDOfAnyKeyThatItMayWrite(t *testing.T) {
	_, app, root := serveWithACL(t, "%W~trips %R~fares +rpush")
	now := time.Now()
	root.send("RPUSH trips 1").expect("1")
	app.send(once(now, 1, "LPOP trips 0"), once(now, 1, "RPUSH trips 2")).expect("[]", "ERR request ID was already used...")
	app.send(once(now, 2, "LPOP trips 1"), once(now, 3, "LPOP trips"), once(now, 4, "LPOP fares 0")).expect("NOPERM...", "NOPERM...", "NOPERM...")
}
