package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

// A600. This shows why a connection's publishing writes take turns. One connection sends scripts 1 and 2, and another 3 and 4.
// Scripts 1 and 4 share a key, and so do 2 and 3. Each connection is at the leader of its second script's group.
//
// Scripts that publish nothing run side by side, and commit as 4 before 1, and 2 before 3. Had they published, the order of the
// commits would demand that of their messages, and the order of each connection 1 before 2, and 3 before 4. No order does both.
func TestScriptsThatRunSideBySideCommitInACircle(t *testing.T) {
	for _, publish := range []bool{false, true} {
		a := newAnnouncing(t, level.Newest, 10*time.Millisecond)
		s := a.listen(0, "SUBSCRIBE", "news")
		script := func(number int) (text string) {
			if publish {
				text = publishing("PUBLISH", "news", number)
			}
			return text + fmt.Sprintf("redis.call('APPEND', KEYS[1], '%d')", number)
		}
		a.Leader(1).connect(everyGroup).send(operation{commands: [][]string{a.scriptIn(0, script(1)), a.scriptIn(1, script(2))}, blocks: true})
		a.Leader(0).connect(everyGroup).send(operation{commands: [][]string{a.scriptIn(1, script(3)), a.scriptIn(0, script(4))}, blocks: true})
		a.Run(AnswerWithin)

		var commits []string
		for _, key := range []string{a.Tag(0) + "k", a.Tag(1) + "k"} {
			commits = append(commits, strings.Fields(a.writer.Ask("GET", key).Reply)[1])
		}
		if isCircle := slices.Equal(commits, []string{"41", "23"}); isCircle == publish {
			t.Errorf("publish is %t, and the scripts commit as %v", publish, commits)
		}
		for _, pair := range append(commits, "12", "34") {
			first, second := slices.Index(s.got, int(pair[0]-'0')), slices.Index(s.got, int(pair[1]-'0'))
			if publish && (first < 0 || second < first) {
				t.Errorf("the messages %v do not keep the order %s", s.got, pair)
			}
		}
	}
}
