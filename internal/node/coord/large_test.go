package coord

import (
	"fmt"
	"slices"
	"testing"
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
