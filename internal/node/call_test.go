package node

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
)

func TestACallsDeadlineCountsFromItsArrival(t *testing.T) {
	n := startAlone(t, SystemClock())
	increment := func(arrived time.Time) string {
		request, _ := kv.Prepare(bytes.Fields([]byte("INCR x")))
		replies := make(chan string, 1)
		n.Submit(&Call{Request: request, Arrived: arrived, Done: func(reply []byte) { replies <- string(reply) }})
		return <-replies
	}
	late, prompt := increment(time.Now().Add(-core.Deadline)), increment(time.Now())
	if !strings.HasPrefix(late, "-TRYAGAIN") || prompt != ":1\r\n" {
		t.Errorf("a write with no time left got %q, and the next one %q", late, prompt)
	}
}
