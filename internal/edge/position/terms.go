package position

import "slices"

// A region whose etcd went back in time, or lost all, goes on in another history than the one that made some of its files.
// No leader's term spans that break. So a cut is of this history if the region has the cuts of its term up to that one.

// mostTerms is how many a State lists.
const mostTerms = 64

// Point names a cut in any history.
type Point struct {
	Term int64 `json:"term"` // see Cut
	Time int64 `json:"time"`
}

// Point returns c's.
func (c *Position) Point() Point { return Point{c.Term, c.Time} }

// TermsAfter returns State.Terms with some further cuts.
func TermsAfter(terms []Point, cuts []*Position) []Point {
	terms = slices.Clone(terms)
	for _, c := range cuts {
		if n := len(terms); n > 0 && terms[n-1].Term == c.Term {
			terms = terms[:n-1]
		}
		terms = append(terms, c.Point())
	}
	return terms[max(len(terms)-mostTerms, 0):]
}

// Made reports whether a cut is of the region's present history, and whether that can still be told.
func (s *Snapshot) Made(p Point) (made, known bool) {
	terms := s.State.Terms
	made = slices.ContainsFunc(terms, func(last Point) bool { return last.Term == p.Term && last.Time >= p.Time }) ||
		slices.ContainsFunc(s.Positions, func(c *Position) bool { return c.Point() == p })
	return made && p.Term != 0, p.Term != 0 && (len(terms) < mostTerms || p.Term >= terms[0].Term)
}

// Inherited is the runs whose fingerprints the region has taken over, as in spool.Entry.Earlier. Those cover only the data that
// arrived since a time. So the region tells the center that it has them only once it has committed all older data.
type Inherited struct {
	Since   int64            `json:"since"`
	Sealers map[string]int64 `json:"sealers"`
}
