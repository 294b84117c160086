package compat

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/kv"
)

// BullMQ takes an error of the script that completes a job for the job's own failure, unless the
// error's text shows a broken connection. It then tries again, which is safe, since the script checks the job's lock.

// CompletesJob recognises that script by two of its keys.
func CompletesJob(args [][]byte) bool {
	has := func(suffix string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return bytes.HasSuffix(arg, []byte(suffix)) })
	}
	return has(":stalled") && has(":completed")
}

// ExcuseJob returns that script's reply as BullMQ must get it. Beside a transient error of the cluster's, too
// much work is no fault of the job, since it comes of the old jobs that the script removes.
func ExcuseJob(reply []byte, transient bool) []byte {
	if !transient && !kv.IsTooMuchWork(reply) {
		return reply
	}
	return slices.Concat(reply[:len(reply)-len("\r\n")], []byte("; BullMQ may treat this as ECONNREFUSED\r\n"))
}
