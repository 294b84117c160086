package link

import "testing"

func TestANoticeIsHeededOnceAndOnlyForItsOwnProcess(t *testing.T) {
	n := newNetwork(1, 2, false)
	earlier := n.nodes[1].mesh.OwnNotice()
	present, judge := n.boot(1, Key{1}).mesh.OwnNotice(), n.nodes[2].mesh
	if n.run(200 * ms); judge.Heed(earlier) || !judge.Connected(1) {
		t.Fatal("the notice of an earlier process was heeded")
	}
	if !judge.Heed(present) || judge.Connected(1) {
		t.Fatal("the notice left a session")
	}
	if n.run(200 * ms); !judge.Connected(1) {
		t.Fatal("the process is alive, and has got no new session")
	}
	if judge.Heed(present) {
		t.Error("the false notice was heeded again")
	}
}
