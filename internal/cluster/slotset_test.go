package cluster

import "testing"

func TestSlotsAreReadAndWrittenAsRuns(t *testing.T) {
	for text, want := range map[string]string{"0": "0", "16383, 5-9,10,7": "5-10,16383", "0-16383": "0-16383", "63-64,66": "63-64,66"} {
		if set, err := ParseSlots(text); err != nil || set.String() != want {
			t.Errorf("%q: got %v, %v; want %s", text, set, err, want)
		}
	}
	for _, text := range []string{"", "16384", "-1", "9-5", "1,", "1-2-3", "a", "99999999999999999999"} {
		if _, err := ParseSlots(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
