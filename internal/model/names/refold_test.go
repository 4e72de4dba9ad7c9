package names

import (
	"fmt"
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// A model that is too large is encoded again, and the new fold then gets the rows that the last one made.
func TestAFoldKeepsTheValuesOfRowsThatWereFoldedBefore(t *testing.T) {
	const limit = 2 * Many
	table := NewTable(Limits{Operations: limit, Services: 10, Bytes: 1 << 30})
	add := func(name string, route, tenant int) {
		table.Count(table.Number(span.NewRow(span.NewOp("shop", name, span.KindServer), []*span.Pair{
			span.NewPair(span.DimRoute, span.TypeString, fmt.Sprint("/", route)), span.NewPair("tenant", span.TypeString, fmt.Sprint(tenant)),
		})))
	}
	for n := range rowsPerName * limit { // the cap takes this one's routes
		add("order 1", n, n%3)
	}
	for n := range Many + 1 { // and the next level takes this one's, and the orders' ids
		add("buy", n, n%3)
		add(fmt.Sprint("order ", 2+n), 0, n%3)
	}
	s := &Service{Name: "shop"}
	s.Merge(codec.NewReader(table.AppendService(nil, table.Services[0])))
	for _, levels := range [][2]Level{{Capped, Capped}, {Capped, Offenders}, {Offenders, Offenders}, {Offenders, Bare}} {
		first, second := s.Fold(levels[0], limit), s.Fold(levels[1], limit)
		for _, e := range table.Entries {
			if got, want := second.Apply(first.Apply(e.Ref)).Row, second.row(e.Row).Hash; got != want {
				t.Errorf("at the levels %v, %s of tenant %s goes to another row", levels, e.Row.Op.Name, e.Row.Value("tenant"))
				break
			}
		}
	}
}
