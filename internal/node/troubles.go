package node

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
)

// troubles holds what is wrong with the node's addresses and names, for its status.
type troubles struct {
	mu        sync.Mutex
	bySubject map[string]string
}

// SetTrouble says what is wrong with a subject, or with "" that nothing is. Each change is logged once.
// The text should read well after the node's name.
func (n *Node) SetTrouble(subject, text string) {
	t := &n.troubles
	t.mu.Lock()
	defer t.mu.Unlock()
	switch old := t.bySubject[subject]; {
	case text == old:
	case text == "":
		delete(t.bySubject, subject)
		n.options.Logger.Info("a trouble with addresses is over", "trouble", old)
	default:
		t.bySubject[subject] = text
		n.options.Logger.Warn(text)
	}
}

func (t *troubles) list() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Values(t.bySubject))
}

// ListenTrouble words the failure to move a port to the address that the cluster file now gives it.
func ListenTrouble(whom, wanted, bound string, err error) string {
	return fmt.Sprintf("cannot listen for %s on %s (%s), and stays on %s; correct the cluster file, or free that address", whom, wanted, cause(err), bound)
}

// cause leaves out the parts of an error that differ from one attempt to the next.
func cause(err error) string {
	if lookup, is := errors.AsType[*net.DNSError](err); is && lookup.IsNotFound {
		return "no such host"
	} else if is {
		return "the name server fails or does not answer"
	}
	if errno, is := errors.AsType[syscall.Errno](err); is {
		return errno.Error()
	}
	return err.Error()
}
