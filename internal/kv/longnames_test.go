package kv

import (
	"errors"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// A page cannot end inside one match, which may cost the product of the two lengths.
func TestHSCANGetsPastALongNameThatNearlyMatches(t *testing.T) {
	scanFails := func(nameLength int) bool {
		g := newGroup(t)
		g.want("2", "HSET", "h", strings.Repeat("a", nameLength), "1", "b", "2")
		for cursor := "0"; ; {
			page := decodeReply(t, g.submit(mustPrepare(t, "HSCAN", "h", cursor, "COUNT", "1", "MATCH", "*"+strings.Repeat("a", 30)+"b")))
			if page.Text == errTooMuchWork.Error() {
				return true
			}
			if len(page.Elements) != 2 {
				t.Fatalf("HSCAN gave %+v", page)
			}
			if cursor = page.Elements[0].Text; cursor == "0" {
				return false
			}
		}
	}
	if scanFails(20_000) {
		t.Error("the scan fails at a name of 20,000 bytes")
	}
	var symptom error
	if scanFails(200_000) {
		symptom = errors.New("the scan fails at a name of 200,000 bytes")
	}
	knownbug.Expect(t, "A7", symptom)
}
