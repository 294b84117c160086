package logqueue

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// stderrPatience is how long one write waits for a socket, and how long a line waits before its next try.
const stderrPatience = 10 * time.Millisecond

// Stderr keeps writes to standard error from waiting for its reader, and returns a writer that does wait.
// Go's runtime writes a panic's trace there with all else stopped, so a process that waited would neither work nor exit.
// Files and terminals are left as they are, as is whatever cannot be changed.
func Stderr() io.Writer {
	switch info, err := os.Stderr.Stat(); {
	case err != nil:
	case info.Mode()&fs.ModeSocket != 0: // it has room for only a few hundred of the runtime's tiny writes
		timeout := unix.NsecToTimeval(int64(stderrPatience))
		_ = unix.SetsockoptTimeval(unix.Stderr, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout)
	case info.Mode()&fs.ModeNamedPipe != 0:
		// Where the pipe can be opened again, its other writers are spared the change.
		if own, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			_, _ = unix.Dup2(own, unix.Stderr), unix.Close(own)
		}
		_ = unix.SetNonblock(unix.Stderr, true)
	}
	return patientWriter{os.Stderr}
}

// patientWriter tries again for as long as there is no room.
type patientWriter struct{ io.Writer }

func (w patientWriter) Write(lines []byte) (written int, err error) {
	for {
		n, err := w.Writer.Write(lines[written:])
		if written += n; !errors.Is(err, unix.EAGAIN) {
			return written, err
		}
		time.Sleep(stderrPatience)
	}
}
