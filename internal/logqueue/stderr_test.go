package logqueue

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const childVariable, childLogBytes = "LOGQUEUE_TEST_FLUSH", 900 << 10

// A child logs more than a pipe or a socket holds, waits as long as it is told for that to be read, and panics.
func TestMain(m *testing.M) {
	if limit, err := time.ParseDuration(os.Getenv(childVariable)); err == nil {
		queue := New(Stderr(), func(uint64) {})
		_, _ = queue.Write(bytes.Repeat([]byte{0}, childLogBytes))
		queue.Flush(limit)
		panic("staged")
	}
	m.Run()
}

func socketPair() (reader, writer *os.File, _ error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer"), nil
}

// eachChild starts one for each kind of log, and requires it to exit once use has returned.
func eachChild(t *testing.T, flush string, use func(t *testing.T, log io.Reader)) {
	for name, open := range map[string]func() (_, _ *os.File, _ error){"pipe": os.Pipe, "socket": socketPair} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := open()
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			child := exec.CommandContext(ctx, os.Args[0])
			child.Env, child.Stderr = append(os.Environ(), childVariable+"="+flush), writer
			if err := child.Start(); err != nil {
				t.Fatal(err)
			}
			writer.Close()
			use(t, reader)
			if err := child.Wait(); child.ProcessState.ExitCode() != 2 {
				t.Errorf("the process did not exit by its panic: %v", err)
			}
		})
	}
}

func TestAProcessThatPanicsExitsThoughNobodyReadsItsLog(t *testing.T) {
	eachChild(t, "100ms", func(*testing.T, io.Reader) {})
}

func TestALateReaderGetsTheWholeLog(t *testing.T) {
	eachChild(t, "1m", func(t *testing.T, log io.Reader) {
		time.Sleep(100 * time.Millisecond)
		if text, err := io.ReadAll(log); bytes.Count(text, []byte{0}) != childLogBytes {
			t.Errorf("read %d bytes, and %v", len(text), err)
		}
	})
}
