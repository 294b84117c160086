package rhythm

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestChoresThatStartApartWakeTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(123 * time.Millisecond)
		Begin()
		for begun, late := time.Now(), time.Duration(0); late < 2*time.Second; late += 70 * time.Millisecond {
			time.Sleep(late)
			asked := time.Now()
			if woke := <-After(time.Second); woke.Sub(begun)%time.Second != 0 || (woke.Sub(asked)-time.Second).Abs() > time.Second/2 {
				t.Errorf("a wait that began at %v ended at %v", asked.Sub(begun), woke.Sub(begun))
			}
		}
	})
}
