package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

func TestAScansCursorsDoNotPointAtHiddenKeys(t *testing.T) {
	_, app, root := serveWithACL(t, "~*pos:* +@all")
	hidden, own := map[uint32]bool{}, []string(nil)
	for _, tag := range []string{"", "{lisbon}"} { // a key or so in each slot, and thousands in one
		for i := range 3000 {
			key := fmt.Sprint(tag, "rider:", i)
			if hidden[keyspace.Hash([]byte(key))] = true; i%10 == 0 {
				key = fmt.Sprint(tag, "pos:", i)
				own = append(own, key)
			}
			root.send("SET " + key + " x").expect("OK")
		}
	}
	var found []string
	for cursor := ""; cursor != "0"; {
		page := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(app.send("SCAN 0" + cursor + " COUNT 1").next()))
		cursor, found = page[0], append(found, page[1:]...)
		if position, _ := strconv.ParseUint(cursor, 10, 64); hidden[uint32(position)] {
			t.Fatalf("the cursor %s has the hash of a hidden key", cursor)
		}
	}
	if slices.Sort(found); !slices.Equal(found, slices.Sorted(slices.Values(own))) {
		t.Errorf("SCAN found %d keys, and not each of the user's %d once", len(found), len(own))
	}
}
