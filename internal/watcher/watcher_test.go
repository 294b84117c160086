package watcher

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const secret = "the parent has died"

func TestMain(m *testing.M) {
	if Main(); os.Args[0] == "parent" {
		beParent(netip.MustParseAddrPort(os.Args[1]))
	}
	os.Exit(m.Run())
}

// beParent starts a watcher, and then does what each line of its input says, and repeats the line.
func beParent(to netip.AddrPort) {
	w, err := Start()
	if err != nil || w.Tell(Orders{Packet: []byte(secret), From: to.Addr(), To: []netip.AddrPort{to}}) != nil {
		os.Exit(1)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); fmt.Println(input.Text()) {
		switch input.Text() {
		case "panic":
			panic("as asked")
		case "close the pipe":
			w.orders.(io.Closer).Close()
			<-w.Ended()
		case "grow":
			memory, _ := syscall.Mmap(-1, 0, 1<<30, syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
			for i := 0; i < 1<<30; i += 4096 {
				memory[i] = 1
			}
		}
	}
	os.Exit(0)
}

type parent struct {
	*exec.Cmd
	input  io.Writer
	output *bufio.Scanner
	peer   *net.UDPConn
}

func startParent(t *testing.T) *parent {
	peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	program, _ := os.Executable()
	p := &parent{Cmd: &exec.Cmd{Path: program, Args: []string{"parent", peer.LocalAddr().String()}}, peer: peer}
	p.input, _ = p.StdinPipe()
	output, _ := p.StdoutPipe()
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Process.Kill(); p.Wait(); peer.Close() })
	p.output = bufio.NewScanner(output)
	p.do("nothing")
	return p
}

func (p *parent) do(what string) {
	fmt.Fprintln(p.input, what)
	p.output.Scan()
}

func (p *parent) reportedWithin(limit time.Duration) bool {
	packet := make([]byte, 100)
	p.peer.SetReadDeadline(time.Now().Add(limit))
	size, _ := p.peer.Read(packet)
	return string(packet[:max(0, size)]) == secret
}

func TestAPanicIsReportedMoreThanOnce(t *testing.T) {
	p := startParent(t)
	p.do("panic")
	for count := range 3 {
		if !p.reportedWithin(time.Minute) {
			t.Fatalf("only %d packets came", count)
		}
	}
}

func TestALiveParentIsNotReported(t *testing.T) {
	p := startParent(t)
	p.Process.Signal(syscall.SIGSTOP)
	if p.reportedWithin(200 * time.Millisecond) {
		t.Error("a packet came for a parent that was only stopped")
	}
	p.Process.Signal(syscall.SIGCONT)
	if p.do("close the pipe"); p.reportedWithin(50 * time.Millisecond) {
		t.Error("a packet came for a parent that had only closed its pipe")
	}
}

func TestALargeParentIsReportedBeforeItsMemoryIsFreed(t *testing.T) {
	// On a busy machine the watcher may lose the race, but without the futex it could never win.
	for range 5 {
		p := startParent(t)
		p.do("grow")
		killed, gone := time.Now(), make(chan time.Duration)
		go func() { p.output.Scan(); gone <- time.Since(killed) }()
		if p.Process.Kill(); !p.reportedWithin(time.Minute) {
			t.Fatal("no packet came")
		}
		reported, closed := time.Since(killed), <-gone
		if t.Logf("reported after %v; its files closed after %v", reported, closed); reported < closed || runtime.GOOS != "linux" {
			return
		}
	}
	t.Error("the packet always came after the parent's files had closed")
}
