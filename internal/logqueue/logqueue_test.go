package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAStalledLogLosesWholeLinesAndSaysHowMany(t *testing.T) {
	reader, writer := io.Pipe()
	var queue *Queue
	queue = New(writer, func(lines uint64) { fmt.Fprintln(queue, "lost", lines) })
	const total = 3 * maxBytes / 1000
	for i := range total {
		fmt.Fprintf(queue, "%999d\n", i)
	}
	queue.Flush(time.Millisecond) // it gives up
	go func() {
		queue.Flush(time.Minute)
		writer.Close()
	}()
	text, _ := io.ReadAll(reader)

	kept, reported, last := 0, 0, -1
	for line := range strings.Lines(string(text)) {
		var number int
		if _, err := fmt.Sscanf(line, "lost %d", &number); err == nil {
			reported += number
			continue
		}
		if _, err := fmt.Sscan(line, &number); err != nil || len(line) != 1000 || number <= last {
			t.Fatalf("after line %d came %q", last, line)
		}
		kept, last = kept+1, number
	}
	if reported == 0 || kept+reported != total || queue.Dropped() != uint64(reported) {
		t.Errorf("of %d lines, %d were kept, %d reported lost and %d counted", total, kept, reported, queue.Dropped())
	}
}
