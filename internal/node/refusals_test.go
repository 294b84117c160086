package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/core"
)

func TestRefusingANodeThatMayHaveJustJoinedIsNoError(t *testing.T) {
	for unlisted, want := range map[bool]string{true: "level=WARN", false: "level=ERROR"} {
		var log strings.Builder
		logRefusal(slog.New(slog.NewTextHandler(&log, nil)), core.Refusal{Node: "#6", Unlisted: unlisted})
		if !strings.Contains(log.String(), want) {
			t.Errorf("the log has %q; want %s", log.String(), want)
		}
	}
}
