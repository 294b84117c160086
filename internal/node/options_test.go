package node

import (
	"bytes"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// appendNode adds a second node, with one more setting, to the cluster file.
func appendNode(t *testing.T, o Options, setting string) {
	text, err := os.ReadFile(o.ClusterFile)
	if err != nil {
		t.Fatal(err)
	}
	text = append(text, `[[node]]
name = "b1"
zone = "b"
peer = "127.0.0.1:7004"
client = "127.0.0.1:7005"
http = "127.0.0.1:7006"
`+setting...)
	if err := os.WriteFile(o.ClusterFile, text, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestNoClusterIsFoundedOnARetiredNode(t *testing.T) {
	restore := func(o Options) error {
		return Restore(o, cluster.FoundingFrom([32]byte{}), func(cluster.GroupID) (io.ReadCloser, error) { return io.NopCloser(new(bytes.Buffer)), nil })
	}
	for command, found := range map[string]func(Options) error{"init": Init, "restore": restore} {
		o := optionsAlone(t, nil)
		appendNode(t, o, "retired = true")
		if err := found(o); err == nil || !strings.Contains(err.Error(), "b1 is retired") {
			t.Errorf("%s gave %v", command, err)
		}
		if files, err := os.ReadDir(o.DataDir); err != nil || len(files) > 0 {
			t.Errorf("%s left %v, %v", command, files, err)
		}
	}
	o := optionsAlone(t, nil)
	appendNode(t, o, "retired = true\nadded = true")
	if err := Init(o); err != nil {
		t.Errorf("a retired node that founds nothing stopped init: %v", err)
	}
}
