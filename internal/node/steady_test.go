package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

type clockAhead struct{ systemClock }

func (clockAhead) Wall() time.Time { return time.Now().Add(time.Hour) }

// runOnce starts a node, and stops it once a command has had its reply. The function is given the node after that reply.
func runOnce(t *testing.T, o Options, command, want string, then func(*Node)) {
	t.Helper()
	n, err := Start(o)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	request, _ := kv.Prepare(bytes.Fields([]byte(command)))
	for reply := "-"; reply != want; { // an error says that a slow machine has yet to elect its leader
		if reply[0] != '-' {
			t.Fatalf("%s gave %q, want %q", command, reply, want)
		}
		replies := make(chan string, 1)
		n.Submit(&Call{Request: request, Done: func(reply []byte) { replies <- string(reply) }})
		reply = <-replies
	}
	if then != nil {
		then(n)
	}
}

func initializedWithSeal(t *testing.T) Options {
	o := optionsAlone(t, SystemClock())
	var err error
	if o.SealDir, err = os.MkdirTemp("/dev/shm", "seals"); err != nil {
		t.Skip("there is no memory for a seal:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(o.SealDir) })
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	return o
}

func awaitSavedSteady(n *Node) {
	for began := time.Now(); time.Since(began) < 10*watchEvery; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(n.options.DataDir, "STEADY")); err == nil {
			return
		}
	}
}

// The wall clock jumps while the node is down. Only an operator can say that it is right.
// setOffer gives a key an absolute deadline, which shows what the group takes the date to be.
func setOffer() string { return fmt.Sprint("SET offer v EXAT ", time.Now().Unix()+600) }

func TestTheSteadyTimeOutlastsAFailureAndAStop(t *testing.T) {
	o := initializedWithSeal(t)
	runOnce(t, o, setOffer(), "+OK\r\n", func(n *Node) {
		for n.store.SteadyRecord(0, true).At == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		n.spawn(func() error { return errors.New("a staged failure") })
		<-n.Failed()
	})
	o.Clock = clockAhead{}
	runOnce(t, o, "EXISTS offer", ":1\r\n", nil)
	runOnce(t, o, "EXISTS offer", ":1\r\n", nil)
	runOnce(t, o, "EXISTS other", ":0\r\n", func(n *Node) {
		if err := n.AcceptClock(); err != nil {
			t.Fatal(err)
		}
	})
	runOnce(t, o, "EXISTS offer", ":0\r\n", nil)
}

// A container that is made anew has lost its seal, though its machine has not rebooted.
func TestTheSteadyTimeOutlastsTheLossOfTheSeal(t *testing.T) {
	o := optionsAlone(t, SystemClock())
	o.SealDir = t.TempDir()
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	runOnce(t, o, setOffer(), "+OK\r\n", awaitSavedSteady)
	o.Clock, o.SealDir = clockAhead{}, t.TempDir()
	runOnce(t, o, "EXISTS offer", ":1\r\n", nil)
}

// The last release accepts the clocks at an orderly stop, by removing the record beside the seal.
func TestClocksThatTheLastReleaseAcceptedStaySo(t *testing.T) {
	o := initializedWithSeal(t)
	runOnce(t, o, setOffer(), "+OK\r\n", awaitSavedSteady)
	records, _ := filepath.Glob(filepath.Join(o.SealDir, "*.steady"))
	if len(records) != 1 || os.Remove(records[0]) != nil {
		t.Fatalf("the records beside the seal are %v", records)
	}
	o.Clock = clockAhead{}
	runOnce(t, o, "EXISTS offer", ":0\r\n", nil)
}
