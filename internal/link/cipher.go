package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// packetCipher protects one direction of a session. It adds tagSize bytes to a packet, and allocates nothing.
type packetCipher interface {
	// seal appends the encrypted text and a tag to a header.
	seal(header, plain []byte) (packet []byte)
	// open decrypts a packet in place. It may spoil one that is not genuine.
	open(packet []byte) (plain []byte, ok bool)
}

const nonceSize = 12

func newPacketCipher(l level.Level, key [32]byte) packetCipher {
	if l < level.Third {
		return &gcm{aead: newGCM(key[:])}
	}
	derive := func(purpose string) []byte {
		return must(hkdf.Expand(sha256.New, key[:], "holdfast siv "+purpose, len(key)))
	}
	return &siv{hash: newGCM(derive("hash")), mask: must(aes.NewCipher(derive("mask"))), stream: newGCM(derive("stream"))}
}

func newGCM(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }

// gcm is the cipher that Noise would use, with the packet's number as its nonce. Two texts
// under one number give away how they differ, and the means to forge more.
type gcm struct {
	aead  cipher.AEAD
	nonce [nonceSize]byte
}

func (g *gcm) nonceOf(header []byte) []byte {
	copy(g.nonce[nonceSize-numberSize:], header[headerSize-numberSize:])
	return g.nonce[:]
}

func (g *gcm) seal(header, plain []byte) []byte {
	return g.aead.Seal(header, g.nonceOf(header), plain, header)
}

func (g *gcm) open(packet []byte) ([]byte, bool) {
	header, body := packet[:headerSize], packet[headerSize:]
	plain, err := g.aead.Open(body[:0], g.nonceOf(header), body, header)
	return plain, err == nil
}

// siv bears a number that is used twice, as it is by a machine that was restored with its memory.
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
type siv struct {
	hash, stream cipher.AEAD
	mask         cipher.Block

	zeroNonce       [nonceSize]byte
	computed, given [tagSize]byte
}

// tagOf returns a tag that is valid until the next call.
func (s *siv) tagOf(headerAndText []byte) []byte {
	tag := s.hash.Seal(s.computed[:0], s.zeroNonce[:], nil, headerAndText)
	s.mask.Encrypt(tag, tag)
	return tag
}

// crypt encrypts or decrypts a packet's body in place, and ends the packet with the tag. It takes counter
// mode from GCM, because cipher.NewCTR allocates. GCM's own tag is overwritten at once.
func (s *siv) crypt(packet, tag []byte) {
	end := len(packet) - tagSize
	s.stream.Seal(packet[:headerSize], tag[:nonceSize], packet[headerSize:end], nil)
	copy(packet[end:], tag)
}

func (s *siv) seal(header, plain []byte) []byte {
	packet := append(slices.Grow(header, len(plain)+tagSize), plain...)
	tag := s.tagOf(packet)
	packet = packet[:len(packet)+tagSize]
	s.crypt(packet, tag)
	return packet
}

func (s *siv) open(packet []byte) ([]byte, bool) {
	end := len(packet) - tagSize
	copy(s.given[:], packet[end:])
	s.crypt(packet, s.given[:])
	if !hmac.Equal(s.tagOf(packet[:end]), s.given[:]) {
		return nil, false
	}
	return packet[headerSize:end], true
}
