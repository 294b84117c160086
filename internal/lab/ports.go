package lab

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

var loopback = [4]byte{127, 0, 0, 1}

// Ports come from below the range that the system gives to outgoing
// connections, so nothing takes a killed node's port before it is back.
const (
	firstPort  = 12000
	blockPorts = 50
	blocks     = 400
)

// ports hands out port numbers that are free for both TCP and UDP. Labs that
// run at once never get the same one: each claims a whole block, by listening
// on its first port, and the claim ends with the process.
type ports struct {
	claims    []net.Listener
	next, end uint16
}

// ReservePort returns a port for some other program, which no lab and no outgoing connection takes until it is released.
func ReservePort() (port uint16, release func(), _ error) {
	var p ports
	port, err := p.take()
	return port, p.release, err
}

func (p *ports) take() (uint16, error) {
	for {
		if p.next == p.end && !p.claim() {
			return 0, errors.New("no loopback port from 12000 to 31999 can be opened; stop another lab, or raise ulimit -n")
		}
		port := p.next
		p.next++
		if free(port) {
			return port, nil
		}
	}
}

func (p *ports) claim() bool {
	for _, block := range rand.Perm(blocks) {
		first := uint16(firstPort + block*blockPorts)
		if claim, err := net.Listen("tcp", address(first)); err == nil {
			p.claims, p.next, p.end = append(p.claims, claim), first+1, first+blockPorts
			return true
		}
	}
	return false
}

func (p *ports) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

// free reports whether no other program holds the port.
func free(port uint16) bool {
	// A child forked meanwhile would keep the probes open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return binds(syscall.SOCK_STREAM, port) && binds(syscall.SOCK_DGRAM, port)
}

func binds(kind int, port uint16) bool {
	probe, err := syscall.Socket(syscall.AF_INET, kind, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(probe)
	return syscall.Bind(probe, &syscall.SockaddrInet4{Addr: loopback, Port: int(port)}) == nil
}

func address(port uint16) string {
	return netip.AddrPortFrom(netip.AddrFrom4(loopback), port).String()
}
