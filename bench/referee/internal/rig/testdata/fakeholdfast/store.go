package main

import (
	"bufio"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/resp"
)

var uuidV7 = regexp.MustCompile(`^([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)

// store is a map with a log of the writes, which is enough to survive SIGKILL.
type store struct {
	mu      sync.Mutex
	data    map[string]string
	replies map[string]any
	log     *os.File
}

func openStore(path string) *store {
	s := &store{data: map[string]string{}, replies: map[string]any{}}
	s.log = must(os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600))
	for in := bufio.NewReader(s.log); ; {
		v, err := resp.Read(in)
		if err != nil {
			return s
		}
		var args []string
		for _, a := range v.([]any) {
			args = append(args, a.(string))
		}
		s.replies[args[1]] = s.apply(args[2:])
	}
}

// do refuses some writes and leaves others ambiguous, so that clients retry.
func (s *store) do(args []string) any {
	s.mu.Lock()
	defer s.mu.Unlock()
	if args[0] == "GET" {
		if v, ok := s.data[args[1]]; ok {
			return v
		}
		return nil
	}
	id := uuidV7.FindStringSubmatch(args[1])
	if args[0] != "ONCE" || id == nil {
		return resp.Error("ERR writes need ONCE and a UUIDv7")
	}
	if time.Since(time.UnixMilli(must(strconv.ParseInt(id[1]+id[2], 16, 64)))).Abs() > time.Minute {
		return resp.Error("EXPIRED too old")
	}
	if reply, ok := s.replies[args[1]]; ok && bug != "double-apply" {
		return reply
	}
	luck := rand.IntN(30)
	switch {
	case luck == 0 && bug != "refused-applied":
		return resp.Error("TRYAGAIN busy")
	case luck == 1:
		return resp.Error("UNKNOWN and not applied")
	case luck == 2 && bug == "lost-write" && args[2] == "SET":
		return "OK"
	case luck == 2 && bug == "torn-assign" && args[2] == "MCAS":
		args = args[:6] // only the first key
	}
	if bug != "forgetful-disk" {
		must(s.log.Write(resp.AppendCommand(nil, args...)))
	}
	s.replies[args[1]] = s.apply(args[2:])
	switch luck {
	case 0:
		return resp.Error("OOM and yet applied")
	case 3:
		return resp.Error("UNKNOWN but applied")
	}
	return s.replies[args[1]]
}

func (s *store) apply(args []string) any {
	switch args[0] {
	case "SET":
		s.data[args[1]] = args[2]
		return "OK"
	case "INCR":
		n, _ := strconv.ParseInt(s.data[args[1]], 10, 64)
		s.data[args[1]] = strconv.FormatInt(n+1, 10)
		return n + 1
	case "MCAS":
		for i := 1; i < len(args); i += 3 {
			if resp.Slot(args[i]) != resp.Slot(args[1]) {
				return resp.Error("CROSSSLOT keys differ")
			}
			if s.data[args[i]] != args[i+1] {
				return int64(0)
			}
		}
		for i := 1; i < len(args); i += 3 {
			s.data[args[i]] = args[i+2]
		}
		return int64(1)
	}
	return resp.Error("ERR unknown command")
}
