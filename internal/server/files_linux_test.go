package server

import (
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/tarrow/holdfast/internal/gateway"
)

// While the kernel grows the table, the node can open no file.
func TestTheTableOfOpenFilesIsGrownBeforeClientsCome(t *testing.T) {
	sendFrom(t, crowdSize, serveWithCertificate(t, nil).client.address.String(), nil)
	var files syscall.Rlimit
	status, err := os.ReadFile("/proc/self/status")
	if err != nil || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		t.Fatal("cannot read the process's status or limits:", err)
	}
	size, _ := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if want := min(files.Cur, gateway.DefaultMaxClients); size < want {
		t.Errorf("the table has room for %d files; want %d", size, want)
	}
}
