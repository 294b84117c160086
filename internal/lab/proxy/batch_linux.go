package proxy

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batch moves many packets with one system call.
type batch struct {
	headers [batchSize]header
	names   [batchSize]unix.RawSockaddrInet4
	vectors [batchSize]unix.Iovec
	buffers [batchSize][largestPacket]byte
}

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	length uint32
}

func (b *batch) point(i int, data []byte) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	b.headers[i].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&b.names[i])), Namelen: unix.SizeofSockaddrInet4,
		Iov: &b.vectors[i], Iovlen: 1,
	}
}

// port returns the bytes of a port, which are in network order.
func (b *batch) port(i int) []byte { return (*[2]byte)(unsafe.Pointer(&b.names[i].Port))[:] }

// call returns how many of the first count headers the kernel dealt with.
func (b *batch) call(number uintptr, fd, count int) int {
	done, _, errno := unix.Syscall6(number, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[0])), uintptr(count), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(done)
}

// receive visits up to a batch of the packets that wait at fd.
func (b *batch) receive(fd int, visit func(from uint16, data []byte)) {
	for i := range batchSize {
		b.point(i, b.buffers[i][:])
	}
	for i := range b.call(unix.SYS_RECVMMSG, fd, batchSize) {
		visit(binary.BigEndian.Uint16(b.port(i)), b.buffers[i][:b.headers[i].length])
	}
}

// send returns how many of the packets the kernel took.
func (b *batch) send(fd int, packets []*packet) (sent int) {
	for len(packets) > 0 {
		count := min(len(packets), batchSize)
		for i, p := range packets[:count] {
			b.point(i, p.data)
			b.names[i] = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: loopback.As4()}
			binary.BigEndian.PutUint16(b.port(i), p.to)
		}
		done := b.call(unix.SYS_SENDMMSG, fd, count)
		sent += done
		packets = packets[max(done, 1):]
	}
	return sent
}
