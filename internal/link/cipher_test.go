package link

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// The digests come from a separate program, which followed the formulas in cipher.go with bare AES blocks,
// HMAC and a bitwise GHASH. So GCM is used here for just what those formulas say.
func TestTheCipherFollowsItsFormulas(t *testing.T) {
	for size, want := range map[int]string{
		0:    "01d56397e10a262ef2ff10c1855a04afde01ddc4ffd1ccb3592277d4a4518730",
		3:    "038a8391aac861b6418ce9201af89e1fa0d0778bf9e05fe5889c85ebc703a031",
		40:   "3d17167a906501e552cb681908d3f8da9346dada6c5186d5f2beed65aa1424aa",
		1370: "2017cb6aaa4f2d29f8870830533786a4f94881261b2765147f9c9efb41d53e5f",
	} {
		content := make([]byte, headerSize+size)
		for i := range content {
			content[i] = byte(i)
		}
		packet := newPacketCipher([32]byte{1}).seal(content[:headerSize:headerSize], content[headerSize:])
		if got := fmt.Sprintf("%x", sha256.Sum256(packet)); got != want {
			t.Errorf("the packet with %d bytes of text has the digest %s, want %s", size, got, want)
		}
	}
}
