package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/sim"
)

// The write joins the slow queue behind one and a half seconds of costly ones.
func TestAWriteInTheSlowQueueIsRecalled(t *testing.T) {
	for _, atLeader := range []bool{false, true} {
		for name, late := range map[string]*client{"late": {waited: 1500 * time.Millisecond}, "abandoned": {}} {
			c, leader, origin := startSlowLeader(t, 40*time.Millisecond)
			if atLeader {
				origin = leader
			}
			leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
			padding := strings.Repeat("x", 10_000) // so that no two share a turn
			var ahead []*sim.Call
			for range 30 {
				ahead = append(ahead, leader.Submit("SETRANGE", "large", "0", padding))
			}
			write, _ := kv.Prepare([][]byte{[]byte("APPEND"), []byte("large"), []byte(padding)})
			origin.Do(func(h *core.Core) { h.Origin.Submit(write, late) })
			c.Run(700 * time.Millisecond)
			late.gone = name == "abandoned"
			c.Run(3 * time.Second)

			if length := leader.Ask("STRLEN", "large").Reply; length != fmt.Sprintf(":%d\r\n", largeBytes) || endingsOf(ahead).served != len(ahead) {
				t.Errorf("after a write that was %s at %s, the length is %q; the others ended as %+v", name, origin.Name, length, endingsOf(ahead))
			}
			if !late.gone && late.reply != string(core.ReplyBusy) {
				t.Errorf("%s answered %q", origin.Name, late.reply)
			}
		}
	}
}
