package lab

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// janitor is a shell that waits for this process to end, however it ends, and
// then runs a script. It learns of the end when its standard input closes. It
// leads a process group of its own, out of reach of Ctrl-C.
type janitor struct {
	shell *exec.Cmd
	input io.Closer
}

func startJanitor(script string, args ...string) (*janitor, error) {
	shell := exec.Command("/bin/sh", append([]string{"-c", "trap '' HUP; read _; " + script, "holdfast-lab-janitor"}, args...)...)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := shell.StdinPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the lab's janitor: %w", err)
	}
	return &janitor{shell, input}, nil
}

// dismiss ends the janitor without running its script.
func (j *janitor) dismiss() {
	_ = j.shell.Process.Kill()
	_ = j.shell.Wait() // reports the kill
}

// TempDir is a directory that does not outlive this process.
type TempDir struct {
	Path    string
	janitor *janitor
}

// NewTempDir makes a private directory in parent, or in the system's temporary
// directory if parent is empty. Keep the result reachable while it is in use.
func NewTempDir(parent string) (*TempDir, error) {
	path, err := os.MkdirTemp(parent, "holdfast-lab-")
	if err != nil {
		return nil, err
	}
	// The pause lets killed nodes finish their last writes.
	j, err := startJanitor(`sleep 1; rm -rf -- "$1"`, path)
	if err != nil {
		os.Remove(path)
		return nil, err
	}
	return &TempDir{path, j}, nil
}

// Keep lets the directory outlive this process after all.
func (d *TempDir) Keep() { d.janitor.dismiss() }

// Remove removes the directory now.
func (d *TempDir) Remove() {
	os.RemoveAll(d.Path)
	d.janitor.dismiss()
}
