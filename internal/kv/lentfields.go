package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Refusal returns the reply to a transaction that gives a relative TTL to a field outside its home, and nil for any other command.
// No such hash can be given back. A home of the sixth level may not notice that, and delete the hash, so it must not get the Run.
func (d *Deal) Refusal() []byte {
	for c := range commandsIn(d.command.Body) {
		if !slices.Contains([]string{"hexpire", "hpexpire", "hsetex", "hgetex"}, string(c.name)) {
			continue
		}
		if args := c.args(nil); cluster.Slot(args[1]) != int(d.command.Slot) && givesFieldsTTL(args) {
			return errorReply(errUnfitCopy)
		}
	}
	return nil
}

// givesFieldsTTL looks among the options, which end at FIELDS. A TTL of zero only deletes the fields.
func givesFieldsTTL(args [][]byte) bool {
	if ttl, isExpire := parseInteger(args[2]); isExpire {
		return ttl > 0
	}
	for i := 2; i+1 < len(args) && !is(args[i], "fields"); i++ {
		if ttl, _ := parseInteger(args[i+1]); ttl > 0 && withRelativeExpiry(args[i:i+1]) {
			return true
		}
	}
	return false
}
