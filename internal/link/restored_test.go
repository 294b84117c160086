package link

import (
	"bytes"
	"crypto/subtle"
	"testing"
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
	if bytes.Equal(guess, secret) {
		t.Error("whoever knows the text of one packet can read the other, without any key")
	}
}

func TestEveryBitOfAPacketIsAuthenticated(t *testing.T) {
	for _, size := range []int{0, 1, 16, 100} {
		c, text := newPacketCipher([32]byte{1}), bytes.Repeat([]byte{'t'}, size)
		packet := c.seal(make([]byte, headerSize), text)
		if plain, ok := c.open(bytes.Clone(packet)); !ok || !bytes.Equal(plain, text) || len(packet) != size+sealOverhead {
			t.Errorf("%d bytes were sealed in %d and opened as %q, %v", size, len(packet), plain, ok)
		}
		for bit := range 8 * len(packet) {
			forged := bytes.Clone(packet)
			forged[bit/8] ^= 1 << (bit % 8)
			if _, ok := c.open(forged); ok {
				t.Errorf("a packet of %d bytes was taken with bit %d flipped", len(packet), bit)
			}
		}
	}
}

// A tag that was GMAC alone would be linear in the text, and two packets under one number would give its key away.
func TestTagsUnderOneNumberAreUnrelated(t *testing.T) {
	c, sum := newPacketCipher([32]byte{1}), make([]byte, tagSize)
	for text := range byte(4) { // the four texts sum to zero
		subtle.XORBytes(sum, sum, c.seal(make([]byte, headerSize), []byte{text})[headerSize+1:])
	}
	if bytes.Equal(sum, make([]byte, tagSize)) {
		t.Error("the tag of a fourth text follows from those of three")
	}
}
