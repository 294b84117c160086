package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// The backup marks its cut, and is never heard of again. All that doctor and the metrics know comes from the status.
func TestANodeNamesTheBackupWhoseCutItHolds(t *testing.T) {
	nodes, cut := serveThree(t), entry.Cut{Backup: 7_654_321_987_654_321}
	var holder *failingNode
	await(t, "a cut", func() bool {
		return slices.ContainsFunc(nodes, func(n *failingNode) bool {
			pauses, err := n.PauseWrites([]cluster.GroupID{0}, time.Second)
			if holder = n; err == nil {
				cut.Try++
				_, err = n.MarkCut(t.Context(), pauses, cut)
			}
			return err == nil
		})
	})
	text, err := json.Marshal(holder.Status())
	check(t, err)
	var symptom error
	if !strings.Contains(string(text), fmt.Sprint(cut.Backup)) {
		symptom = errors.New("the status says nothing of the cut")
	}
	knownbug.Expect(t, "O1415", symptom)
}
