package coord

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAMemberThatIsLeavingAndHasStoppedIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, b := NewMem(1), Member{Name: "b", ID: "b-1"}
		a := mem.Join(t.Context(), Member{Name: "a", ID: "a-1"})
		run := func(fn func(self Member)) {
			ctx, stop := context.WithCancel(t.Context())
			fn(mem.Join(ctx, b).Self())
			stop()
			time.Sleep(2 * leaseLife)
		}
		leave := func(Member) {
			if err := a.SetLeaving(t.Context(), "b"); err != nil {
				t.Fatal(err)
			}
			mem.Cut("b") // a lost lease is no new start
			time.Sleep(2 * leaseLife)
			mem.Heal("b")
			time.Sleep(2 * leaseLife)
			if m := a.Known()[1]; !m.Draining || !m.Leaving || a.Release(t.Context(), b) == nil {
				t.Fatalf("a running member, %+v, must go on leaving, and not be released", m)
			}
		}
		run(leave)
		run(func(self Member) {
			if self.Draining {
				t.Error("a member that has started again still drains")
			}
		})
		if a.Release(t.Context(), b) == nil {
			t.Fatal("a member that is only away was released")
		}
		run(leave)
		if err := a.Release(t.Context(), b); err != nil {
			t.Fatal(err)
		}
		if members, err := a.Members(t.Context()); err != nil || len(members) != 1 {
			t.Errorf("the members are %v, %v", members, err)
		}
	})
}
