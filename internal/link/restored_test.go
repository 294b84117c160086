package link

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// A machine that is restored with its memory has its session's key again, and its count of packets.
// If it seals another text under a nonce that it has used, the two packets give away how the texts differ.
func TestAMachineRestoredWithItsMemoryGivesNoTextAway(t *testing.T) {
	p := settled(1, 2).nodes[1].mesh.peers[2]
	session, ledger := *p.keys.current(), p.ledger
	sealNext := func(text []byte) []byte {
		packet := p.keys.current().seal(nil, kindSealed, 1, p.ledger.add(record{path: p.routes.direct}), text)
		return packet[headerSize:][:len(text)]
	}
	secret, known := []byte("a rider's address"), []byte("a text of my own.")
	first := sealNext(secret)
	*p.keys.current(), p.ledger = session, ledger
	second := sealNext(known)

	guess := make([]byte, len(secret))
	subtle.XORBytes(guess, first, second)
	subtle.XORBytes(guess, guess, known)
	var symptom error
	if bytes.Equal(guess, secret) {
		symptom = errors.New("whoever knows the text of one packet can read the other, without any key")
	}
	knownbug.Expect(t, "C10", symptom)
}
