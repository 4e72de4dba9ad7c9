package model

import (
	"cmp"
	"slices"
	"strings"

	"tracefold/internal/model/call"
)

// A mapper's span may be above several queries, and a driver may trace several steps of each. See layers.go.

// driven is a driver's span, and the mapper's above it.
type driven struct{ mapper, step int32 }

// judgeQuery finds a callback's query, and notes a driver's under a mapper's.
func (l *layers) judgeQuery(i int32) {
	switch outer := l.above(i); {
	case outer < 0 || l.target(outer) != call.Database || l.at(outer).To != l.at(i).To:
	case l.after(i, outer):
		l.find(i, call.Apart)
	case l.within(i, outer) && l.twoLibraries(i, outer):
		l.driven = append(l.driven, driven{outer, i})
	}
}

func (l *layers) judgeMappers() {
	slices.SortFunc(l.driven, func(a, b driven) int {
		x, y := &l.spans[a.step], &l.spans[b.step]
		return cmp.Or(cmp.Compare(a.mapper, b.mapper), cmp.Compare(x.Start, y.Start), cmp.Compare(x.End, y.End), cmp.Compare(x.ID, y.ID))
	})
	var steps []int32
	for n, d := range l.driven {
		if steps = append(steps, d.step); n+1 == len(l.driven) || l.driven[n+1].mapper != d.mapper {
			l.judgeMapper(d.mapper, steps)
			steps = steps[:0]
		}
	}
	l.driven = l.driven[:0]
}

// judgeMapper leaves one span to count for each query. That is its last step with a statement, or for the last query, the mapper if only that failed.
func (l *layers) judgeMapper(mapper int32, steps []int32) {
	queries := l.queriesAmong(steps)
	if len(queries) == 1 && !slices.ContainsFunc(steps, func(i int32) bool { return l.parents[i] != mapper }) {
		return // the center counts the mapper by itself
	}
	stays := failed(&l.spans[mapper]) && !slices.ContainsFunc(queries, func(i int32) bool { return failed(&l.spans[i]) })
	if stays {
		queries = queries[:len(queries)-1]
	} else {
		l.find(mapper, call.Again)
	}
	for _, i := range steps {
		if len(queries) == 0 || i != queries[0] {
			l.find(i, call.Again)
		} else if queries = queries[1:]; stays {
			l.find(i, call.Apart)
		}
	}
}

// queriesAmong returns the last step of each query. Another statement begins a new one, and so does a step that is taken again.
// If any steps have statements, the others only connect or fetch. One that closes a statement has no part in its outcome.
func (l *layers) queriesAmong(steps []int32) (queries []int32) {
	stated := slices.ContainsFunc(steps, func(i int32) bool { return l.statement(i) != statement{} })
	var taken []uint64
	for _, i := range steps {
		text, op, name := l.statement(i), l.batch.Row(l.spans[i].Row).Op.Hash, l.batch.Row(l.spans[i].Row).Op.Name
		switch last := len(queries) - 1; {
		case stated && text == statement{}:
		case last >= 0 && (strings.HasSuffix(name, ".close") || strings.HasSuffix(name, ".Close")):
		case last < 0 || text != l.statement(queries[last]) || slices.Contains(taken, op) || len(taken) == layerReach:
			queries, taken = append(queries, i), append(taken[:0], op)
		default:
			queries[last], taken = i, append(taken, op)
		}
	}
	return queries
}

// statement is equal for spans with equal ones, and zero for a span with none.
type statement struct{ hash, digest uint64 }

// statement returns a span's. Without one, a span that states its operation goes by its name, which mostly has its table too.
func (l *layers) statement(i int32) statement {
	s := &l.spans[i]
	for _, key := range [...]string{"db.query.text", "db.statement"} {
		if p, digest := l.valueOf(s, key); p != nil {
			return statement{p.Hash, digest}
		}
	}
	if p := cmp.Or(l.attrOf(s, "db.operation.name"), l.attrOf(s, "db.operation")); p != nil {
		return statement{p.Hash, l.batch.Row(s.Row).Op.Hash}
	}
	return statement{}
}
