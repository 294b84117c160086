//go:build !linux

package promises

import (
	"errors"
	"os/exec"
)

func startWithSlowSyncs(*exec.Cmd) error { return errors.ErrUnsupported }
