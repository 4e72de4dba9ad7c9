package query

import (
	"context"
	"slices"
	"strings"

	"tracefold/internal/center/sums"
)

// Services returns, in order, the services that have spans in the files of a filter's regions and range. It reads only their indexes.
func (e *Engine) Services(ctx context.Context, f Filter) ([]string, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]string, error) {
		var files []heldBy
		for _, sc := range s.scopes {
			files = appendHeld(files, sc.Name, sc.Pieces(sc.from, sc.to, 0))
		}
		names := []string{}
		err := inOrder(ctx, len(files), func(i int) (*sums.Index, error) { return e.index(ctx, files[i].region, files[i].piece.Sums) },
			func(x *sums.Index) error { names = withServices(names, x); return nil })
		return names, err
	})
}

// withServices adds a file's services to a sorted list. Nearly all are there already, and next in order.
func withServices(names []string, x *sums.Index) []string {
	at := 0
	for i := range x.Len() {
		name := x.Shown(i)
		if x.Renames() { // a name without its credential may sort elsewhere
			at, _ = slices.BinarySearch(names, name)
		}
		for at < len(names) && names[at] < name {
			at++
		}
		if at < len(names) && names[at] == name {
			at++
		} else if x.Offset(sums.Brief, i) < x.Offset(sums.Brief, i+1) {
			names = slices.Insert(names, at, strings.Clone(name))
		}
	}
	return names
}
