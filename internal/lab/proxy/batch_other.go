//go:build !linux

package proxy

import "golang.org/x/sys/unix"

// batch moves packets one system call at a time.
type batch struct {
	buffer [largestPacket]byte
}

// takeRuns does nothing, since only Linux carries a run of packets as one.
func takeRuns(int) {}

// receive visits up to a batch of the packets that wait at fd.
func (b *batch) receive(fd int, visit func(from uint16, data []byte)) {
	for range batchSize {
		size, source, err := unix.Recvfrom(fd, b.buffer[:], 0)
		from, ok := source.(*unix.SockaddrInet4)
		if err != nil || !ok {
			return
		}
		visit(uint16(from.Port), b.buffer[:size])
	}
}

// send returns how many of the packets the kernel took.
func (b *batch) send(fd int, packets []*packet) (sent int) {
	for _, p := range packets {
		if unix.Sendto(fd, p.data, 0, &unix.SockaddrInet4{Addr: loopback.As4(), Port: int(p.to)}) == nil {
			sent++
		}
	}
	return sent
}
