//go:build release

package release

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// network is a bridge with a name server, on which each container has a network namespace.
type network struct {
	t         *testing.T
	dir       string
	names     map[string]string
	server    *process
	addresses int // how many have been given out
}

const (
	subnet = "10.213.0."
	// imageUser is the Dockerfile's.
	imageUser = "65532:65532"
)

func newNetwork(t *testing.T) *network {
	t.Setenv("CGO_ENABLED", "0")
	n := &network{t: t, dir: t.TempDir(), names: map[string]string{}, addresses: 1}
	run(t, "testdata/network.sh", n.dir, subnet+"1", labtest.Binary(t))
	t.Cleanup(func() {
		shell(t, "ip -all netns delete; ip link delete bridge0; umount /etc/resolv.conf /run/netns -l")
	})
	n.server = background(t, "the name server", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
		"--local=/#/", "--addn-hosts="+n.path("hosts"), "--host-record=names.test,"+subnet+"1")
	eventually(t, "the name server", func() error {
		_, err := net.LookupHost("names.test")
		return err
	})
	return n
}

func (n *network) path(parts ...string) string { return filepath.Join(n.dir, filepath.Join(parts...)) }

func (n *network) newAddress() string {
	n.addresses++
	return subnet + strconv.Itoa(n.addresses)
}

// attach makes a host with an address. No name leads to it yet.
func (n *network) attach(host, address string) {
	shell(n.t, `ip netns add $1
		ip link add v$$ type veth peer name eth0 netns $1
		ip link set v$$ master bridge0 up
		ip -n $1 link set eth0 address $(printf 02:00:00:00:00:%02x ${2##*.}) up
		ip -n $1 link set lo up
		ip -n $1 address add $2/24 dev eth0`, host, address)
}

// detach removes a host, whose address is then silent.
func (n *network) detach(host string) {
	shell(n.t, "ip -n $1 link delete eth0; ip netns delete $1", host)
}

func (n *network) publish(name, address string) {
	n.names[name] = address
	var hosts []byte
	for name, address := range n.names {
		hosts = fmt.Appendln(hosts, address, name)
	}
	must(n.t, os.WriteFile(n.path("hosts"), hosts, 0o644))
	must(n.t, n.server.Process.Signal(syscall.SIGHUP))
}

// volume returns a directory that the image's user may write, and makes it if there is none.
func (n *network) volume(name string, inMemory bool) string {
	path := n.path("volumes", name)
	if inMemory {
		path = filepath.Join("/dev/shm", path)
	}
	shell(n.t, `mkdir -p "$1"; chown $2 "$1"`, path, imageUser)
	return path
}

// container returns the start of a command that runs a program as a container would.
// Each mount is SOURCE:TARGET:ro or SOURCE:TARGET:rw.
func (n *network) container(host, user string, mounts, env []string) []string {
	args := []string{"ip", "netns", "exec", host, "unshare", "--pid", "--kill-child", source(n.t, "test/release/testdata/container.sh"),
		n.path("image"), user, strings.Join(mounts, ",")}
	return append(args, env...)
}

// terminate sends SIGTERM to each container's first process, which must then exit with status 0.
func (n *network) terminate(containers ...*process) {
	for _, p := range containers {
		shell(n.t, "kill $(ps -o pid= --ppid $1)", strconv.Itoa(p.Process.Pid))
	}
	for _, p := range containers {
		eventually(n.t, "a container that got SIGTERM", p.succeeded)
	}
}

// crash kills a container's first process, and so all the others.
func (n *network) crash(p *process) {
	shell(n.t, "kill -KILL $(ps -o pid= --ppid $1)", strconv.Itoa(p.Process.Pid))
	<-p.ended
}
