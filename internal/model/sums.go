package model

import (
	"cmp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// Sum is the spans of one operation and status in one window.
type Sum struct {
	Window    time.Time
	Op        *span.Op
	Status    span.Status
	Count     uint64
	Durations hist.Histogram
	Error     float64 // the bound on percentiles
	Coarsened bool    // the service is flagged
	MayBeLow  bool    // some of the operation's spans may be counted under a folded name
}

// tally adds up cells.
type tally struct {
	durations     hist.Histogram
	count, errors uint64
	error         float64
}

// rescale converts a bucket to hist.Scale.
func rescale(bucket uint16, scale int) uint16 {
	if scale >= hist.Scale {
		return bucket >> (scale - hist.Scale)
	}
	return hist.Index(hist.Value(bucket, scale))
}

func (t *tally) add(bucket uint16, scale int, count uint64) {
	t.durations = t.durations.Add(rescale(bucket, scale), count)
}

func (t *tally) addCell(c *group.Cell, scale int, status span.Status) {
	for _, b := range c.Bins {
		t.add(b.Bucket, scale, uint64(b.Count))
	}
	t.note(uint64(c.Count), scale, status)
}

func (t *tally) note(count uint64, scale int, status span.Status) {
	t.count, t.errors = t.count+count, t.errors+count*uint64(bit(status == span.StatusError))
	if t.error = max(t.error, MinError); scale < hist.FineScale {
		t.error = max(t.error, errorAt(scale))
	}
}

func tallyOf[K comparable](tallies map[K]*tally, key K) *tally {
	t := tallies[key]
	if t == nil {
		t = &tally{}
		tallies[key] = t
	}
	return t
}

// A report is a set of tallies in the making.
type report struct {
	// choose gives the tally of a path's cells, or nil.
	choose func(g *group.Group, path *group.Path, window int64) *tally
	finish func() error
}

const maxGroupsAhead = 1 << 13

// Tally is Sums and Edges for little more than the cost of one. It also fills ends. Any argument may be nil.
func (m *Model) Tally(sum func(Sum), edge func(Edge), ends *Ends) error {
	var reports []report
	var sumErr, edgeErr error
	if sum != nil {
		var r report
		r, sumErr = m.sumReport(sum)
		reports = append(reports, r)
	}
	if edge != nil {
		var r report
		r, edgeErr = m.edgeReport(edge)
		reports = append(reports, r)
	}
	// Ends are found beside the tally. It goes on while their links are decoded.
	groups := make(chan *group.Group, min(m.groups, maxGroupsAhead))
	var finding errgroup.Group
	finding.Go(func() (err error) {
		if ends != nil {
			err = m.findEnds(ends, groups)
		}
		for range groups { // those that are left
		}
		return err
	})
	err := cmp.Or(sumErr, edgeErr)
	if err == nil {
		err = m.tallyCells(reports, groups)
	}
	close(groups)
	for i := 0; err == nil && i < len(reports); i++ {
		err = reports[i].finish()
	}
	return cmp.Or(err, finding.Wait())
}

// tallyCells adds each cell to each report, and sends each group on. Chunks are decoded ahead, on all cores.
func (m *Model) tallyCells(reports []report, next chan<- *group.Group) error {
	type decoded struct {
		groups []*group.Group
		err    error
	}
	var ahead []chan decoded
	var decoders sync.WaitGroup
	defer decoders.Wait() // so that none reads the file after an error
	var windows []int64
	var tallies []*tally
	for todo := m.chunks; len(todo)+len(ahead) > 0; ahead = ahead[1:] {
		for ; len(todo) > 0 && len(ahead) < 2*min(runtime.GOMAXPROCS(0), 8); todo = todo[1:] {
			if c, done := todo[0], make(chan decoded, 1); todo[0].groups > 0 {
				ahead = append(ahead, done)
				decoders.Go(func() {
					groups, err := m.decodeChunk(c)
					done <- decoded{groups, err}
				})
			}
		}
		if len(ahead) == 0 {
			break
		}
		chunk := <-ahead[0]
		if chunk.err != nil {
			return chunk.err
		}
		for _, g := range chunk.groups {
			next <- g
			windows = g.Windows(windows)
			for _, r := range reports {
				tallies = tallies[:0]
				for p := range g.Paths {
					tallies = append(tallies, r.choose(g, &g.Paths[p], windows[p]))
				}
				addCells(g, tallies)
			}
		}
	}
	return nil
}

func addCells(g *group.Group, byPath []*tally) {
	for _, b := range g.Blocks {
		for i := range b.Cells {
			if c := &b.Cells[i]; byPath[c.Path] != nil {
				byPath[c.Path].addCell(c, int(g.Habits[c.Path].Scale), g.Paths[c.Path].Status)
			}
		}
	}
}

// Sums calls fn once for each sum, in order of window, service, name, kind and status. fn may keep it.
func (m *Model) Sums(fn func(Sum)) error { return m.Tally(fn, nil, nil) }

func (m *Model) sumReport(fn func(Sum)) (report, error) {
	tallies := make(map[flat.Key]*tally, min(m.ops, 1<<17))
	rows, err := m.Flat()
	if err != nil {
		return report{}, err
	}
	for _, row := range rows.Rows {
		t := tallyOf(tallies, row.Key)
		for _, b := range row.Durations {
			t.add(b.Index, row.Scale, b.Count)
		}
		t.note(row.Durations.Count(), row.Scale, row.Status)
	}
	choose := func(_ *group.Group, p *group.Path, window int64) *tally {
		return tallyOf(tallies, flat.Key{Window: window, Op: p.Op, Status: p.Status})
	}
	return report{choose, func() error { return m.listSums(tallies, fn) }}, nil
}

func (m *Model) listSums(tallies map[flat.Key]*tally, fn func(Sum)) error {
	sums := make([]Sum, 0, len(tallies))
	for key, t := range tallies {
		op, s, err := m.Op(key.Op)
		if err != nil {
			return err
		}
		sums = append(sums, Sum{m.Start(key.Window), op, key.Status, t.count, t.durations, t.error, len(s.GaveUp) > 0,
			slices.Contains(s.GaveUp, GaveUpNames) || slices.Contains(s.GaveUp, GaveUpServices)})
	}
	slices.SortFunc(sums, func(a, b Sum) int {
		if c := cmp.Or(a.Window.Compare(b.Window), strings.Compare(a.Op.Service, b.Op.Service)); c != 0 {
			return c
		}
		return cmp.Or(strings.Compare(a.Op.Name, b.Op.Name), cmp.Compare(a.Op.Kind, b.Op.Kind), cmp.Compare(a.Status, b.Status))
	})
	for _, s := range sums {
		fn(s)
	}
	return nil
}

// Edge is the calls from one service to another in one window, which is the callee's.
type Edge struct {
	Window         time.Time
	Caller, Callee string
	Count, Errors  uint64
	Durations      hist.Histogram // of the callee's spans, but for those whose shapes were given up
}

type edgeKey struct {
	window         int64
	caller, callee *Service
}

// Edges calls fn once for each pair of different services that have a parent
// and a child in one piece of this model, in order of window, caller and callee. fn may keep it.
func (m *Model) Edges(fn func(Edge)) error { return m.Tally(nil, fn, nil) }

// owners returns each operation's service.
func (m *Model) owners() ([]*Service, error) {
	owners := make([]*Service, 0, min(m.ops, 1<<20))
	for s, err := range m.services("") {
		if err != nil {
			return nil, err
		}
		owners = append(owners, slices.Repeat([]*Service{s}, int(s.EndOp-s.FirstOp))...)
	}
	return owners, nil
}

func (m *Model) edgeReport(fn func(Edge)) (report, error) {
	owners, err := m.owners()
	if err != nil {
		return report{}, err
	}
	tallies := map[edgeKey]*tally{}
	rows, err := m.Flat()
	if err != nil {
		return report{}, err
	}
	for call, n := range rows.Calls {
		if parent, child := &rows.Rows[call.Parent], &rows.Rows[call.Child]; owners[parent.Op] != owners[child.Op] {
			tallyOf(tallies, edgeKey{child.Window, owners[parent.Op], owners[child.Op]}).note(n, child.Scale, child.Status)
		}
	}
	choose := func(g *group.Group, p *group.Path, window int64) *tally {
		if p.Parent < 0 || owners[g.Paths[p.Parent].Op] == owners[p.Op] {
			return nil
		}
		return tallyOf(tallies, edgeKey{window, owners[g.Paths[p.Parent].Op], owners[p.Op]})
	}
	return report{choose, func() error { return m.listEdges(tallies, fn) }}, nil
}

func (m *Model) listEdges(tallies map[edgeKey]*tally, fn func(Edge)) error {
	edges := make([]Edge, 0, len(tallies))
	for key, t := range tallies {
		edges = append(edges, Edge{m.Start(key.window), key.caller.Name, key.callee.Name, t.count, t.errors, t.durations})
	}
	slices.SortFunc(edges, func(a, b Edge) int {
		return cmp.Or(a.Window.Compare(b.Window), strings.Compare(a.Caller, b.Caller), strings.Compare(a.Callee, b.Callee))
	})
	for _, e := range edges {
		fn(e)
	}
	return nil
}
