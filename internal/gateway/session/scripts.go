package session

import (
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// resolveScript returns a data command as it is to run, which differs only for a script: see kv.Scripts.
// If it returns nil, the command has been refused, or the session has paused.
func (s *Session) resolveScript(spec *kv.Spec, args [][]byte) (*kv.Spec, [][]byte) {
	rights := s.grant.Rights
	if !rights.Has(auth.Read) { // any script will be refused
		return spec, args
	}
	args, isScript := s.host.Scripts().Resolve(spec, args, rights.Has(auth.Write))
	if !isScript {
		return spec, args
	}
	// A name of 40 bytes may have become a long source. A transaction finds room for what it queues.
	if !s.inMulti() {
		if err := s.reserve(&s.forCommand, requestOverhead+sizeOf(args)); err != nil {
			if err == resp.ErrNoMemory {
				s.refuseScript(args, replyNoMemory)
			}
			return nil, nil
		}
	}
	if !s.admitScript(args) {
		return nil, nil
	}
	return kv.Lookup(args[0]), args
}

var replyCompiling = errorf("TRYAGAIN this node has compiled too many new scripts lately; back off and retry, and pass a script's data as arguments")

// admitScript has refused the command if it reports false, or has put it off.
func (s *Session) admitScript(args [][]byte) bool {
	if s.host.Scripts().IsNew(args) && s.putOffAsSlow() {
		return false
	}
	admitted := s.host.Scripts().Admit(s.credential.User(), args, s.now)
	if !admitted {
		s.refuseScript(args, replyCompiling)
	}
	return admitted
}

// refuseScript is for one that cannot be prepared, since that takes the memory or the compilation which it has been refused.
func (s *Session) refuseScript(args [][]byte, reply []byte) {
	s.refuse(args[0], reply)
	s.last.completesJob = compat.CompletesJob(args)
}

// runScript changes only a cache, so in a transaction it need not wait for EXEC.
func runScript(s *Session, args [][]byte) []byte {
	needed := auth.Read
	if subcommand(args) == "flush" { // other users' scripts go too
		needed = auth.Write
	}
	if !s.permits(args[0], needed) || !s.admitScript(args) {
		return nil
	}
	return s.host.Scripts().Command(args)
}

func runTime(s *Session, _ [][]byte) []byte { return kv.AppendTime(nil, s.host.Wall().UnixMicro()) }
