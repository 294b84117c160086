package session

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// refuseMarked refuses each call that has the word "busy".
func refuseMarked(call *Call) string {
	switch {
	case bytes.Contains(call.Request.Body, []byte("busy")):
		return "-TRYAGAIN busy"
	case call.Request.Write && bytes.Contains(call.Request.Body, []byte("blpop")):
		return "+popped"
	}
	return oneForEach(call)
}

func TestNoWritePassesARefusedCommandOfItsSlot(t *testing.T) {
	publishers := []string{"EVAL return'publish' 1 c", "EVAL return'publish' 1 d", "EVAL return'publish' 1 e", "EVAL return'publish' 1 f"}
	for name, commands := range map[string][]string{
		"a script across slots":        {"EVAL return'busy' 2 a k"},
		"a transaction that publishes": {"MULTI", "SET a busy", "SET k 1", "PUBLISH news 1", "EXEC"},
		"a follower across slots":      {"SET a busy", "MSET a 1 k 1"},
		"a blocking pop":               {"BLPOP k {k}busy 1"},
		"a message":                    {"SPUBLISH k busy"},
		"input behind a blocking pop":  {"SET k busy", "BLPOP other 1"},
		"input behind messages":        slices.Concat([]string{"SET k busy"}, publishers),
		// The first read ends between two commands.
		"input that is still unread": {"SET k busy", "BLPOP other 1", "ECHO " + strings.Repeat("x", readBytes-len("SET k busy..BLPOP other 1..ECHO .."))},
	} {
		for _, library := range []string{"none", "go-redis", "redis-py", "ioredis"} {
			d := driveAtRate(t, 1_000_000, library)
			d.groupsAnswer = refuseMarked
			if replies := d.serve(append(commands, "SET k new")...); !strings.HasPrefix(replies[len(replies)-1], "-TRYAGAIN") {
				t.Errorf("%s, from %s: the last write got %q", name, library, replies[len(replies)-1])
			}
			if replies := d.serve("SET k again"); replies[0] != ":1\r\n" {
				t.Errorf("%s, from %s: the retry got %q", name, library, replies[0])
			}
		}
	}
}

func TestARefusalDoesNotLastOnAConnectionThatIsNeverIdle(t *testing.T) {
	d := driveAtRate(t, 1_000_000, "none")
	d.groupsAnswer = refuseMarked
	writes := slices.Repeat([]string{"SET k " + strings.Repeat("v", 1000)}, 2*GatherBytes/1000)
	if words := firstWords(d.serve(slices.Concat([]string{"SET k busy", "BLPOP other 1"}, writes)...)); words != "-TRYAGAIN +popped -TRYAGAIN :1" {
		t.Errorf("the replies were %s", words)
	}
}

// Each refused command marks its other slots, which must not hand the refusal back for ever.
func TestFollowersAcrossSlotsDoNotProlongARefusal(t *testing.T) {
	d := driveAtRate(t, 1_000_000, "none")
	d.groupsAnswer = refuseMarked
	commands := []string{"SET k0 busy", "BLPOP other 1"}
	for i := range 3 * GatherBytes / 1000 {
		commands = append(commands, fmt.Sprintf("MSET k%d %s k%d v", i, strings.Repeat("v", 1000), i+1))
	}
	if words := firstWords(d.serve(commands...)); words != "-TRYAGAIN +popped -TRYAGAIN :1" {
		t.Errorf("the replies were %s", words)
	}
}

// A writer of whole blocks seldom stops between two commands.
func TestARefusalEndsOnceNoInputIsWaiting(t *testing.T) {
	d := driveAtRate(t, 1_000_000, "none")
	d.session.Receive([]byte("SET k busy\r\nSET k ne"), d.now)
	d.parse(NeedsInput)
	d.complete(refuseMarked)
	d.expect("-TRYAGAIN")
	if words := firstWords(d.serve("w", "SET k newer")); words != ":1" {
		t.Errorf("later writes got %s", words)
	}
}
