package link

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// subnet gives a network namespace the address 10.9.0.1 on a cable to which no other host is attached.
const subnet = `ip link set lo up && ip link add near type veth peer name far && ip link set far up &&
	ip address add 10.9.0.1/24 dev near && ip link set near up`

// onEmptySubnet reports whether the test is in such a namespace. If it is not, it runs the test again in one.
func onEmptySubnet(t *testing.T) bool {
	const variable = "HOLDFAST_TEST_SUBNET"
	if os.Getenv(variable) != "" {
		return true
	}
	if output, err := exec.Command("unshare", "-rn", "sh", "-c", subnet).CombinedOutput(); err != nil {
		t.Skipf("this machine gives no network namespace: %v: %s", err, output)
	}
	again := exec.Command("unshare", "-rn", "sh", "-c", subnet+` && exec "$0" "$1"`, os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return false
}

func TestDeadHostsDoNotFillTheKernelsSendBuffer(t *testing.T) {
	if !onEmptySubnet(t) {
		return
	}
	sender, busy, idle := listen(t, "0.0.0.0:0"), listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	sender.Answers = func(to netip.AddrPort) bool { return to == loopback(busy) }
	if err := unix.SetsockoptInt(sender.endpoint.socket, unix.SOL_SOCKET, unix.SO_SNDBUF, usualSendBuffer/2); err != nil {
		t.Fatal(err)
	}
	for range 200 {
		for host := range 5 {
			sender.Queue(deadHost(host), make([]byte, maxPacket))
		}
		sender.Flush()
	}
	if held, size := sender.endpoint.sendBuffer(); held == 0 || held > size/2 {
		t.Fatalf("the dead hosts hold %d of the buffer's %d bytes, want some, and at most half", held, size)
	}
	for _, living := range []*Socket{busy, idle} {
		sender.Queue(loopback(living), []byte("heartbeat"))
		sender.Flush()
		expectWoken(t, living)
	}
}

func TestTheKernelKeepsTheHardwareAddressOfAPeerThatAnswers(t *testing.T) {
	if !onEmptySubnet(t) {
		return
	}
	ip := func(format string, values ...any) string {
		output, err := exec.Command("ip", strings.Fields(fmt.Sprintf(format, values...))...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return string(output)
	}
	answering, silent := deadHost(0), deadHost(1) // every probe of either is lost
	sender := listen(t, "0.0.0.0:0")
	sender.Answers = func(to netip.AddrPort) bool { return to == answering }
	for _, peer := range []netip.AddrPort{answering, silent} {
		ip("neighbour add %s lladdr 02:00:00:00:00:01 dev near nud stale", peer.Addr())
	}
	// The kernel waits five seconds for word of a stale address, and then begins to probe it.
	for peer, reachable := range map[netip.AddrPort]bool{answering: true, silent: false} {
		state := "DELAY"
		for strings.Contains(state, "DELAY") {
			time.Sleep(100 * time.Millisecond)
			sender.Queue(answering, []byte("heartbeat"))
			sender.Queue(silent, []byte("heartbeat"))
			sender.Flush()
			state = ip("neighbour show %s", peer.Addr())
		}
		if strings.Contains(state, "REACHABLE") != reachable {
			t.Errorf("the kernel says %q of a peer whose answering is %v", state, reachable)
		}
	}
}
