package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/admin/history"
)

// moment is in Unix milliseconds, or is history.Latest.
type moment int64

// UnmarshalText demands a time zone, since a wrong guess would restore the wrong hour.
func (m *moment) UnmarshalText(text []byte) error {
	if string(text) == "latest" {
		*m = history.Latest
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		return fmt.Errorf("%q is neither latest nor a time with its zone, such as 2027-01-04T14:02:59Z or 2027-01-04T15:02:59.5+01:00", text)
	}
	*m = moment(parsed.Add(time.Millisecond - 1).UnixMilli())
	return nil
}

type rewindCommand struct {
	From     string `required:"" placeholder:"DIR" url:"" help:"The history's directory, or its s3:// URL."`
	To       moment `required:"" placeholder:"TIME" help:"A time such as 2027-01-04T14:02:59Z, by the cluster's clocks, or the word latest."`
	Out      string `required:"" placeholder:"DIR" url:"" help:"An empty or missing directory for the backup, or an s3:// URL."`
	Scratch  string `placeholder:"DIR" help:"Where to work. It needs room for up to a day of the log, and for the groups in hand. The default is the system's temporary directory."`
	Parallel uint16 `help:"The most groups to rebuild at once. The default is one for each core."`
}

func (*rewindCommand) Help() string {
	return "The backup holds every write that was acknowledged before the time, and none that was sent later than an uncertainty which is printed. " +
		"No command is in it in part. The history is only read, and no cluster is needed."
}

func (c *rewindCommand) Run(ctx context.Context) error {
	r := history.Rewinding{From: history.Dir(c.From), To: int64(c.To), Scratch: c.Scratch, Parallel: cmp.Or(int(c.Parallel), runtime.GOMAXPROCS(0))}
	return backup.Rewind(ctx, r, c.Out, os.Stdout)
}
