// Package textfile reads the small files that operators write, however their editors saved them.
//
// It imports nothing of Holdfast's.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxBytes = 4 << 20

// Read returns a file's text without its byte-order mark. UTF-16 that has one becomes UTF-8.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	if len(text) > maxBytes {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, maxBytes>>20)
	}
	// Files that were joined, as certificates often are, each bring a mark.
	return bytes.ReplaceAll(text, []byte("\n\ufeff"), []byte("\n")), err
}
