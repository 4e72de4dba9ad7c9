package coord

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASparedNodeKeepsARoleOnlyIfNoOtherWantsIt(t *testing.T) {
	for _, wanted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m := NewMem(2)
			a, b := m.Join(t.Context(), Member{Name: "a", ID: "a"}), m.Join(t.Context(), Member{Name: "b", ID: "b"})
			terms := lead(t.Context(), a)
			fence := <-terms
			if wanted {
				lead(t.Context(), b)
			}
			mark := SlowMark{Why: "it is slow", Session: a.Self().Session, Wait: time.Minute}
			if !a.SetSlowMarks(t.Context(), fence, map[string]SlowMark{"a": mark}) || a.Self().Spared != mark.Why {
				t.Fatalf("it is %+v", a.Self())
			}
			time.Sleep(time.Minute)
			if holder, ok := b.Holder("r"); !ok || (holder.Name == "b") != wanted || len(terms) > 1 {
				t.Errorf("%q holds the role, and a has had %d more terms", holder.Name, len(terms))
			}
			if a.SetSlowMarks(t.Context(), fence, map[string]SlowMark{"a": {}}) || b.SlowMarks()["a"] != mark {
				t.Errorf("after a write with an old fence, the marks are %v", b.SlowMarks())
			}
		})
	}
}
