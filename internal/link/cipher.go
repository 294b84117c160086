package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

const nonceSize = 12

func newPacketCipher(key [32]byte) *packetCipher {
	derive := func(purpose string) []byte {
		return must(hkdf.Expand(sha256.New, key[:], "holdfast siv "+purpose, len(key)))
	}
	return &packetCipher{hash: newGCM(derive("hash")), mask: must(aes.NewCipher(derive("mask"))), stream: newGCM(derive("stream"))}
}

func newGCM(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }

// packetCipher protects one direction of a session. It adds tagSize bytes to a packet, and allocates nothing.
//
// Unlike the cipher that Noise would use, it bears a packet number that is used twice, as by a machine that was restored with its memory.
// Such packets show only whether they are equal. It needs no randomness, which would be restored too.
//
// It is the synthetic IV of Rogaway and Shrimpton (2006), made from GCM's parts as in GCM-SIV
// (Gueron and Lindell, 2015), under three independent keys:
//
//	tag  = AES(mask, GMAC(hash, header and text))
//	body = the text in counter mode under stream, with the start of the tag as its nonce
//
// GMAC under a fixed nonce is a universal hash. Its value never leaves this type, and AES of it is
// a pseudorandom function of the whole packet. So different packets get unrelated nonces, and the chance that
// any two of a session's retireAfter packets share one is 2^-41. The bytes are not those of RFC 8452.
type packetCipher struct {
	hash, stream cipher.AEAD
	mask         cipher.Block

	zeroNonce       [nonceSize]byte
	computed, given [tagSize]byte
}

// tagOf returns a tag that is valid until the next call.
func (s *packetCipher) tagOf(headerAndText []byte) []byte {
	tag := s.hash.Seal(s.computed[:0], s.zeroNonce[:], nil, headerAndText)
	s.mask.Encrypt(tag, tag)
	return tag
}

// crypt encrypts or decrypts a packet's body in place, and ends the packet with the tag. It takes counter
// mode from GCM, because cipher.NewCTR allocates. GCM's own tag is overwritten at once.
func (s *packetCipher) crypt(packet, tag []byte) {
	end := len(packet) - tagSize
	s.stream.Seal(packet[:headerSize], tag[:nonceSize], packet[headerSize:end], nil)
	copy(packet[end:], tag)
}

// seal appends the encrypted text and a tag to a header.
func (s *packetCipher) seal(header, plain []byte) []byte {
	packet := append(slices.Grow(header, len(plain)+tagSize), plain...)
	tag := s.tagOf(packet)
	packet = packet[:len(packet)+tagSize]
	s.crypt(packet, tag)
	return packet
}

// open decrypts a packet in place. It may spoil one that is not genuine.
func (s *packetCipher) open(packet []byte) ([]byte, bool) {
	end := len(packet) - tagSize
	copy(s.given[:], packet[end:])
	s.crypt(packet, s.given[:])
	if !hmac.Equal(s.tagOf(packet[:end]), s.given[:]) {
		return nil, false
	}
	return packet[headerSize:end], true
}
