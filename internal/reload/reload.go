// Package reload follows files that an operator may change while a node runs.
//
// A change is applied once two reads in a row have found the same contents, so a
// file that is being copied into place is not taken for a shorter one. Contents are
// compared, and not dates, so any way of replacing a file works. A change that cannot
// be read or applied is logged once and tried again, and what was in force stays in force.
//
// It imports textfile.
package reload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/rhythm"
	"github.com/tarrow/holdfast/internal/textfile"
)

const checkEvery = 500 * time.Millisecond

// ErrSame is what apply may return for new contents that mean the same as those in force. They are not logged.
var ErrSame = errors.New("nothing has changed")

// Source is a file, or a few files that change together.
type Source struct {
	// Name says what the source is, as in "key file".
	Name  string
	paths []string
	apply func(contents ...[]byte) error

	latest, settled reading      // the last reading, and the last that was acted on
	refusal         atomic.Value // a string
	scratch         []byte       // belongs to keepReading
}

// reading is the contents of each file, or else why they could not be read.
type reading struct {
	contents []string
	failure  string
}

func (r reading) equal(other reading) bool {
	return r.failure == other.failure && slices.Equal(r.contents, other.contents)
}

// Load reads the files and applies them for the first time. apply is given each file's
// contents, in order. If it returns an error, it must have changed nothing.
func Load(name string, apply func(contents ...[]byte) error, paths ...string) (*Source, error) {
	s := Watch(name, apply, paths...)
	s.latest = s.read()
	if err := s.settle(); err != nil {
		return nil, fmt.Errorf("%s %s: %w", name, strings.Join(paths, " and "), err)
	}
	return s, nil
}

// Watch is Load for files that the caller has read already. Follow applies them again, in case they have changed since.
func Watch(name string, apply func(contents ...[]byte) error, paths ...string) *Source {
	return &Source{Name: name, paths: paths, apply: apply}
}

// Follow applies each change until ctx ends. It does not follow a pipe, such as a shell's
// <(command) makes, because that can be read only once.
func (s *Source) Follow(ctx context.Context, logger *slog.Logger) {
	readings := make(chan reading)
	go s.keepReading(ctx, readings) // apart, so that a hung file system does not hold up the end
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-readings:
			s.check(r, logger)
		}
	}
}

func (s *Source) keepReading(ctx context.Context, readings chan<- reading) {
	if slices.ContainsFunc(s.paths, isPipe) {
		return
	}
	var last reading
	for <-rhythm.After(checkEvery); ctx.Err() == nil; <-rhythm.After(checkEvery) {
		if !slices.EqualFunc(s.paths, last.contents, s.stillHolds) {
			last = s.read()
		}
		select {
		case <-ctx.Done():
		case readings <- last:
		}
	}
}

// Refusal says why what is in the files now was refused, or is empty if it was not. It is shown without a
// password, so it is only the first line of the error, which must quote no secret.
func (s *Source) Refusal() string {
	why, _ := s.refusal.Load().(string)
	return why
}

func (s *Source) check(r reading, logger *slog.Logger) {
	steady, repeated, wasIgnored := r.equal(s.latest), r.equal(s.settled), s.Refusal() != ""
	if s.latest = r; !steady || repeated && !wasIgnored {
		return
	}
	err := s.settle() // again if it failed, since the cause may lie outside the file, as a full disk does
	same := errors.Is(err, ErrSame)
	var why string
	if err != nil && !same {
		why, _, _ = strings.Cut(err.Error(), "\n")
	}
	s.refusal.Store(why)
	switch {
	case err == nil || same && wasIgnored:
		logger.Info("read the changed "+s.Name, "path", s.paths[0])
	case !same && !repeated:
		logger.Error("ignoring the changed "+s.Name+"; the last good one stays in force, but a restart may fail", "path", s.paths[0], "error", err)
	}
}

func (s *Source) settle() error {
	if s.settled = s.latest; s.settled.failure != "" {
		return fmt.Errorf("it cannot be read (%s)", s.settled.failure)
	}
	var contents [][]byte
	for _, text := range s.settled.contents {
		contents = append(contents, []byte(text))
	}
	return s.apply(contents...)
}

func (s *Source) read() (r reading) {
	for _, path := range s.paths {
		text, err := textfile.Read(path)
		if err != nil {
			return reading{failure: err.Error()}
		}
		r.contents = append(r.contents, string(text))
	}
	return r
}

// stillHolds compares a file with a text. It makes no garbage, of which reading a large cluster's file twice a second would make much.
func (s *Source) stillHolds(path, text string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	s.scratch = slices.Grow(s.scratch[:0], len(text)+1)[:len(text)+1]
	size, err := io.ReadFull(file, s.scratch)
	return errors.Is(err, io.ErrUnexpectedEOF) && string(s.scratch[:size]) == text
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}
