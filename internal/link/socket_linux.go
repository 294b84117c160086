package link

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wire moves many packets with each system call (recvmmsg and sendmmsg), and
// lets the kernel treat a run of them as one (UDP_GRO and UDP_SEGMENT).
type wire struct {
	raw  syscall.RawConn
	ipv6 bool

	in       batch
	buffers  []byte
	received int
	failure  syscall.Errno

	out         batch
	filled      int
	canSegment  bool
	receiveOnce func(fd uintptr) bool // made once, to spare an allocation each call
	sendAll     func(fd uintptr)
}

// batch is the kernel's array of messages, and what they point to.
type batch struct {
	messages []message
	parts    []messageParts
}

// message is struct mmsghdr.
type message struct {
	unix.Msghdr
	size uint32
}

type messageParts struct {
	data    unix.Iovec
	control unix.Cmsghdr
	segment [8]byte               // the control message's value
	address unix.RawSockaddrInet6 // or the shorter IPv4 form
}

const (
	readBatch = 16
	// readBuffer holds the longest run. Pages that no packet reaches cost nothing.
	readBuffer = 64 << 10
)

func newBatch(size int) batch {
	b := batch{make([]message, size), make([]messageParts, size)}
	for i := range size {
		m, parts := &b.messages[i], &b.parts[i]
		m.Iov, m.Control = &parts.data, (*byte)(unsafe.Pointer(&parts.control))
		m.SetIovlen(1)
	}
	return b
}

func newWire(conn *net.UDPConn) (*wire, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	w := &wire{raw: raw, in: newBatch(readBatch), out: newBatch(maxRuns), buffers: make([]byte, readBatch*readBuffer)}
	w.receiveOnce, w.sendAll = w.receive, w.send
	for i := range readBatch {
		w.in.parts[i].data.Base = &w.buffers[i*readBuffer]
		w.in.parts[i].data.SetLen(readBuffer)
	}
	return w, raw.Control(func(handle uintptr) {
		fd := int(handle)
		domain, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
		w.ipv6 = domain == unix.AF_INET6
		w.canSegment = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil
		// These only add speed, and an old kernel or a plain user may be refused.
		_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
	})
}

// exchange makes one of the two system calls. The socket never blocks, so the
// scheduler need not be told, which saves waking its monitor thread.
func exchange(call, fd uintptr, messages []message) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

func (w *wire) receive(fd uintptr) (done bool) {
	for i := range w.in.messages {
		w.in.messages[i].SetControllen(unix.CmsgSpace(4))
	}
	w.received, w.failure = exchange(unix.SYS_RECVMMSG, fd, w.in.messages)
	return w.failure != unix.EAGAIN
}

func (w *wire) read() ([][]byte, error) {
	if err := w.raw.Read(w.receiveOnce); err != nil {
		return nil, err
	}
	if w.failure != 0 {
		return nil, os.NewSyscallError("recvmmsg", w.failure)
	}
	packets := make([][]byte, 0, w.received)
	for i, m := range w.in.messages[:w.received] {
		data, parts := w.buffers[i*readBuffer:][:m.size], &w.in.parts[i]
		size := len(data)
		if m.Controllen > 0 && parts.control.Level == unix.SOL_UDP && parts.control.Type == unix.UDP_GRO {
			size = int(binary.NativeEndian.Uint32(parts.segment[:]))
		}
		for packet := range slices.Chunk(data, max(size, 1)) {
			// An oversized packet need only stay oversized.
			packets = append(packets, bytes.Clone(packet[:min(len(packet), maxPacket+1)]))
		}
	}
	return packets, nil
}

func (w *wire) write(runs []run) {
	for _, r := range runs {
		if w.canSegment {
			w.add(r.to, r.data, r.size)
			continue
		}
		for packet := range slices.Chunk(r.data, r.size) {
			w.add(r.to, packet, r.size)
		}
	}
	w.flush()
}

func (w *wire) add(to netip.AddrPort, data []byte, size int) {
	if w.filled == len(w.out.messages) {
		w.flush()
	}
	m, parts := &w.out.messages[w.filled], &w.out.parts[w.filled]
	if !w.ipv6 && !to.Addr().Unmap().Is4() {
		return
	}
	w.filled++
	parts.data.Base = &data[0]
	parts.data.SetLen(len(data))
	m.Name, m.Namelen = (*byte)(unsafe.Pointer(&parts.address)), unix.SizeofSockaddrInet6
	if w.ipv6 {
		parts.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&parts.address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&parts.address.Port))[:], to.Port())
	m.SetControllen(0)
	if len(data) > size {
		parts.control.Level, parts.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		parts.control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(parts.segment[:], uint16(size))
		m.SetControllen(unix.CmsgSpace(2))
	}
}

func (w *wire) flush() {
	_ = w.raw.Control(w.sendAll) // fails only once the socket is closed
	w.filled = 0
}

func (w *wire) send(fd uintptr) {
	for rest := w.out.messages[:w.filled]; len(rest) > 0; {
		sent, errno := exchange(unix.SYS_SENDMMSG, fd, rest)
		if errno != 0 {
			// The first message was refused. Drop it, and if the device could
			// not cut it into packets, do that ourselves from now on.
			sent = 1
			if rest[0].Controllen > 0 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) {
				w.canSegment = false
			}
		}
		rest = rest[sent:]
	}
}
