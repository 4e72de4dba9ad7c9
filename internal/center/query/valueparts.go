package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// valuePart is some of a service's spans in a model, with their values. It is those of one window, unless the model
// is from before version 5. Such a model does not keep values by window, so it is one part.
type valuePart struct {
	values.Reader // nil if the part is left out
	start         time.Time
	has           func(window time.Time) bool
	spans         uint64
	// exact is false for an old model that has spans outside the answer's windows, or in several of them.
	exact bool
}

// modelValues is a service's values in a model.
type modelValues struct {
	values.Reader // of all its windows; nil if it has no spans in the answer
	rows          []*span.Row
	parts         []valuePart   // those in the answer, in order
	together      values.Reader // those parts as one, or nil if they are left out
	byWindow      bool          // each part is one window
	divided       bool          // it has spans outside any one part
	// These are read only to count requests. nestedKey means that it is divided, and some of its nested spans may have the key.
	nesting
	nestedKey bool
}

// partOf returns the start of the part that would have a window.
func (v *modelValues) partOf(window time.Time) (time.Time, bool) {
	if v.byWindow {
		return window, true
	}
	return v.parts[0].start, true
}

// valuesOf returns a service's values in a model.
func (e *Engine) valuesOf(ctx context.Context, m Model, service string) (v modelValues, err error) {
	var in, out uint64 // its spans in the answer's windows, and in others
	spans := map[time.Time]uint64{}
	s := &scanner{Engine: e, region: m.Region, table: sums.Brief, service: service, stored: m.stored}
	err = s.scan(ctx, &ledger.Piece{Sums: m.sums}, func(string) func(*sums.Row) {
		return func(r *sums.Row) {
			if n := r.Value(false).Count; m.Keep(r.Window) {
				spans[r.Window], in = spans[r.Window]+n, in+n
			} else {
				out += n
			}
		}
	})
	if err != nil || in == 0 {
		return v, err
	}
	if v.Reader, v.rows, err = m.Values(cmp.Or(m.stored, service)); err != nil {
		return v, err
	}
	windows := slices.SortedFunc(maps.Keys(spans), time.Time.Compare)
	table, ok := v.Reader.(*values.Table)
	if !ok || !table.ByWindow() {
		whole := valuePart{start: windows[0], has: func(time.Time) bool { return true }, spans: in + out, exact: out == 0 && len(windows) == 1}
		for _, w := range windows {
			if spans[w] > spans[whole.start] {
				whole.start = w
			}
		}
		if in >= out { // it counts whole, or not at all
			whole.Reader, v.together = v.Reader, v.Reader
		}
		v.parts = []valuePart{whole}
		return v, nil
	}
	byStart, none := map[int64]*values.Table{}, table.Within(func(int64) bool { return false })
	for window, own := range table.Windows() {
		byStart[m.Model.Start(window).UnixNano()] = own
	}
	for _, w := range windows {
		v.parts = append(v.parts, valuePart{Reader: cmp.Or(byStart[w.UnixNano()], none), start: w, has: w.Equal, spans: spans[w], exact: true})
	}
	v.byWindow = true
	v.together = table.Within(func(window int64) bool { return m.Keep(m.Model.Start(window)) })
	v.divided = out > 0 || len(windows) > 1
	return v, nil
}
