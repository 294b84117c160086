package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/cluster"
)

// onTwelveGroups works on groups of which each four in a row burden one node.
func onTwelveGroups(t *testing.T, atOnce, perNode int, do func(context.Context, *Survey, int) error) (took time.Duration, err error) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		err = NewClient("", nil).EachGroup(t.Context(), NewSurvey(&cluster.Config{Groups: 12}, nil, nil), GroupWork{
			Groups: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, AtOnce: atOnce, PerNode: perNode, Do: do,
			Burdens: func(g Group) []string { return []string{fmt.Sprint("n", g.ID/4)} },
		})
		took = time.Since(began)
	})
	return took, err
}

func TestGroupsRunAsManyAtOnceAsBothLimitsAllow(t *testing.T) {
	for _, c := range []struct{ atOnce, perNode, rounds int }{{1, 4, 12}, {3, 4, 4}, {99, 1, 4}, {3, 1, 4}, {99, 2, 2}, {99, 4, 1}} {
		took, err := onTwelveGroups(t, c.atOnce, c.perNode, func(context.Context, *Survey, int) error {
			time.Sleep(time.Minute)
			return nil
		})
		if err != nil || took != time.Duration(c.rounds)*time.Minute {
			t.Errorf("%+v took %v: %v", c, took, err)
		}
	}
}

func TestAGroupThatWaitsHoldsUpNoOther(t *testing.T) {
	var done atomic.Int32
	took, err := onTwelveGroups(t, 1, 1, func(_ context.Context, _ *Survey, group int) error {
		if group == 0 && done.Load() < 11 {
			return ErrTryAgain
		}
		done.Add(1)
		return nil
	})
	if err != nil || done.Load() != 12 || took != retryPause {
		t.Errorf("%d groups were done in %v: %v", done.Load(), took, err)
	}
}

func TestTheFirstErrorEndsTheWorkOnAllGroups(t *testing.T) {
	var ended atomic.Int32
	_, err := onTwelveGroups(t, 3, 4, func(ctx context.Context, _ *Survey, group int) error {
		defer ended.Add(1)
		if group == 2 {
			return ErrDenied
		}
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, ErrDenied) || ended.Load() != 3 {
		t.Errorf("%d groups ended: %v", ended.Load(), err)
	}
}
