package main

import (
	"bytes"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

func TestAComputedBackupIsWholeAndInOrder(t *testing.T) {
	var backup bytes.Buffer
	if err := writeBackup(&backup, &cluster.Config{Groups: 120}, 7, 20*cluster.Slots+1000); err != nil {
		t.Fatal(err)
	}
	if _, err := storage.CheckSnapshot(&backup, 7); err != nil {
		t.Error(err)
	}
}
