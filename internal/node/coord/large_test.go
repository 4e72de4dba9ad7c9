package coord

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheVotersOfALargeGroupAreDedicated(t *testing.T) {
	for size, want := range map[int][]string{3: nil, LargeGroup: nil, LargeGroup + 1: {"n0", "n1"}} {
		v := view{votersKey: {list: voterList{Voters: []Voter{{Name: "n0"}, {Name: "n1"}}}}}
		for i := range size {
			name := fmt.Sprint("n", i)
			v.update([]Entry{{Key: knownPrefix + name, Value: encode(Member{Name: name, Dedicated: true})}})
		}
		var got []string
		for _, m := range v.members() {
			if m.Dedicated {
				got = append(got, m.Name)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("of %d members %q are dedicated, want %q", size, got, want)
		}
	}
}

// D681: the voters join first, so one of them took the roles while the group was small, and kept them.
func TestAVoterGivesItsRolesUpWhenItsGroupBecomesLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(1)
		voter := m.Join(t.Context(), Member{Name: "voter", Voter: true})
		<-lead(t.Context(), voter)
		lead(t.Context(), m.Join(t.Context(), Member{Name: "other"}))
		for size := 3; size <= LargeGroup+1; size++ {
			synctest.Wait()
			if holder, _ := voter.Holder("r"); holder.Name != "voter" {
				t.Fatalf("with %d members, %q has the role", size-1, holder.Name)
			}
			m.Join(t.Context(), Member{Name: fmt.Sprint(size)})
		}
		time.Sleep(2 * othersFirst)
		if holder, _ := voter.Holder("r"); holder.Name != "other" {
			t.Errorf("%q has the role", holder.Name)
		}
	})
}
