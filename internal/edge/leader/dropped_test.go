package leader

import (
	"slices"
	"testing"

	"tracefold/internal/edge/position"
)

func TestAModelLacksOnlyTheKeysThatAllItsSourcesLack(t *testing.T) {
	with := func(keys ...string) *position.Position {
		return &position.Position{Ranges: []position.Range{{}}, Dropped: keys}
	}
	for i, c := range []struct {
		cuts  []*position.Position
		aside []position.Deferred
		want  []string
	}{
		{[]*position.Position{with("a", "b"), {}, with("b", "c")}, nil, []string{"b"}},
		{[]*position.Position{with(), with("a")}, nil, nil},
		{[]*position.Position{with("a")}, []position.Deferred{{}}, nil},
		{[]*position.Position{{}}, []position.Deferred{{Dropped: []string{"a"}}}, []string{"a"}},
		{[]*position.Position{{}}, nil, nil},
	} {
		if got := droppedAtIntake(&position.Snapshot{Positions: c.cuts, State: &position.State{Deferred: c.aside}}); !slices.Equal(got, c.want) {
			t.Errorf("case %d: %q", i, got)
		}
	}
}
