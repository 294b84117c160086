package gateway

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/script"
)

const increment = "return(redis.call('incr',KEYS[1]))"

var incrementName = script.Name([]byte(increment))

func init() {
	conversations["scripts"] = strings.NewReplacer("$SOURCE", increment, "$NAME", incrementName).Replace(`
		EVALSHA $NAME 1 n -> NOSCRIPT...
		ONCE $ID EVALSHA $NAME 1 n -> NOSCRIPT...
		ONCE $ID EVAL $SOURCE 1 n -> 1
		ONCE $ID EVALSHA $NAME 1 n -> 1
		EVALSHA $NAME 1 n -> 2
		SCRIPT FLUSH -> OK
		ONCE $ID EVALSHA $NAME 1 n -> 1
		MULTI -> OK
		SCRIPT LOAD $SOURCE -> QUEUED
		EVALSHA $NAME 1 n -> QUEUED
		EXEC -> [$NAME 3]
		EVAL $SOURCE 17 a b c d e f g h i j k l m n o p q -> CROSSSLOT...
		EVAL return(redis.call('GET','b')) 1 a -> ERR...
		COMMAND GETKEYS ONCE id EVAL $SOURCE 2 a b c -> [a b]
		EVAL redis.setresp(3)return{true,false,{double=1.5},{map={a=1}},{set={b=true}}} 0 -> [1 0 1.5 [a 1] [b]]`)
}

func TestTimeIsTheNodes(t *testing.T) {
	before := time.Now().Unix()
	reply := serve(t, newBackend(), Options{}).dial().send("TIME").next()
	if seconds, _ := strconv.ParseInt(strings.Fields(reply[1:])[0], 10, 64); seconds < before || seconds > time.Now().Unix() {
		t.Errorf("at %d, the reply was %s", before, reply)
	}
}

func TestAUsersRightsBindItsScripts(t *testing.T) {
	users := someUsers()
	s, eval := serve(t, newBackend(), Options{Users: users, AllowFlushAll: true}), "EVAL "+increment+" 1 n"
	s.dial().send("AUTH app app!", eval).expect("OK", "1")
	s.dial().send("AUTH lister lister!", eval, "EVAL_RO return(1) 0", "SCRIPT LOAD return(1)", "MULTI", "SCRIPT LOAD return(1)", "EXEC").
		expect("OK", "NOPERM...", "NOPERM...", "NOPERM...", "OK", "NOPERM...", "EXECABORT...")
	s.dial().send("AUTH reader reader!", "EVAL return(redis.call('get',KEYS[1])) 1 n", eval, "EVALSHA "+incrementName+" 1 n", once(time.Now(), 1, eval), "SCRIPT FLUSH").
		expect("OK", "1", "ERR Write commands are not allowed...", "ERR Write commands are not allowed...", "NOPERM...", "NOPERM...")
	s.dial().send("AUTH root root!", "EVAL redis.call('flushall') 0", "EVAL redis.call('scan',0) 0").
		expect("OK", "ERR This Redis command is not allowed...", "ERR This Redis command is not allowed...")

	c := s.dial().send("AUTH app app!", "MULTI", eval).expect("OK", "OK", "QUEUED")
	users.SetUsers(usersWith(map[string]auth.Rights{"app": auth.Read}))
	c.send("EXEC", "GET n").expect("EXECABORT Transaction discarded because of: NOPERM...", "1")
}

// A script can answer with the words by which the cluster refuses a request.
func TestAScriptsOwnRefusalHidesNoLaterWrite(t *testing.T) {
	for _, word := range []string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "OOM", "MOVED"} {
		for _, before := range [][]string{nil, {"GET n"}} { // so that it is alone, or in a batch
			b := newBackend()
			b.intercept = func(call *node.Call) { go b.run(call) }
			c := serve(t, b, Options{}).dial()
			commands, applied := append(before, `EVAL return{err='`+word+`\32mine'} 1 n`, "INCR n", "INCR n"), 0
			c.send(commands...)
			for range commands {
				if _, err := strconv.Atoi(c.next()); err == nil {
					applied++
				}
			}
			c.send("INCR n").expect(fmt.Sprint(applied + 1))
		}
	}
}

func TestAShortNameCannotHoldALongSourceBeyondTheBudget(t *testing.T) {
	const budget, clients = 16 << 20, 200
	source := "return(1)--" + strings.Repeat("x", 200<<10)
	onFakeClock(t, Options{BufferBytes: budget}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		b.intercept = func(call *node.Call) { time.AfterFunc(time.Second, func() { b.run(call) }) }
		c.send("SCRIPT LOAD " + source).next()
		for range clients {
			ours, theirs := net.Pipe()
			defer ours.Close()
			g.admit(theirs)
			newClient(t, ours).send("EVALSHA " + script.Name([]byte(source)) + " 1 k")
		}
		time.Sleep(100 * time.Millisecond)
		if used := g.commands.used.Load(); used < int64(len(source)) || used > budget {
			t.Errorf("%d bytes are held", used)
		}
	})
}

// The fake clock stands still while the node compiles, so the flood gets no more than the first burst.
func TestAFloodOfNewScriptsIsRefusedAndKnownOnesRun(t *testing.T) {
	for _, form := range []string{"SCRIPT LOAD %s", "EVAL_RO %s 1 n"} {
		onFakeClock(t, Options{}, func(t *testing.T, _ *backend, _ *Gateway, c *client) {
			fresh := func() string {
				return fmt.Sprintf(form, "if(false)then;"+strings.Repeat("x=function()end;", 1000)+"end--"+uuid.NewString())
			}
			c.send("EVAL " + increment + " 1 n").expect("1")
			for count := 0; !strings.HasPrefix(c.send(fresh()).next(), "TRYAGAIN this node has compiled"); count++ {
				if count == 40 {
					t.Fatalf("%s is never refused", form)
				}
			}
			c.send("EVALSHA " + incrementName + " 1 n").expect("2")
			c.send("MULTI", "INCR n", fresh(), "EXEC").expect("OK", "QUEUED", "TRYAGAIN...", "EXECABORT...")
			time.Sleep(time.Second)
			if reply := c.send(fresh()).next(); strings.HasPrefix(reply, "TRYAGAIN") {
				t.Errorf("a second later, %s got %s", form, reply)
			}
		})
	}
}
