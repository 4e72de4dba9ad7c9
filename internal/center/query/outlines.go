package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// The overview reads every service in each of a hundred windows of each region, and keeps a few numbers of each. As series, those took
// a histogram for each version, status and sampling rate, only to add them up again. So this goes from the rows to one service at a time.

// Outline is one service's requests served, or its other spans, weighted as by Engine.Estimates. It has no flags but Sampled.
type Outline struct {
	Service string
	Served  bool
	sums.Estimate
	Refused  float64          // how many of Spans
	Versions []VersionOutline // in order
}

// VersionOutline is the part of an Outline that has one version, which may be empty.
type VersionOutline struct {
	Version         string
	Spans, Failures float64
	Count           uint64
}

// Outlines returns what summarize makes of each Outline in a filter's regions and range, in no order. It takes no other filter, and
// gives no marks. summarize is called from several goroutines, and must not keep its argument.
func Outlines[T any](ctx context.Context, e *Engine, f Filter, summarize func(*Outline) T) ([]T, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]T, error) {
		q := SumsQuery{Table: sums.Brief, Step: PerWindow, forOutlines: true}
		t := e.newTotal(q, s.scopes)
		if err := t.apply(ctx, additions(q.pieces(s.scopes)), &s.usage); err != nil {
			return nil, err
		}
		// A service whose name had a credential may have rows in several adders.
		for _, a := range t.adders {
			for service, rows := range a.outlined {
				if own := t.adders[t.adderOf(service)]; own != a {
					own.outlined[service] = append(own.outlined[service], rows...)
					delete(a.outlined, service)
				}
			}
		}
		found := make([][]T, len(t.adders))
		err := e.WorkOnEach(ctx, len(t.adders), func(i int) error {
			return eachOutline(t.adders[i].outlined, func(o *Outline) { found[i] = append(found[i], summarize(o)) })
		})
		return slices.Concat(found...), err
	})
}

// briefRow is a row of sums.Brief.
type briefRow struct {
	served, refused, withdrawn bool
	version                    string
	weight                     float64
	count, errors              uint64
	durations                  []byte
}

// openOutline is open for a query that is forOutlines.
func (a *adder) openOutline(service string) func(*sums.Row) {
	const rowBytes = 120
	service = strings.Clone(service) // or it would keep a whole index
	return func(r *sums.Row) {
		k, v := r.Key(), r.Value(false)
		row := briefRow{
			k.Served(), k.Marks&sums.Refused != 0, k.Marks&sums.Withdrawn != 0, k.Dimensions.Value(span.DimVersion), k.Dimensions.Weight(), v.Count, v.Errors, r.Durations(),
		}
		a.outlined[service], a.grown = append(a.outlined[service], row), a.grown+rowBytes+int64(len(k.Dimensions)+len(row.durations))
	}
}

func eachOutline(byService map[string][]briefRow, fn func(*Outline)) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	var o Outline
	for service, rows := range byService {
		slices.SortFunc(rows, compareBriefRows)
		for len(rows) > 0 {
			n := runLength(rows, func(a, b *briefRow) bool { return a.served == b.served })
			o = Outline{Service: service, Served: rows[0].served, Versions: o.Versions[:0]}
			if err := o.addUp(rows[:n], s); err != nil {
				return err
			}
			if rows = rows[n:]; len(o.Versions) > 0 {
				fn(&o)
			}
		}
	}
	return nil
}

// compareBriefRows puts together the rows that can withdraw from each other, with those that do last.
func compareBriefRows(a, b briefRow) int {
	return cmp.Or(bits(a.served)-bits(b.served), strings.Compare(a.version, b.version), bits(a.refused)-bits(b.refused), cmp.Compare(a.weight, b.weight),
		bits(a.withdrawn)-bits(b.withdrawn))
}

func runLength(rows []briefRow, alike func(a, b *briefRow) bool) int {
	n := 1
	for n < len(rows) && alike(&rows[0], &rows[n]) {
		n++
	}
	return n
}

// addUp adds sorted rows to an empty outline.
func (o *Outline) addUp(rows []briefRow, s *scratch) error {
	var most float64
	for i := range rows {
		most += rows[i].weight * float64(rows[i].count)
	}
	weigher := s.weigher.Begin(most)
	for len(rows) > 0 {
		n := runLength(rows, func(a, b *briefRow) bool {
			return a.version == b.version && a.refused == b.refused && a.weight == b.weight
		})
		v, err := s.valueOf(rows[:n])
		if err != nil {
			weigher.Finish(nil)
			return err
		}
		if first := &rows[0]; v.Count > 0 || v.Errors > 0 || !rows[n-1].withdrawn {
			weigher.Add(&v, first.weight)
			if len(o.Versions) == 0 || o.Versions[len(o.Versions)-1].Version != first.version {
				o.Versions = append(o.Versions, VersionOutline{Version: first.version})
			}
			own, spans := &o.Versions[len(o.Versions)-1], first.weight*float64(v.Count)
			if own.Spans, own.Failures, own.Count = own.Spans+spans, own.Failures+first.weight*float64(v.Errors), own.Count+v.Count; first.refused {
				o.Refused += spans
			}
		}
		rows = rows[n:]
	}
	o.Estimate = weigher.Finish(s.durations)
	s.durations = o.Durations
	return nil
}

// valueOf adds up rows of one weight, in memory that its next call reuses.
func (s *scratch) valueOf(rows []briefRow) (sum sums.Value, _ error) {
	for i := range rows {
		in, into := codec.NewReader(rows[i].durations), &s.parts[min(i, 1)]
		v := sums.Value{Count: rows[i].count, Errors: rows[i].errors, Durations: hist.Read(in, *into)}
		switch *into = v.Durations; {
		case in.Err() != nil:
			return sum, in.Err()
		case rows[i].withdrawn:
			sum.Withdraw(&v)
		case i == 0:
			sum = v
		default:
			sum.Add(&v)
		}
	}
	return sum, nil
}
