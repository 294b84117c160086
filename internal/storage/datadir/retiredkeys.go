package datadir

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// retiredKeysFile holds the digest of every cluster key that the node has read was removed, one after
// another. Whatever deploys the key file may put an older one back, and a removed key may have leaked.
//
// It needs no level, since a program that does not know it ignores it. It needs no checksum either:
// a damaged digest matches no key, and the key file supplies it again.
const retiredKeysFile = "RETIRED-KEYS"

const digestBytes = len([16]byte{})

func (d *Directory) RecallRetiredKeys() error {
	content, _, err := d.disk.ReadWhatIsLeft(d.Path(retiredKeysFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var digests [][16]byte
	for ; len(content) >= digestBytes; content = content[digestBytes:] {
		digests = append(digests, [16]byte(content))
	}
	d.retiredKeys.Store(&digests)
	return d.CheckKeys(d.options.AcceptedKeyDigests)
}

// CheckKeys returns an error if any of the digests is of a key that was removed. It never blocks.
func (d *Directory) CheckKeys(accepted [][16]byte) error {
	for _, digest := range accepted {
		if slices.Contains(*d.retiredKeys.Load(), digest) {
			return fmt.Errorf("the key file brings back a key that was removed (%x); copy the newest key file here, or if the removal was a mistake, stop the node and delete %s", digest[:4], d.Path(retiredKeysFile))
		}
	}
	return nil
}

// RecordRetiredKeys durably adds to the keys that CheckKeys and Open refuse. It writes only if one is new.
func (d *Directory) RecordRetiredKeys(digests [][16]byte) error {
	isNew := func(digest [16]byte) bool { return !slices.Contains(*d.retiredKeys.Load(), digest) }
	if !slices.ContainsFunc(digests, isNew) {
		return nil
	}
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	all := slices.Clone(*d.retiredKeys.Load())
	for _, digest := range digests {
		if !slices.Contains(all, digest) {
			all = append(all, digest)
		}
	}
	var content []byte
	for _, digest := range all {
		content = append(content, digest[:]...)
	}
	if err := d.disk.ReplaceFile(d.Path(retiredKeysFile), content); err != nil {
		return err
	}
	d.retiredKeys.Store(&all)
	return nil
}
