package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
)

// Overwriting makes the keys of some hash tags in a cluster what they are in a backup. Unlike an
// import it replaces and deletes whatever it finds there, and so needs no ledger that outlasts it.
type Overwriting struct {
	// Backup answers a read in RESP3. It must be safe for concurrent use.
	Backup func(args [][]byte) (reply []byte, _ error)
	Tags   []string
	Target Endpoint
	// Apply is false to say what would change, and no more.
	Apply bool
	Out   io.Writer
}

// differences names the keys that are not as in the backup, by what must be done to them.
type differences struct {
	mu      sync.Mutex
	keys    map[string][]string
	expired []string // the backup's keys that the cluster cannot be given whole, since they or their fields have expired
	applies bool
}

var remedies = []string{"overwrite", "delete", "bring back"}

// Run always says first what differs. With Apply it succeeds only if a last pass finds that nothing does.
func (o Overwriting) Run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "holdfast-tags-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	im := &importer{Options: Options{Target: o.Target}, report: &report{out: o.Out, began: time.Now(), problems: map[string]string{}}}
	im.target, im.watchers = &server{UniversalClient: o.Target.connect(), role: "cluster", holdfast: true, report: im.report, spillDir: dir}, o.Target.connect()
	defer func() { err = errors.Join(err, im.close()) }()
	saved := redis.NewClient(&redis.Options{})
	defer saved.Close()
	saved.AddHook(offline(o.Backup))
	backup := &server{UniversalClient: saved, role: "backup", holdfast: true, report: im.report, spillDir: dir}
	if err := im.checkTarget(ctx); err != nil {
		return err
	}
	if err := checkShowsAllKeys(ctx, im.target, "--to"); err != nil {
		return im.target.blame(err)
	}
	if im.ledger, err = openLedger(dir+"/ledger", "a backup", false); err != nil {
		return err
	}
	differing, expired, err := o.pass(ctx, im, backup, false)
	// A key can come to differ with no write: an outage puts off the end of a relative TTL. A deadline that has been written stays.
	for try := 0; err == nil && o.Apply && differing > 0 && try < mostPasses; try++ {
		if _, _, err = o.pass(ctx, im, backup, true); err == nil {
			im.report.say("wrote %d keys and deleted %d; comparing again", im.report.written.Load(), im.report.deleted.Load())
			differing, expired, err = o.pass(ctx, im, backup, false)
		}
	}
	switch problems := im.report.list(); {
	case err != nil:
		return err
	case problems > 0:
		return fmt.Errorf("%d keys cannot be restored, as listed", problems)
	case differing == 0 && expired > 0:
		im.report.say("done, but for %d keys that have expired since the backup, wholly or in some fields; no subscriber is told of those, "+
			"so look for work that waited for them; the other keys of those tags are as in the backup", expired)
	case differing == 0:
		im.report.say("done: every key of those tags is as in the backup")
	case o.Apply:
		return fmt.Errorf("%d keys have changed again; stop the clients that write to those tags, and run the command again", differing)
	default:
		im.report.say("nothing has changed; stop the clients that write to those tags, and give --apply")
	}
	return nil
}

// pass goes over each tag's keys of both sides. Unless it applies the differences, it describes and counts them.
func (o Overwriting) pass(ctx context.Context, im *importer, backup *server, applies bool) (differing, expired int, _ error) {
	im.report.forgetProblems()
	for _, tag := range o.Tags {
		saved, err := backup.keysOf(ctx, tag)
		live, unlisted := im.target.keysOf(ctx, tag)
		if err = cmp.Or(err, unlisted); err != nil {
			return 0, 0, err
		} else if len(saved) == 0 { // which is more often a slip than a wish to delete everything
			return 0, 0, fmt.Errorf("the backup has no key with the tag {%s}; check its spelling, and the backup", tag)
		}
		im.differences = &differences{keys: map[string][]string{}, applies: applies}
		keys := slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved, live))))
		if err := im.reconcileAll(ctx, func(submit submitter) error { return backup.submitValues(ctx, keys, submit) }); err != nil {
			return 0, 0, err
		}
		if !applies {
			im.report.say("{%s}: the backup has %d keys, and the cluster %d", tag, len(saved), len(live))
			for _, remedy := range remedies {
				differing += im.report.sayKeys("to "+remedy, im.differences.keys[remedy])
			}
			expired += im.report.sayKeys("left out, wholly or in some fields, as expired", im.differences.expired)
		}
	}
	return differing, expired, nil
}

// keysOf scans only the tag's slot, which other tags may share.
func (s *server) keysOf(ctx context.Context, tag string) (keys []string, _ error) {
	slot := cluster.Slot([]byte(tag))
	for cursor := keyspace.SlotStart(slot); ; {
		outcomes, err := s.exchange(ctx, 1, func(int) []command {
			return []command{{"SCAN", strconv.FormatUint(uint64(cursor), 10), "COUNT", pageSize}}
		})
		if err != nil || outcomes[0].Err() != nil {
			return nil, cmp.Or(err, s.blame(outcomes[0].Err()))
		}
		page := array(outcomes[0].Val())
		for _, key := range texts(at(page, 1)) {
			if _, rest, _ := strings.Cut(key, "{"); strings.HasPrefix(rest, tag+"}") {
				keys = append(keys, key)
			}
		}
		next, err := strconv.ParseUint(text(at(page, 0)), 10, 64)
		if cursor = keyspace.Position(next); next == 0 || cursor.Slot() != slot {
			return keys, s.blame(err)
		}
	}
}

// submitValues reads few keys at a time, since nothing says how large they are.
func (s *server) submitValues(ctx context.Context, keys []string, submit submitter) error {
	for some := range slices.Chunk(keys, workers) {
		var reads []*rewrite
		for _, key := range some {
			reads = append(reads, &rewrite{task: task{key: key, want: new(value)}})
		}
		err := cmp.Or(s.askEach(ctx, reads, wanted, keyReader.inspect), s.askEach(ctx, reads, wanted, keyReader.read))
		for _, w := range reads {
			err = cmp.Or(err, submit(w.key, w.want))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// plan takes the place of planByRecord.
func (d *differences) plan(w *rewrite, report *report) (write bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if soon := time.Now().Add(clockSlack).UnixMilli(); w.have.digest() != w.want.digest() && w.want.digestAt(soon) != w.want.digest() {
		d.expired = append(d.expired, w.key)
	}
	remedy := remedies[0]
	switch {
	case w.settled:
		return false
	case w.attempts >= mostAttempts:
		report.keyProblem(w.key, "it keeps changing in the cluster")
		return false
	case w.want.absent():
		remedy = remedies[1]
	case w.have.absent():
		remedy = remedies[2]
	}
	d.keys[remedy] = append(d.keys[remedy], w.key)
	return d.applies
}

// sayKeys gives the number of some keys, and prints it with a few of them unless there are none.
func (r *report) sayKeys(label string, keys []string) int {
	const examples = 5
	if slices.Sort(keys); len(keys) > 0 {
		r.say("  %s: %d, such as %.100q", label, len(keys), keys[:min(examples, len(keys))])
	}
	return len(keys)
}

// offline is a hook that answers all of a client's pipelines, so that it never connects.
type offline func(args [][]byte) ([]byte, error)

func (offline) DialHook(redis.DialHook) redis.DialHook {
	return func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("a backup has no address")
	}
}

func (offline) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (ask offline) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, calls []redis.Cmder) error {
		for _, call := range calls {
			var args [][]byte
			for _, arg := range call.Args() {
				args = append(args, fmt.Append(nil, arg))
			}
			encoded, err := ask(args)
			reply, unread := resp.ReadReply(bufio.NewReaderSize(bytes.NewReader(resp.Convert(nil, encoded, 2)), 128))
			switch err = cmp.Or(err, unread); {
			case err != nil:
				call.SetErr(refusal("IOERR " + err.Error()))
			case reply.Kind == resp.Error:
				call.SetErr(refusal(reply.Text))
			case plain(reply) == nil:
				call.SetErr(redis.Nil)
			default:
				call.(*redis.Cmd).SetVal(plain(reply))
			}
		}
		return nil
	}
}

// refusal is a redis.Error.
type refusal string

func (r refusal) Error() string { return string(r) }
func (refusal) RedisError()     {}

// plain gives a reply of RESP2 the form that the library would have.
func plain(reply resp.Reply) any {
	switch reply.Kind {
	case resp.Null:
		return nil
	case resp.Integer:
		return reply.Int
	case resp.Array:
		elements := make([]any, len(reply.Elements))
		for i, element := range reply.Elements {
			elements[i] = plain(element)
		}
		return elements
	}
	return reply.Text
}
