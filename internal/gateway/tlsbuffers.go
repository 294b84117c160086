package gateway

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"time"
	"unsafe"
)

// Package tls keeps its input in buffers that grow to twice the longest record and never shrink, and it has no way to
// return them. On a full port they would hold 3 GiB, which no budget covers. So a connection that runs out of input
// replaces them through their addresses. TestAPortFullOfIdleTLSClientsHoldsUnderAGigabyte fails if a release of Go hides them.

const (
	// keptTLSBytes is the size of a buffer that is not worth replacing.
	keptTLSBytes = 2 << 10
	// Only maxHalfRecords connections may keep the node waiting for the rest of a longer record, beyond halfRecordPatience.
	maxHalfRecords     = 4096
	halfRecordPatience = time.Second
)

var tlsBufferOffsets = offsetsOfBuffers(reflect.TypeFor[tls.Conn](), "rawInput", "hand")

func offsetsOfBuffers(of reflect.Type, names ...string) (offsets []uintptr) {
	for _, name := range names {
		if field, found := of.FieldByName(name); found && field.Type == reflect.TypeFor[bytes.Buffer]() {
			offsets = append(offsets, field.Offset)
		}
	}
	return offsets
}

// shrinkBuffers returns how many bytes are waiting in them. Nothing may read from conn meanwhile.
func shrinkBuffers(conn *tls.Conn) (waiting int) {
	for _, offset := range tlsBufferOffsets {
		buffer := (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(conn), offset))
		if buffer.Cap() > max(keptTLSBytes, 2*buffer.Len()) {
			*buffer = *bytes.NewBuffer(append([]byte(nil), buffer.Bytes()...))
		}
		waiting += buffer.Len()
	}
	return waiting
}

// noteTLSInput follows each read of a TLS connection.
func (c *connection) noteTLSInput(err error) {
	switch since := &c.secured.halfRecordSince; {
	case err != errWouldBlock || shrinkBuffers(c.secured.Conn) <= keptTLSBytes:
		since.set(0)
	case since.Load() == 0:
		since.set(c.visitor.now)
	}
}

// holdsHalfARecord reports whether the rest of a long record is overdue.
func (c *connection) holdsHalfARecord(now time.Duration) bool {
	return c.secured != nil && c.secured.halfRecordSince.age(now) > halfRecordPatience
}
