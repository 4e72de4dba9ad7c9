package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/redact"
)

// fewServices is the most blocks of one file that are read one by one. More are
// read together.
const fewServices = 16

// scanner reads one table of a region's sums files. It is for one goroutine.
type scanner struct {
	*Engine
	region string
	table  sums.Table
	exact  bool // it reads the exact table in place of sums.Calls or sums.Callers
	roots  bool // its reader tells root spans from others
	// Only service is read if it is set, and else those that match, if that is set.
	service string
	match   func(service string) bool
	stored  string // see Model.stored

	names             *sums.Names // for calls. If it is nil, the scanner takes the present ones
	countsOnly        bool        // rows may then lack their histograms
	withoutDimensions bool        // and then, if they are of calls, their dimensions too
	onlyAnswered      bool        // its reader takes no open calls, so their peers need no names

	grain sums.Grain // of the piece at hand
	row   sums.Row
}

// scan calls open for each chosen service of a piece, and then what open
// returns for each of the service's rows that belong in the answer.
func (s *scanner) scan(ctx context.Context, p *ledger.Piece, open func(service string) func(*sums.Row)) error {
	return s.blocks(ctx, p, func(x *sums.Index, service string, rows []byte) error {
		return x.Scan(rows, &s.row, p.Keep, open(service))
	})
}

// blocks calls fn with the rows of each chosen service of a piece. Those of a large block come in several sums.Parts.
func (s *scanner) blocks(ctx context.Context, p *ledger.Piece, fn func(x *sums.Index, service string, rows []byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	x, err := s.index(ctx, s.region, p.Sums)
	if err != nil {
		return err
	}
	s.grain = grainOf(p, s.countsOnly)
	chosen, rowsOf := s.choose(x), s.oneByOne
	if len(chosen) == 0 {
		return nil
	} else if len(chosen) > fewServices {
		rowsOf = s.together()
	}
	view := s.viewOf(x)
	var namer *sums.Namer
	if s.calls() {
		namer = s.names.Namer()
	}
	for _, i := range chosen {
		parts, err := rowsOf(ctx, p.Sums, x, x.Offset(s.source(x), i), x.Offset(s.source(x), i+1))
		if err != nil {
			return err
		}
		err = parts(func(rows []byte) error {
			shown, err := view.show(x, namer, sums.Block{Service: x.Service(i), Rows: rows})
			err = cmp.Or(err, ctx.Err())
			for j := 0; j < len(shown) && err == nil; j++ {
				err = fn(x, shown[j].Service, shown[j].Rows)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func grainOf(p *ledger.Piece, countsOnly bool) sums.Grain {
	return sums.Grain{ByStep: p.ByStep, CountsOnly: countsOnly && p.Record == nil}
}

// view is how a scanner shows the blocks of one file. It is safe for concurrent use.
type view struct {
	*scanner
	dropped sums.Drops
	hides   bool // the file may show dropped keys
}

func (s *scanner) viewOf(x *sums.Index) *view {
	dropped := s.drops(s.region)
	return &view{s, dropped, x.MayShow(s.table, dropped)}
}

// show returns a block's rows as a query sees them: with its callees' present names, without credentials, and without dropped keys.
func (v *view) show(x *sums.Index, namer *sums.Namer, b sums.Block) (shown []sums.Block, err error) {
	shown = []sums.Block{b}
	each := func(change func(sums.Block) ([]sums.Block, error)) {
		before := shown
		shown = nil
		for i := 0; i < len(before) && err == nil; i++ {
			var changed []sums.Block
			changed, err = change(before[i])
			shown = append(shown, changed...)
		}
	}
	if v.roots && x.WithRoots(v.table) != v.table {
		shown[0].Rows, err = x.AsTotals(b.Rows)
	}
	if v.calls() && !v.onlyAnswered {
		each(func(b sums.Block) ([]sums.Block, error) { return namer.Named(x, v.table, b) })
	}
	if v.calls() {
		each(func(b sums.Block) ([]sums.Block, error) { return namer.Apart(x, v.table, b) })
	}
	if v.hides {
		each(func(b sums.Block) ([]sums.Block, error) { return x.Without(v.table, b, v.dropped) })
	}
	for i := 0; x.Renames() && i < len(shown) && err == nil; i++ {
		shown[i], err = x.Renamed(v.table, shown[i])
	}
	return slices.DeleteFunc(shown, func(b sums.Block) bool { return b.Rows == nil || !v.takes(b.Service) }), err
}

// shownAs changes whenever show may return something else for q.
func (e *Engine) shownAs(q *SumsQuery) string {
	if !q.calls() {
		return e.droppedVersion()
	}
	return fmt.Sprint(e.droppedVersion(), " ", e.ledger.Known().Names().Version())
}

func (e *Engine) index(ctx context.Context, region string, f ledger.File) (*sums.Index, error) {
	return cached(ctx, e.sums, part{file: f.Name}, func() (*sums.Index, int64, error) {
		b, err := e.read(ctx, region, f, 0, int64(f.IndexBytes))
		if err != nil {
			return nil, 0, err
		}
		x, err := sums.ReadIndex(b)
		if err != nil {
			return nil, 0, err
		}
		return x, int64(x.Bytes()), nil
	})
}

// choose returns the numbers of the services to read that have rows.
func (s *scanner) choose(x *sums.Index) (chosen []int) {
	if s.calls() && s.names == nil {
		s.names = s.ledger.Known().Names()
	}
	lo, hi := 0, x.Len()
	if x.Offset(s.source(x), lo) == x.Offset(s.source(x), hi) {
		return nil
	}
	if s.service != "" && (!x.Renames() || !redact.HasBlank(s.service)) {
		lo, _ = x.Find(s.service)
		if hi = min(lo+1, hi); s.table == sums.Callers {
			hi, _ = x.Find(s.service + "/") // which is past its names with dots
		}
		lo, _ = x.Find(sums.WithoutSystem(s.service))
	}
	for i := lo; i < hi; i++ {
		if s.stored != "" && s.stored != x.Service(i) {
			continue
		}
		if x.Offset(s.source(x), i) < x.Offset(s.source(x), i+1) && (s.takes(x.Shown(i)) || s.takesOtherName(x.Service(i))) {
			chosen = append(chosen, i)
		}
	}
	return chosen
}

// source returns the table of a file that has the blocks.
func (s *scanner) source(x *sums.Index) sums.Table {
	table := s.table
	if s.exact {
		table = table.Exact()
	} else if s.roots {
		table = x.WithRoots(table)
	}
	if s.countsOnly && s.withoutDimensions {
		return x.Counts(table)
	}
	return table
}

func (s *scanner) calls() bool { return s.table == sums.Calls || s.table == sums.Callers }

// takesOtherName reports whether show may move some of a block's calls to a name that is chosen.
func (s *scanner) takesOtherName(stored string) bool {
	return s.table == sums.Callers && s.takes(s.names.ServiceAt(stored)) || s.calls() && s.names.MayShowAs(stored, s.takes)
}

func (s *scanner) takes(service string) bool {
	return (s.service == "" || s.service == service) && (s.match == nil || s.match(service))
}

// rowsFunc returns the rows of the block at [from, to) of a file.
type rowsFunc = func(ctx context.Context, f ledger.File, x *sums.Index, from, to int64) (sums.Parts, error)

// largeBlock is the size from which unpacking takes a millisecond, and so waits its turn. A busy service's year is hundreds of those.
const largeBlock = 16 << 10

func (s *scanner) oneByOne(ctx context.Context, f ledger.File, x *sums.Index, from, to int64) (sums.Parts, error) {
	return cached(ctx, s.sums, part{f.Name, from, to - from, s.grain}, func() (sums.Parts, int64, error) {
		block, err := s.read(ctx, s.region, f, from, to-from)
		if err != nil {
			return nil, 0, err
		}
		if block = slices.Clone(block); sums.HasParts(s.source(x), block) { // the store's buffer may be far larger
			return x.PartsAs(s.source(x), block, s.grain), int64(cap(block) + x.Bytes()), nil
		}
		var rows []byte
		unpack := func() (err error) {
			rows, err = x.UnpackAs(s.table, block, s.grain)
			return err
		}
		if len(block) < largeBlock {
			err = unpack()
		} else {
			err = s.Work(ctx, unpack)
		}
		return partsOf(rows), int64(cap(rows)), err
	})
}

func partsOf(rows []byte) sums.Parts {
	return func(fn func([]byte) error) error { return fn(rows) }
}

// readAhead is how much of a table is read at once. A month's can take a gigabyte.
const readAhead = 16 << 20

// together reads the table from start to end. It is not cached, or one query over all
// services would push out what every other query needs.
func (s *scanner) together() rowsFunc {
	var start int64
	var loaded []byte
	return func(ctx context.Context, f ledger.File, x *sums.Index, from, to int64) (_ sums.Parts, err error) {
		if to > start+int64(len(loaded)) {
			start = from
			if loaded, err = s.read(ctx, s.region, f, from, min(max(to-from, readAhead), x.Offset(s.source(x), x.Len())-from)); err != nil {
				return nil, err
			}
		}
		return x.PartsAs(s.table, loaded[from-start:to-start], s.grain), nil
	}
}
