package proxy

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A run is packets of one size for one port, save that the last may be shorter. The kernel carries it as one
// packet, as it does between nodes that have no proxy. These are its bounds on a run.
const (
	maxRunPackets = 64
	maxRunBytes   = 65_000
)

// batch moves many runs with one system call.
type batch struct {
	headers  [batchSize]header
	names    [batchSize]unix.RawSockaddrInet4
	controls [batchSize]control
	vectors  [batchSize][maxRunPackets]unix.Iovec
	buffers  [batchSize][largestPacket]byte
	singly   bool // the kernel has refused a run
}

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	length uint32
}

// control gives the size of a run's packets.
type control struct {
	unix.Cmsghdr
	size [8]byte
}

// takeRuns asks that runs reach a socket whole. If the kernel is too old for that, it cuts them up.
func takeRuns(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) }

// begin empties a header.
func (b *batch) begin(i int) {
	b.headers[i].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&b.names[i])), Namelen: unix.SizeofSockaddrInet4,
		Iov: &b.vectors[i][0], Control: (*byte)(unsafe.Pointer(&b.controls[i])),
	}
}

// extend adds some bytes to a header.
func (b *batch) extend(i int, data []byte) {
	vector := &b.vectors[i][b.headers[i].Iovlen]
	vector.Base = unsafe.SliceData(data)
	vector.SetLen(len(data))
	b.headers[i].Iovlen++
}

// port returns the bytes of a port, which are in network order.
func (b *batch) port(i int) []byte { return (*[2]byte)(unsafe.Pointer(&b.names[i].Port))[:] }

// call returns how many of the first count headers the kernel dealt with.
func (b *batch) call(number uintptr, fd, count int) (int, unix.Errno) {
	done, _, errno := unix.Syscall6(number, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[0])), uintptr(count), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(done), 0
}

// receive visits the packets of up to a batch of the runs that wait at fd.
func (b *batch) receive(fd int, visit func(from uint16, data []byte)) {
	for i := range batchSize {
		b.begin(i)
		b.extend(i, b.buffers[i][:])
		b.headers[i].SetControllen(unix.CmsgSpace(4))
	}
	count, _ := b.call(unix.SYS_RECVMMSG, fd, batchSize)
	for i, h := range b.headers[:count] {
		from, run, c := binary.BigEndian.Uint16(b.port(i)), b.buffers[i][:h.length], &b.controls[i]
		if h.Controllen == 0 || c.Level != unix.SOL_UDP || c.Type != unix.UDP_GRO {
			visit(from, run)
			continue
		}
		for data := range slices.Chunk(run, int(binary.NativeEndian.Uint32(c.size[:]))) {
			visit(from, data)
		}
	}
}

// send returns how many of the packets the kernel took.
func (b *batch) send(fd int, packets []*packet) (sent int) {
	for len(packets) > 0 {
		count := 0
		for rest := packets; len(rest) > 0 && count < batchSize; count++ {
			rest = rest[b.fill(count, rest):]
		}
		done, errno := b.call(unix.SYS_SENDMMSG, fd, count)
		if errno != 0 && errno != unix.EAGAIN && errno != unix.ENOBUFS && b.headers[0].Iovlen > 1 {
			b.singly = true
			continue
		}
		for _, h := range b.headers[:max(done, 1)] {
			if packets = packets[h.Iovlen:]; done > 0 {
				sent += int(h.Iovlen)
			}
		}
	}
	return sent
}

// fill gives a header the run with which some packets begin, and returns how many it has.
func (b *batch) fill(i int, packets []*packet) (count int) {
	to, size := packets[0].to, len(packets[0].data)
	b.begin(i)
	b.names[i] = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: loopback.As4()}
	binary.BigEndian.PutUint16(b.port(i), to)
	b.extend(i, packets[0].data)
	for count = 1; count < min(len(packets), maxRunPackets) && (count+1)*size <= maxRunBytes && !b.singly; count++ {
		next := packets[count]
		if next.to != to || len(next.data) == 0 || len(next.data) > size || len(packets[count-1].data) < size {
			break
		}
		b.extend(i, next.data)
	}
	if c := &b.controls[i]; count > 1 {
		c.Level, c.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		c.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(c.size[:], uint16(size))
		b.headers[i].SetControllen(unix.CmsgSpace(2))
	}
	return count
}
