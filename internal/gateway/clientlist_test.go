package gateway

import (
	"regexp"
	"strings"
	"testing"
)

func TestClientListShowsEachConnectionToAnOperator(t *testing.T) {
	s := serve(t, newBackend(), Options{Users: someUsers()})
	app := s.dial().send("AUTH app app!", "CLIENT LIST", "CLIENT SETNAME matcher", "CLIENT SETINFO LIB-NAME go-redis", "CLIENT SETINFO LIB-VER 9\x1b", "MULTI", "GET k").
		expect("OK", "NOPERM...", "OK", "OK", "OK", "OK", "QUEUED")
	s.dial().send("PING").expect("NOAUTH...")
	ops := s.dial().send("AUTH ops ops!").expect("OK")
	const start = `id=\d+ addr=\S+ laddr=\S+ `
	want := `^` + start + `name=matcher age=\d+ idle=\d+ flags=x db=0 sub=0 psub=0 ssub=0 cmd=get user=app resp=2 lib-name=go-redis lib-ver= tot-cmds=7\n` +
		start + `name= .* flags=N .* cmd=ping user= .*\n` + start + `.* cmd=client user=ops .*\n$`
	if got := ops.send("CLIENT LIST").next(); !regexp.MustCompile(want).MatchString(got) {
		t.Errorf("got %q", got)
	}
	id := app.send("DISCARD", "CLIENT ID").expect("OK").next()
	for _, got := range []string{ops.send("CLIENT LIST ID 999 " + id).next(), app.send("CLIENT INFO").next()} {
		if strings.Count(got, "\n") != 1 || !strings.HasPrefix(got, "id="+id+" ") || !strings.Contains(got, "flags=N") {
			t.Errorf("client %s is %q", id, got)
		}
	}
	ops.send("CLIENT LIST TYPE pubsub", "CLIENT LIST TYPE odd", "CLIENT LIST ID x", "CLIENT LIST ID").
		expect("", "ERR Unknown client type 'odd'", "ERR Invalid client ID", "ERR syntax error")
}

func TestClientKillClosesThoseThatMatch(t *testing.T) {
	s := serve(t, newBackend(), Options{Users: someUsers()})
	first, second := s.dial().send("AUTH app app!").expect("OK"), s.dial().send("AUTH app app!", "CLIENT SETNAME b").expect("OK", "OK")
	reader, ops := s.dial().send("AUTH reader reader!").expect("OK"), s.dial().send("AUTH ops ops!").expect("OK")
	first.send("CLIENT KILL USER reader").expect("NOPERM...")
	ops.send("CLIENT KILL USER app NAME c", "CLIENT KILL USER app MAXAGE 900", "CLIENT KILL USER ops", "CLIENT KILL TYPE pubsub", "CLIENT KILL 1.2.3.4:5").
		expect("0", "0", "0", "0", "ERR No such client")
	ops.send("CLIENT KILL USER app NAME", "CLIENT KILL ID x", "CLIENT KILL SKIPME perhaps", "CLIENT KILL MAXAGE 0", "CLIENT KILL COLOUR red").
		expect("ERR syntax error", "ERR Invalid client ID", "ERR syntax error", "ERR maxage...", "ERR syntax error")
	ops.send("CLIENT KILL USER app NAME b").expect("1")
	second.expectClosed()
	ops.send("CLIENT KILL ID " + first.send("CLIENT ID").next()).expect("1")
	first.expectClosed()
	ops.send("CLIENT KILL USER ops SKIPME no").expect("1").expectClosed()
	reader.send("PING").expect("PONG")
}
