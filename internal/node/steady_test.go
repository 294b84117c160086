package node

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

type clockAhead struct{ systemClock }

func (clockAhead) Wall() time.Time { return time.Now().Add(time.Hour) }

// The wall clock jumps while the node is down. Only an operator can say that it is right.
func TestTheSteadyTimeOutlastsAFailureAndAStop(t *testing.T) {
	o := optionsAlone(t, SystemClock())
	var err error
	if o.SealDir, err = os.MkdirTemp("/dev/shm", "seals"); err != nil {
		t.Skip("there is no memory for a seal:", err)
	}
	defer os.RemoveAll(o.SealDir)
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	accepts := false
	run := func(command, want string, fails bool) {
		t.Helper()
		n, err := Start(o)
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		if accepts {
			if err := n.AcceptClock(); err != nil {
				t.Fatal(err)
			}
		}
		request, _ := kv.Prepare(bytes.Fields([]byte(command)))
		for reply := "-"; reply != want; { // an error says that a slow machine has yet to elect its leader
			if reply[0] != '-' {
				t.Fatalf("%s gave %q, want %q", command, reply, want)
			}
			replies := make(chan string, 1)
			n.Submit(&Call{Request: request, Done: func(reply []byte) { replies <- string(reply) }})
			reply = <-replies
		}
		for fails && n.store.SteadyRecord().At == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if fails {
			n.spawn(func() error { return errors.New("a staged failure") })
			<-n.Failed()
		}
	}
	run("SET offer v EX 600", "+OK\r\n", true)
	o.Clock = clockAhead{}
	run("EXISTS offer", ":1\r\n", false)
	run("EXISTS offer", ":1\r\n", false)
	accepts = true
	run("EXISTS other", ":0\r\n", false)
	accepts = false
	run("EXISTS offer", ":0\r\n", false)
}
