package resp

import (
	"slices"
	"testing"
)

func TestConvert(t *testing.T) {
	const bulk = "$7\r\n_\r\n%1\r\n\r\n" // its contents look like replies
	for _, c := range []struct{ reply, two, three string }{
		{"_\r\n", "$-1\r\n", "_\r\n"},
		{"~1\r\n,1.5\r\n", "*1\r\n$3\r\n1.5\r\n", "~1\r\n,1.5\r\n"},
		{"&1\r\n^2\r\n:1\r\n:2\r\n", "*2\r\n:1\r\n:2\r\n", "*1\r\n*2\r\n:1\r\n:2\r\n"},
		{"@1\r\n/2\r\n:1\r\n:2\r\n", "*1\r\n*2\r\n:1\r\n:2\r\n", "%1\r\n:1\r\n:2\r\n"},
		{"*-1\r\n", "*-1\r\n", "_\r\n"},
		{"*2\r\n%1\r\n" + bulk + "_\r\n:-1\r\n", "*2\r\n*2\r\n" + bulk + "$-1\r\n:-1\r\n", "*2\r\n%1\r\n" + bulk + "_\r\n:-1\r\n"},
	} {
		two, three := Convert(nil, []byte(c.reply), 2), Convert(nil, []byte(c.reply), 3)
		if string(two) != c.two || string(three) != c.three {
			t.Errorf("%q became %q and %q", c.reply, two, three)
		}
	}
}

func TestElements(t *testing.T) {
	want := []string{"+OK\r\n", "$0\r\n\r\n", "*2\r\n%1\r\n:3\r\n_\r\n$2\r\n\r\n\r\n", "*0\r\n", "&1\r\n^2\r\n~1\r\n:1\r\n,2\r\n", ":12\r\n", "-ERR no\r\n"}
	array := AppendArray(nil, len(want))
	for _, element := range want {
		array = append(array, element...)
	}
	var got []string
	for element := range Elements(array) {
		got = append(got, string(element))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAReplyThatEndsTooSoonBecomesAnError(t *testing.T) {
	const whole = "*3\r\n+OK\r\n%1\r\n$1\r\na\r\n,1.5\r\n_\r\n"
	for size := 1; size < len(whole); size++ {
		if got := Convert([]byte("+before\r\n"), []byte(whole[:size]), 2); string(got) != "+before\r\n"+replyMalformed {
			t.Errorf("%q became %q", whole[:size], got)
		}
	}
}

func TestAShortElementTakesNoOtherRequestsReply(t *testing.T) {
	var got []string
	for element := range Elements([]byte("*5\r\n:1\r\n%2\r\n:7\r\n:8\r\n:3\r\n:4\r\n:5\r\n")) {
		got = append(got, string(element))
	}
	if want := append([]string{":1\r\n"}, slices.Repeat([]string{replyMalformed}, 4)...); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func FuzzConvert(f *testing.F) {
	for _, seed := range []string{"\r", "*1", "$5\r\nab", ",\r", "*2\r\n%9\r\n", "*1\r\n$-1\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		for protocol := 2; protocol <= 3; protocol++ {
			if converted := Convert(nil, reply, protocol); len(reply) > 0 && len(converted) == 0 && Kind(reply[0]) != pair && Kind(reply[0]) != sectionTag {
				t.Errorf("%q became nothing", reply)
			}
		}
		seen := 0
		for element := range Elements(reply) {
			if seen++; len(element) == 0 {
				t.Errorf("%q has an empty element", reply)
			} else if seen > len(reply) {
				break
			}
		}
	})
}
