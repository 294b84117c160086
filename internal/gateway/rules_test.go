package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
)

// setACL gives the user app some rules. The user root may do anything.
func setACL(t *testing.T, users *auth.Users, rules string) *auth.Users {
	listed, err := auth.ParseUsers(fmt.Appendf(nil, "[[user]]\nname = 'app'\npasswords = [%q]\nacl = %q", auth.HashOf("app!"), rules))
	if err != nil {
		t.Fatal(err)
	}
	listed["root"] = usersWith(map[string]auth.Rights{"root": auth.AllRights})["root"]
	users.SetUsers(listed)
	return users
}

func serveWithACL(t *testing.T, rules string) (users *auth.Users, app, root *client) {
	users = setACL(t, auth.WithPassword("secret"), rules)
	s := serve(t, newBackend(), Options{Users: users, AllowFlushAll: true})
	return users, s.dial().send("AUTH app app!").expect("OK"), s.dial().send("AUTH root root!").expect("OK")
}

func TestNoWayOfSendingACommandGetsRoundTheRules(t *testing.T) {
	_, app, root := serveWithACL(t, "~{a}pos:* %R~{a}trip:* &news +@all -@dangerous")
	root.send("MSET {a}fare 7 {a}trip:1 t", "SET {b}fare 7").expect("OK", "OK")
	const denied, deletes = "NOPERM No permissions to access a key", "EVAL redis.call('del','{a}fare') 1 {a}pos:1"
	for i, command := range []string{
		"DEL {a}fare", "DEL {a}pos:1 {b}fare", "MCAS {a}pos:1 x y {b}fare 7 0", "RENAME {a}fare {a}pos:1", "SET {a}trip:1 x",
		"BLPOP {a}pos:1 {a}fare 1", "EVAL return(1) 1 {a}fare", "GEORADIUS {a}pos:1 0 0 1 km STORE {a}fare",
	} {
		app.send(command, once(time.Now(), byte(i), command)).expect(denied, denied)
		app.send("MULTI", "SET {a}pos:2 x", command, "EXEC").expect("OK", "QUEUED", denied, "EXECABORT...")
	}
	app.send(deletes, once(time.Now(), 99, deletes), "MULTI", deletes, "EXEC").expect("NOPERM...", "NOPERM...", "OK", "QUEUED", "[NOPERM...")
	app.send("MGET {a}trip:1 {b}fare", "WATCH {a}fare", "MULTI", "SET {a}pos:2 x", "EXEC").expect(denied, denied, "OK", "QUEUED", "EXECABORT...")
	app.send("FLUSHALL", "INFO", "SLOWLOG GET", "NOSUCH", "PUBLISH olds x", "SUBSCRIBE news olds", "PSUBSCRIBE *").expect(
		"NOPERM...", "NOPERM User app has no permissions to run the 'info' command", "NOPERM User app has no permissions to run the 'slowlog|get' command",
		"ERR unknown command...", "NOPERM...", "NOPERM...", "NOPERM No permissions to access a channel")
	app.send("GET {a}trip:1", "SET {a}pos:1 x", "EVAL return(redis.call('get','{a}trip:1')) 1 {a}pos:1").expect("t", "OK", "t")
	root.send("MGET {a}fare {a}pos:2", "GET {b}fare").expect("[7 nil]", "7")
}

func TestAScanShowsOnlyTheUsersOwnKeys(t *testing.T) {
	_, app, root := serveWithACL(t, "%W~pos:* +@all")
	for i := range 30 {
		root.send(fmt.Sprint("SET fare:", i, " x")).expect("OK")
	}
	app.send("RANDOMKEY", "SET pos:1 x", "KEYS *", "RANDOMKEY", "SLOWLOG GET").expect("nil", "OK", "[pos:1]", "pos:1", "NOPERM...")
	var found []string
	for cursor := ""; cursor != "0"; {
		page := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(app.send("SCAN 0" + cursor).next()))
		cursor, found = page[0], append(found, page[1:]...)
	}
	if !slices.Equal(found, []string{"pos:1"}) {
		t.Errorf("SCAN found %q", found)
	}
}

func TestATransactionDoesNotOutliveTheRulesThatAllowedIt(t *testing.T) {
	users, app, _ := serveWithACL(t, "~a +@all")
	app.send("MULTI", "SET a 1").expect("OK", "QUEUED")
	setACL(t, users, "~a  +@all")
	app.send("EXEC", "MULTI", "SET a 2").expect("[OK]", "OK", "QUEUED")
	setACL(t, users, "%R~a +@all")
	app.send("EXEC", "GET a").expect("EXECABORT...", "1")
}

func TestRulesCanNameEveryCommand(t *testing.T) {
	for _, name := range strings.Fields(strings.Trim(serve(t, newBackend(), Options{}).dial().send("COMMAND LIST").next(), "[]")) {
		if !kv.IsCategorized(name) {
			t.Errorf("add %s to kv/categories.go, and see that it shows a user with an acl only its own keys", name)
		}
	}
}

func TestASubcommandIsNotSpeltRoundTheRules(t *testing.T) {
	_, app, _ := serveWithACL(t, "~* &* +@all -slowlog|explain -client|id -cluster|keyslot")
	for _, command := range []string{"SLOWLOG EXPLA\u0130N", "CLIENT \u0130D", "CLUSTER \u212AEYSLOT k"} {
		app.send(command).expect("ERR unknown subcommand...")
	}
}

func TestNoRulesKeepALibraryFromDescribingItself(t *testing.T) {
	_, app, root := serveWithACL(t, "~* +@read +@write")
	app.send("CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETNAME dispatch", "CLIENT MAINT_NOTIFICATIONS ON", "READONLY", "CLIENT ID").
		expect("OK", "OK", "ERR unknown subcommand...", "OK", "NOPERM...")
	eventually(t, "the node knows the library", func() bool { return strings.Contains(root.send("CLIENT LIST").next(), "lib-name=ioredis") })
}

// A1255.
func TestRandomKeyFindsAUsersOneKeyAmongThousands(t *testing.T) {
	_, app, root := serveWithACL(t, "~{a}pos:* +@all")
	for batch := range 20 {
		command := "MSET"
		for i := range 500 {
			command += fmt.Sprint(" {a}fare:", batch, ":", i, " x")
		}
		root.send(command).expect("OK")
	}
	app.send("SET {a}pos:1 x").expect("OK")
	for range 5 {
		app.send("RANDOMKEY").expect("{a}pos:1")
	}
}
