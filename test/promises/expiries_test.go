package promises

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

const expiredChannel = "__keyevent@0__:expired"

// armingScript sets a timer that is not running, and says so on the channel of expiries.
const armingScript = "if redis.call('SET', KEYS[1], 'x', 'NX', 'PX', ARGV[1]) then redis.call('PUBLISH', '" + expiredChannel + "', 'armed:' .. KEYS[1]) end"

func (l *load) armTimer() {
	key := fmt.Sprint(l.tags[rand.N(l.groups)], "timer", rand.N(4))
	l.attempt(l.anyNode(), []command{{"EVAL", armingScript, "1", key, fmt.Sprint(1 + rand.N(300))}})
	time.Sleep(rand.N(50 * millisecond))
}

// checkExpiries wants a subscriber, for as long as it is connected, to hear in turn that each timer was armed and that it expired.
func checkExpiries(s subscription, v *verdict) {
	running := map[string]bool{}
	for _, text := range s.Tokens {
		key, armed := strings.CutPrefix(text, "armed:")
		if was, known := running[key]; known && strings.Contains(key, "timer") {
			v.require("expiry-heard-once", was != armed, "%s got %s twice in a row", name(s.Node), text)
		}
		running[key] = armed
	}
}
