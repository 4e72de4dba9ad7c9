package leader

import (
	"slices"
	"testing"

	"tracefold/internal/edge/cut"
)

func TestAModelLacksOnlyTheKeysThatAllItsSourcesLack(t *testing.T) {
	with := func(keys ...string) *cut.Cut { return &cut.Cut{Ranges: []cut.Range{{}}, Dropped: keys} }
	for i, c := range []struct {
		cuts  []*cut.Cut
		aside []cut.Aside
		want  []string
	}{
		{[]*cut.Cut{with("a", "b"), {}, with("b", "c")}, nil, []string{"b"}},
		{[]*cut.Cut{with(), with("a")}, nil, nil},
		{[]*cut.Cut{with("a")}, []cut.Aside{{}}, nil},
		{[]*cut.Cut{{}}, []cut.Aside{{Dropped: []string{"a"}}}, []string{"a"}},
		{[]*cut.Cut{{}}, nil, nil},
	} {
		if got := droppedAtIntake(&cut.Snapshot{Cuts: c.cuts, State: &cut.State{Aside: c.aside}}); !slices.Equal(got, c.want) {
			t.Errorf("case %d: %q", i, got)
		}
	}
}
