package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tarrow/holdfast/internal/logqueue"
)

// flushLimit is how long a node that is exiting waits for its log.
const flushLimit = 2 * time.Second

// nodeLog stands before standard error once the process is a node. Until then it is nil.
var nodeLog *logqueue.Queue

// logLevel is that of the node's log.
var logLevel slog.LevelVar

// startLog returns a node's logger, for which nothing waits. It also takes what libraries log.
func (c *ServeCommand) startLog() *slog.Logger {
	signal.Ignore(syscall.SIGPIPE) // or the node would die with the reader of its log
	var logger *slog.Logger
	nodeLog = logqueue.New(logqueue.Stderr(), func(lines uint64) {
		logger.Error("dropped lines of this log, because standard error took them too slowly", "lines", lines)
	})
	logger = slog.New(c.logHandler(nodeLog)).With("node", c.Name)
	slog.SetDefault(logger)
	return logger
}

func (c *ServeCommand) logHandler(out io.Writer) slog.Handler {
	logLevel.Set(c.LogLevel)
	options := &slog.HandlerOptions{Level: &logLevel}
	if c.LogFormat == "json" {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}

// finish reports a command's failure, if any, and exits with it. A node's goes through its
// log, since a failed node that waited for standard error would never be restarted.
func finish(parsed *kong.Context, err error) {
	if nodeLog != nil {
		parsed.Stderr = nodeLog
		parsed.Exit = func(status int) {
			nodeLog.Flush(flushLimit)
			os.Exit(status)
		}
		defer nodeLog.Flush(flushLimit)
	}
	parsed.FatalIfErrorf(err)
}
