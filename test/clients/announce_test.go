package clients

import (
	"testing"

	"github.com/google/uuid"
)

func TestScriptsAndTransactionsPublishOnlyWhatCommits(t *testing.T) {
	c := start(t)
	nodes := c.Nodes()
	writer, plain, sharded := dialRaw(t, c, nodes[0]), dialRaw(t, c, nodes[1]), dialRaw(t, c, nodes[2])
	plain.send("SUBSCRIBE news")
	plain.expect("subscribe news 1")
	sharded.send("SSUBSCRIBE local")
	sharded.expect("ssubscribe local 1")

	const count = "EVAL return(redis.pcall('publish','news',redis.call('incr','n'))) 1 n"
	once := func() string { return "ONCE " + uuid.Must(uuid.NewV7()).String() + " " }
	writer.send(count, count, "PUBLISH news after")
	writer.expect("0", "0", "0")
	plain.expect("message news 1", "message news 2", "message news after")

	// None of these commits.
	writer.send("EVAL redis.call('publish','news','failed')return(redis.error_reply('ERR\\32no')) 1 n")
	writer.expect("ERR no")
	writer.send("WATCH n", "INCR n", "MULTI", "PUBLISH news aborted", "EXEC", "MULTI", "PUBLISH news discarded", "DISCARD")
	writer.expect("OK", "3", "OK", "QUEUED", "", "OK", "QUEUED", "OK")
	writer.send("EVAL_RO return(redis.pcall('publish','news','read')) 0")
	writer.expect("ERR Write commands are not allowed from read-only scripts.")

	// A retry under a request ID publishes nothing.
	script, increment := once()+count, once()+"INCR n"
	for range 2 {
		writer.send(script, "MULTI", "PUBLISH news once", increment, "EXEC")
		writer.expect("0", "OK", "QUEUED", "QUEUED", "0 5")
	}
	plain.expect("message news 4", "message news once")

	writer.send("WATCH n", "MULTI", "PUBLISH news first", count, "SPUBLISH local near", "EXEC", "MULTI", "PUBLISH news last", "SPUBLISH local far", "EXEC", "QUIT")
	writer.expect("OK", "OK", "QUEUED", "QUEUED", "QUEUED", "0 0 0", "OK", "QUEUED", "QUEUED", "0 0", "OK")
	writer.Close()
	plain.expect("message news first", "message news 6", "message news last")
	sharded.expect("smessage local near", "smessage local far")
}
