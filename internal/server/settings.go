package server

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/node"
)

// settings are the flags that CONFIG SET can change.
func settings(o Options, n *node.Node) []session.Setting {
	all := []session.Setting{
		rateSetting("snapshot-rate", o.SnapshotBytesPerSecond, n.SetSnapshotRate),
		rateSetting("scrub-rate", o.ScrubBytesPerSecond, n.SetScrubRate),
	}
	if o.LogLevel == nil {
		return all
	}
	return append(all, session.Setting{
		Name: "loglevel",
		Get:  func() string { return strings.ToLower(o.LogLevel.Level().String()) },
		Set: func(text string) error {
			var level slog.Level
			if level.UnmarshalText([]byte(text)) != nil {
				return errors.New("debug, info, warn or error")
			}
			o.LogLevel.Set(level)
			return nil
		},
	})
}

func rateSetting(name string, bytesPerSecond int64, apply func(bytesPerSecond int64)) session.Setting {
	var now atomic.Int64
	now.Store(bytesPerSecond >> 20)
	return session.Setting{
		Name: name,
		Get:  func() string { return fmt.Sprint(now.Load()) },
		Set: func(text string) error {
			mebibytes, err := strconv.ParseInt(text, 10, 32)
			if err != nil || mebibytes < 1 {
				return errors.New("a whole number of MiB a second, from 1")
			}
			now.Store(mebibytes)
			apply(mebibytes << 20)
			return nil
		},
	}
}
