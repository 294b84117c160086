package script

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
)

func TestOneUsersFloodRefusesNoOtherUsersScript(t *testing.T) {
	var b Budget
	flood := func(user string, now time.Duration) (admitted int) {
		for b.Admit(Account{User: user}, []byte(strings.Repeat("x = function() end ", 200)+"--"+uuid.NewString()), now) {
			admitted++
		}
		return admitted
	}
	burst := flood("reader", 0)
	if other := flood("locker", 0); other != burst || burst == 0 {
		t.Fatalf("the first user compiled %d scripts, and the second %d", burst, other)
	}
	// A second pays back 250 ms in all, and a burst is over 400 ms.
	first, second := flood("reader", time.Second), flood("locker", time.Second)
	if first != second || first == 0 || first+second > burst*2/3 {
		t.Errorf("a second later they compiled %d and %d, after bursts of %d", first, second, burst)
	}
}
