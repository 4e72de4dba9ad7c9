package query

import "tracefold/internal/center/ledger"

// Where a client and a server with one id were fitted apart, a span may be under the wrong one. The ledger marks the edges. These mark the rest.

// misnested returns a series that Lacks exact counts of requests for each region where that may hide a span's nesting.
func misnested(scopes []scope, q SumsQuery) []*Series {
	steps, a := map[stepOf]bool{}, &adder{SumsQuery: q}
	for _, sc := range scopes {
		for _, w := range sc.Misnested(sc.from, sc.to) {
			steps[stepOf{sc.Name, "", a.startOf(w)}] = true
		}
	}
	return a.lacking(steps, ledger.NestingHidden)
}

// treeCoverage is the coverage of an answer that shows which span is under which.
func (s *selection) treeCoverage() Coverage {
	c := s.coverage(true)
	c.Incomplete = append(c.Incomplete, s.misplaced()...)
	return c
}

func (s *selection) misplaced() (runs []ledger.Range) {
	for _, sc := range s.scopes {
		runs = append(runs, sc.Misplaced(sc.from, sc.to)...)
	}
	return runs
}
