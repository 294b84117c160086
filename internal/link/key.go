package link

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/textfile"
)

// Key is the secret that all nodes of a cluster share.
type Key [32]byte

// GenerateKey returns a new random key.
func GenerateKey() Key {
	var key Key
	rand.Read(key[:]) // documented never to fail
	return key
}

// Format keeps the key out of logs and errors, whatever the verb.
func (Key) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(cluster key)") }

// WriteKeyFile writes a new key to path, readable by its owner alone. It refuses
// to replace a file, since that could lock a running cluster out.
func WriteKeyFile(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("key file %s: %w; keep using it, or choose another path", path, os.ErrExist)
	}
	if err != nil {
		return fmt.Errorf("create the key file: %w", err)
	}
	key := GenerateKey()
	_, err = fmt.Fprintln(f, hex.EncodeToString(key[:]))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(fmt.Errorf("write the key file: %w", err), os.Remove(path))
	}
	return nil
}

// KeyDigest identifies a key, and does not reveal it.
type KeyDigest [16]byte

// Digest returns the key's digest.
func (k Key) Digest() KeyDigest {
	sum := sha256.Sum256(append([]byte("holdfast data directory\n"), k[:]...))
	return KeyDigest(sum[:])
}

// Fingerprint is a short form of the digest, for people. It is empty for the zero key.
func (k Key) Fingerprint() string {
	if k == (Key{}) {
		return ""
	}
	digest := k.Digest()
	return hex.EncodeToString(digest[:4])
}

// Keys is the content of a key file. Only Current is required, and the zero Key
// means none. clusterkeys.go explains how a key passes from Next to Retired.
type Keys struct {
	Current, Next, Previous Key
	// Retired lets a node that missed a whole change of key recognise its own data directory.
	Retired []KeyDigest
}

// Accepted returns the keys under which handshakes are accepted, the current one first.
func (k Keys) Accepted() []Key {
	return slices.DeleteFunc([]Key{k.Current, k.Next, k.Previous}, func(key Key) bool { return key == Key{} })
}

// Digests returns the digest of every key that is or was the cluster's, the current one first.
func (k Keys) Digests() (digests []KeyDigest) {
	for _, key := range k.Accepted() {
		digests = append(digests, key.Digest())
	}
	return append(digests, k.Retired...)
}

// Marshal returns the text of a key file.
func (k Keys) Marshal() []byte {
	text := fmt.Appendf(nil, "current %x\n", k.Current[:])
	if k.Next != (Key{}) {
		text = fmt.Appendf(text, "next %x\n", k.Next[:])
	}
	if k.Previous != (Key{}) {
		text = fmt.Appendf(text, "previous %x\n", k.Previous[:])
	}
	for _, digest := range k.Retired {
		text = fmt.Appendf(text, "retired %x\n", digest[:])
	}
	return text
}

// ParseKeys reads the text of a key file. A key with no word before it, as
// WriteKeyFile leaves it, is the current one. Errors never quote the text.
func ParseKeys(text []byte) (keys Keys, err error) {
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			if err := keys.parseLine(words); err != nil {
				return Keys{}, fmt.Errorf("line %d %w", i+1, err)
			}
		}
	}
	if keys.Current == (Key{}) {
		return Keys{}, errors.New("it has no current key")
	}
	return keys, nil
}

func (k *Keys) parseLine(words []string) error {
	role := cmp.Or(strings.Join(words[:len(words)-1], " "), "current")
	raw, err := hex.DecodeString(words[len(words)-1])
	place := map[string]*Key{"current": &k.Current, "next": &k.Next, "previous": &k.Previous}[role]
	switch {
	case role == "retired" && (err != nil || len(raw) != len(KeyDigest{})):
		return errors.New("does not hold a digest of 32 hexadecimal digits")
	case role == "retired":
		k.Retired = append(k.Retired, KeyDigest(raw))
	case place == nil:
		return errors.New("does not start with current, next, previous or retired")
	case err != nil || len(raw) != len(Key{}) || Key(raw) == Key{}:
		return errors.New("does not hold a key of 64 hexadecimal digits")
	case *place != Key{}:
		return fmt.Errorf("holds a second %s key", role)
	case slices.Contains(k.Accepted(), Key(raw)):
		return errors.New("repeats a key")
	default:
		*place = Key(raw)
	}
	return nil
}

// ReadKeyFile reads a key file.
func ReadKeyFile(path string) (Keys, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Keys{}, fmt.Errorf("read the key file: %w", err)
	}
	keys, err := ParseKeys(text)
	if err != nil {
		return Keys{}, fmt.Errorf("key file %s: %w; copy it again from another node", path, err)
	}
	return keys, nil
}
