//go:build release

package release

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// TestMain starts the tests again in new namespaces, whose processes, mounts and networks all end with them.
func TestMain(m *testing.M) {
	const isolated = "HOLDFAST_ISOLATED"
	if os.Getenv(isolated) != "" {
		os.Exit(m.Run())
	}
	// The shell stays, as the first process, to reap orphans.
	args := []string{"unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c",
		`ip link set lo up && mount -t tmpfs none /dev/shm && "$@"; exit`, "sh"}
	env := append(os.Environ(), isolated+"=1", "GOPROXY=off")
	fmt.Println(syscall.Exec("/usr/bin/unshare", append(args, os.Args...), env))
	os.Exit(1)
}

// source returns the absolute path of a file of the repository.
func source(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("../..", name))
	must(t, err)
	return path
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.Command(args[0], args[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, output)
	}
	return string(output)
}

func shell(t *testing.T, script string, args ...string) string {
	t.Helper()
	return run(t, append([]string{"sh", "-ec", script, "sh"}, args...)...)
}

func eventually(t *testing.T, what string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

// process is a program that runs beside a test.
type process struct {
	*exec.Cmd
	ended chan struct{}
}

// background starts a program that lasts no longer than the test. If the test fails, the end of its output is shown.
func background(t *testing.T, name string, args ...string) *process {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	p := &process{exec.Command(args[0], args[1:]...), make(chan struct{})}
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	must(t, p.Start())
	go func() {
		_ = p.Wait() // ProcessState has the outcome
		close(p.ended)
	}()
	t.Cleanup(func() {
		select {
		case <-p.ended:
		default:
			_ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL) // it may have ended just now
			<-p.ended
		}
		if t.Failed() {
			t.Logf("the output of %s ends:\n%s", name, run(t, "tail", "-n", "12", log.Name()))
		}
	})
	return p
}

// succeeded returns nil once the process has exited with status 0.
func (p *process) succeeded() error {
	select {
	case <-p.ended:
		if p.ProcessState.Success() {
			return nil
		}
		return fmt.Errorf("it ended with %s", p.ProcessState)
	default:
		return fmt.Errorf("process %d is still running", p.Process.Pid)
	}
}
