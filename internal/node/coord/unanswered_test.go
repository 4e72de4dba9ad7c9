package coord

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// unanswered passes renewals on to etcd, and once deaf is set loses every answer.
type unanswered struct {
	backend
	deaf atomic.Bool
}

func (u *unanswered) answer(err error) error {
	if u.deaf.Load() {
		return errors.New("no answer")
	}
	return err
}

func (u *unanswered) renew(ctx context.Context, lease leaseID) error {
	return u.answer(u.backend.renew(ctx, lease))
}

func (u *unanswered) read(ctx context.Context, key string, prefix bool) ([]Entry, error) {
	entries, err := u.backend.read(ctx, key, prefix)
	return entries, u.answer(err)
}

func TestANodeThatHearsNoAnswersLosesItsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(2)
		link := &unanswered{backend: &memClient{Mem: m, name: "a", life: t.Context()}}
		a := newCluster(t.Context(), link, Member{Name: "a", ID: "a"}, 2)
		a.join(true)
		<-lead(t.Context(), a)
		next := lead(t.Context(), m.Join(t.Context(), Member{Name: "b"}))
		link.deaf.Store(true)
		select {
		case <-next:
		case <-time.After(3 * leaseLife):
			t.Fatal("nobody holds the role")
		}
	})
}
