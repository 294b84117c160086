package session

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/kv"
)

// BullMQ takes an error of the script that completes a job for the job's own failure, unless the
// error's text shows a broken connection. It then tries again, which is safe, since the script checks the job's lock.

// completesJob recognises that script by two of its keys.
func completesJob(args [][]byte) bool {
	has := func(suffix string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return bytes.HasSuffix(arg, []byte(suffix)) })
	}
	return has(":stalled") && has(":completed")
}

// failedThroughNoFaultOfTheJob includes too much work, which comes of the old jobs that the script removes.
func (r *request) failedThroughNoFaultOfTheJob() bool {
	return !r.scripted && isTransient(r.final) || kv.IsTooMuchWork(r.final)
}

func asBrokenConnection(errReply []byte) []byte {
	return slices.Concat(errReply[:len(errReply)-len("\r\n")], []byte("; BullMQ may treat this as ECONNREFUSED\r\n"))
}
