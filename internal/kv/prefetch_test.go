package kv

import (
	"fmt"
	"testing"
)

// troubledSource calls a function in the place of each scan, and before each other read.
type troubledSource struct {
	Source
	beforeGet func()
	scan      func(start []byte) (resume []byte)
}

func (s troubledSource) Get(key []byte) ([]byte, bool, error) {
	s.beforeGet()
	return s.Source.Get(key)
}

func (s troubledSource) ScanSome(start, _ []byte, _ int, _ func(key, value []byte) bool) ([]byte, error) {
	return s.scan(start), nil
}

func TestAPrefetchThatPanicsLeavesNothingToALaterRequest(t *testing.T) {
	g, _ := everyKind(t)
	_, store := chill(t, g, 0)
	request, _ := Prepare([][]byte{[]byte("LLEN"), []byte("list")})
	(&Prefetch{Request: request, UnixMilli: g.now}).Run(troubledSource{Source: store, beforeGet: func() { panic("torn data") }})
	if executions.Get().(*execution).isGuarded {
		t.Error("the next request would take itself for guarded")
	}
}

func TestAPrefetchEndsAtALongRunOfDeletedKeys(t *testing.T) {
	g, _ := everyKind(t)
	fields := []string{"HSET", "wide"}
	for i := range 1000 {
		fields = append(fields, fmt.Sprint(i), "value")
	}
	g.do(fields...)
	_, store := chill(t, g, 0)
	var scans Transaction
	for range 100 {
		scans.Queue([][]byte{[]byte("HSCAN"), []byte("wide"), []byte("0")})
	}
	request, _ := scans.Exec()
	passes := 0
	(&Prefetch{Request: request, UnixMilli: g.now, Permitted: true}).Run(troubledSource{store, func() {}, func(start []byte) []byte { passes++; return start }})
	if passes != 1 {
		t.Errorf("the run was passed %d times", passes)
	}
}
