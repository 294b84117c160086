package kv

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// watchAt returns a client that has watched a key in a group, and queued a write of it.
func watchAt(g *group, key string) *connection {
	c := &connection{submit: g.submit}
	for _, words := range [][]string{{"WATCH", key}, {"MULTI"}, {"SET", key, "late"}} {
		c.do(words)
	}
	return c
}

func (c *connection) wantAbortAt(g *group) {
	g.t.Helper()
	c.submit = g.submit
	if reply := format(decodeReply(g.t, c.do([]string{"EXEC"}))); reply != "nil" {
		g.t.Errorf("EXEC gives %s", reply)
	}
}

// The group goes back to before the lost commands. It had leapt further when the key was watched, if it had gone back before.
func TestAWatchSeesChangesAcrossAnAcceptedLoss(t *testing.T) {
	for name, stage := range map[string]struct {
		kept, lost, later []string
		wentBackBefore    bool
	}{
		"absent, and then set":           {lost: []string{"INCR {t}n"}, later: []string{"SET {t}k v"}},
		"absent, and came and went":      {lost: []string{"INCR {t}n", "INCR {t}n"}, later: []string{"SET {t}k v", "DEL {t}k"}},
		"removed, and back":              {kept: []string{"SET {t}k v"}, lost: []string{"DEL {t}k"}},
		"set again at the same version":  {lost: []string{"SET {t}k lost"}, later: []string{"SET {t}k v"}},
		"came and went after two losses": {later: []string{"SET {t}k v", "DEL {t}k"}, wentBackBefore: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			run := func(commands []string) {
				for _, command := range commands {
					g.do(strings.Fields(command)...)
				}
			}
			run(stage.kept)
			disk := g.snapshot()
			if run(stage.lost); stage.wentBackBefore {
				g.machine.Leap(1000)
			}
			client := watchAt(g, "{t}k")
			g.open(disk)
			g.machine.Leap(0)
			run(stage.later)
			client.wantAbortAt(g)
		})
	}
}

func TestAWatchSeesChangesAfterAMendTakesItsSlotBack(t *testing.T) {
	h := newHandover(t)
	h.begin()
	h.catchUp()
	beforeRelease := h.source.snapshot()
	h.finish()
	for range 5 {
		h.target.do("INCR", "{t}n")
	}
	client := watchAt(h.target, "{t}k")
	h.source.open(beforeRelease)
	h.report(HaltMoves(h.From, h.Groups, 2))
	h.report(AssignSlots(h.From, 2, (&cluster.Config{Groups: h.Groups}).FirstSlots().Ranges()))
	h.source.want("OK", "SET", "{t}k", "v")
	h.source.want("1", "DEL", "{t}k")
	for range 10 {
		h.source.do("INCR", "{t}n")
	}
	client.wantAbortAt(h.source)
}
