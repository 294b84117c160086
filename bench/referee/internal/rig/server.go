package rig

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/system"
)

// server is one node's process, across restarts. Faults may overlap, so kills
// and pauses are counted, and the last to end undoes them.
type server struct {
	*system.Node
	sys system.System
	log string

	mu            sync.Mutex
	proc          *os.Process // nil when not running
	exited        chan struct{}
	booted        bool
	kills, pauses int
	pastCPU       time.Duration
	peakRSSKiB    int
	crashes       []string
}

// start needs s.mu.
func (s *server) start() error {
	log, err := os.OpenFile(s.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.Host.Command(s.sys.Argv(s.Node, !s.booted)...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.proc, s.exited, s.booted = cmd.Process, exited, true
	if s.pauses > 0 {
		s.signal(syscall.SIGSTOP)
	}
	go func() {
		err := cmd.Wait()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.proc = nil
		s.pastCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		if s.kills == 0 {
			s.crashes = append(s.crashes, fmt.Sprintf("%s: %v: %s", s.Name, err, lastWords(s.log)))
		}
		close(exited)
	}()
	return nil
}

func (s *server) signal(sig syscall.Signal) {
	if s.proc != nil {
		_ = s.proc.Signal(sig) // fails only if it has just exited
	}
}

// kill returns when the process is gone.
func (s *server) kill() {
	s.usage()
	s.mu.Lock()
	s.kills++
	s.signal(syscall.SIGKILL)
	exited := s.exited
	s.mu.Unlock()
	if exited != nil {
		<-exited
	}
}

// revive undoes a kill, or starts the server for the first time.
func (s *server) revive() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kills = max(0, s.kills-1); s.kills > 0 {
		return nil
	}
	return s.start()
}

func (s *server) pause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pauses++
	s.signal(syscall.SIGSTOP)
}

func (s *server) resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pauses--; s.pauses == 0 {
		s.signal(syscall.SIGCONT)
	}
}

func (s *server) running() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.proc != nil
}

func (s *server) crashLog() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crashes
}

var (
	highWater = regexp.MustCompile(`VmHWM:\s*(\d+)`)
	panicLine = regexp.MustCompile(`(?m)^(panic|fatal error):.*`)
)

// usage is the CPU time and peak memory of all this node's processes so far.
func (s *server) usage() (cpu time.Duration, peakRSSKiB int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cpu = s.pastCPU
	if s.proc != nil {
		cpu += cpuTime(s.proc.Pid)
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.proc.Pid))
		if m := highWater.FindSubmatch(status); m != nil {
			kib, _ := strconv.Atoi(string(m[1]))
			s.peakRSSKiB = max(s.peakRSSKiB, kib)
		}
	}
	return cpu, s.peakRSSKiB
}

// cpuTime is utime plus stime, which Linux gives in hundredths of a second.
func cpuTime(pid int) time.Duration {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) < 13 {
		return 0
	}
	user, _ := strconv.Atoi(fields[11])
	kernel, _ := strconv.Atoi(fields[12])
	return time.Duration(user+kernel) * 10 * time.Millisecond
}

// lastWords is a log's last panic, or else its last line.
func lastWords(path string) string {
	data, _ := os.ReadFile(path)
	text := strings.TrimSpace(string(data))
	line := text[strings.LastIndexByte(text, '\n')+1:]
	if panics := panicLine.FindAllString(text, -1); len(panics) > 0 {
		line = panics[len(panics)-1]
	}
	return fmt.Sprintf("%.300s", line)
}
