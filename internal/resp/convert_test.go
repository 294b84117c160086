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
