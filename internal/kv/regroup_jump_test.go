package kv

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// The clocks have yet to be mended, so the group that believed them has no lag.
func TestABackupDuringABelievedJumpExpiresNoOtherGroupsKeys(t *testing.T) {
	sound, ahead := newGroup(t), newGroup(t)
	sound.want("OK", "SET", "{t}offer", "open", "EX", "600")
	ahead.now += time.Hour.Milliseconds()
	ahead.want("OK", "SET", "{b}", "kept")
	var symptom error
	if regrouped(sound, ahead).do("EXISTS", "{t}offer") != "1" {
		symptom = errors.New("a key with ten minutes to live is gone")
	}
	knownbug.Expect(t, "K25", symptom)
}
