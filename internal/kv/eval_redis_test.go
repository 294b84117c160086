package kv

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/resp"
)

// showValues defines show, on one line so that positions in errors stay as they are.
var showValues = strings.ReplaceAll(`local function show(...) local parts = {}
for i = 1, select('#', ...) do local v = select(i, ...)
  if type(v) == 'table' then local fields = {}
    for key, field in pairs(v) do fields[#fields + 1] = show(key) .. '=' .. show(field) end
    table.sort(fields) parts[i] = '{' .. table.concat(fields, ',') .. '}'
  elseif type(v) == 'string' then parts[i] = '"' .. v .. '"'
  elseif type(v) == 'function' then parts[i] = 'function'
  elseif v ~= v then parts[i] = 'nan'
  else parts[i] = tostring(v) end
end return table.concat(parts, ' ') end `, "\n", " ")

// luaCases returns the scripts in testdata/lua.
func luaCases(t testing.TB) (cases []string) {
	paths, _ := filepath.Glob("testdata/lua/*.lua")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "--") {
				cases = append(cases, line)
			}
		}
	}
	return cases
}

// scripted is a group of the newest level, with a node's cache of scripts in front of it.
type scripted struct {
	*group
	cache Scripts
	conn  connection
}

func newScripted(t testing.TB) *scripted {
	s := &scripted{group: newGroup(t)}
	s.conn.submit = s.submit
	return s
}

func (s *scripted) send(words ...string) []byte {
	args := toArgs(words...)
	if words[0] == "SCRIPT" {
		return s.cache.Command(args)
	}
	if spec := Lookup(args[0]); spec != nil {
		args, _ = s.cache.Resolve(spec, args, true)
	}
	resolved := make([]string, len(args))
	for i, arg := range args {
		resolved[i] = string(arg)
	}
	return resp.Convert(nil, s.conn.do(resolved), 3)
}

func (s *scripted) say(words ...string) string { return format(decodeReply(s.t, s.send(words...))) }

// The differences in wording that docs/commands.md lists.
var (
	variableInError = regexp.MustCompile(`(?:local|global|field|upvalue|method) '[^']*' \((a \w+ value)\)`)
	compileError    = regexp.MustCompile(`(Error compiling script \(new function\): user_script:\d+:).*`)
	functionInError = regexp.MustCompile(`bad argument #\d+ to '[^']*'|calling '[^']*' on bad self`)
)

func withoutKnownDifferences(reply string) string {
	reply = variableInError.ReplaceAllString(reply, "$1")
	reply = functionInError.ReplaceAllString(reply, "bad argument")
	return compileError.ReplaceAllString(reply, "$1")
}

// scriptTwin compares Holdfast's replies with Redis's.
type scriptTwin struct {
	*scripted
	redis func([]string) resp.Reply
}

func newScriptTwin(t *testing.T) scriptTwin { return scriptTwin{newScripted(t), startRedis(t)()} }

func (c scriptTwin) same(words ...string) (reply string) {
	c.t.Helper()
	ours, theirs := c.say(words...), format(c.redis(words))
	if withoutKnownDifferences(ours) != withoutKnownDifferences(theirs) {
		c.t.Errorf("%s\nHoldfast has %.1500s\nRedis has    %.1500s", strings.ReplaceAll(fmt.Sprint(words), showValues, ""), ours, theirs)
	}
	return ours
}

func TestScriptsGiveTheSameRepliesAsInRedis(t *testing.T) {
	c := newScriptTwin(t)
	for _, source := range luaCases(t) {
		c.same("EVAL", showValues+source, "2", "{t}a", "{t}b", "x", "10")
		c.same("FLUSHALL")
	}
}

func TestScriptCommandsGiveTheSameRepliesAsInRedis(t *testing.T) {
	const write, writeName = "return redis.call('incr', KEYS[1])", "2bab3b661081db58bd2341920e0ba7cf5dc77b25"
	c := newScriptTwin(t)
	for _, words := range [][]string{
		{"EVAL"}, {"EVAL", "return 1"}, {"EVAL", "return 1", "x"}, {"EVAL", "return 1", "-1"}, {"EVAL", "return 1", "2", "a"}, {"EVAL", "", "0"},
		{"EVALSHA", writeName, "1", "n"}, {"EVALSHA", "short", "0"}, {"EVALSHA_RO", writeName, "0"}, {"SCRIPT", "EXISTS", writeName, "x"},
		{"SCRIPT", "LOAD", write}, {"SCRIPT", "EXISTS", writeName, strings.ToUpper(writeName), "x"},
		{"EVALSHA", writeName, "1", "n"}, {"EVALSHA", strings.ToUpper(writeName), "1", "n"}, {"EVALSHA", writeName, "2", "n"},
		{"EVALSHA_RO", writeName, "1", "n"}, {"EVAL_RO", write, "1", "n"}, {"EVAL_RO", "return redis.call('get', KEYS[1])", "1", "n"},
		{"SCRIPT", "FLUSH", "x"}, {"SCRIPT", "FLUSH", "async"}, {"EVALSHA", writeName, "1", "n"}, {"EVAL", write, "1", "n"}, {"EVALSHA", writeName, "1", "n"},
		{"SCRIPT", "LOAD", "return ("}, {"SCRIPT", "LOAD"}, {"SCRIPT", "EXISTS"}, {"SCRIPT", "KILL"}, {"SCRIPT", "DEBUG", "no"}, {"SCRIPT", "nosuch"},
		{"MULTI"}, {"EVALSHA", writeName, "1", "n"}, {"EVALSHA", strings.Repeat("0", 40), "1", "n"}, {"EVAL", "return 7", "0"}, {"EVAL", "error('x')", "0"}, {"GET", "n"}, {"EXEC"},
		{"MULTI"}, {"EVAL", "return redis.call('incr', 'n')", "0"}, {"GET", "n"}, {"EXEC"}, {"MULTI"}, {"EVAL", "return 7", "0"}, {"EXEC"},
		{"EVAL", "#!lua\n" + write, "1", "n"}, {"EVAL_RO", "#!lua\nreturn 1", "0"}, {"EVAL", "#!lua flags=no-writes\n" + write, "1", "n"},
		{"EVAL_RO", "#!lua flags=no-writes,allow-stale\r\nreturn 1", "0"}, {"EVAL", "#!lua flags=\n\nerror('x')", "0"},
		{"EVAL", "#!lua", "0"}, {"EVAL", "#!python\n", "0"}, {"EVAL", "#!lua x=y\n", "0"}, {"EVAL", "#!lua flags=x\n", "0"},
		{"EVAL", "-- note\r\nlocal a = [[x\r\ny]]\r\n--[==[ long\n]==]\r\nerror(a)", "0"},
	} {
		c.same(words...)
	}
}
