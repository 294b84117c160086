package link

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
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

// ReadKeyFile reads a file made by WriteKeyFile.
func ReadKeyFile(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, fmt.Errorf("read the key file: %w", err)
	}
	// The decoder's error would quote part of the secret, so it is left out.
	raw, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(raw) != len(Key{}) {
		return Key{}, fmt.Errorf("key file %s does not hold 64 hexadecimal digits; copy it again from another node", path)
	}
	return Key(raw), nil
}
