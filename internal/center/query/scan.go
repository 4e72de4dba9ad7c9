package query

import (
	"cmp"
	"context"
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
	// Only service is read if it is set, and else those that match, if that is set.
	service string
	match   func(service string) bool
	stored  string // see Model.stored

	row sums.Row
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
	chosen, dropped := s.choose(x), s.drops(s.region)
	mayShowDropped, rowsOf := x.MayShow(s.table, dropped), s.oneByOne
	if len(chosen) > fewServices {
		if rowsOf, err = s.together(ctx, p.Sums, x); err != nil {
			return err
		}
	}
	for _, i := range chosen {
		parts, err := rowsOf(ctx, p.Sums, x, x.Offset(s.source(), i), x.Offset(s.source(), i+1))
		if err != nil {
			return err
		}
		err = parts(func(rows []byte) error {
			shown, err := s.show(x, sums.Block{Service: x.Service(i), Rows: rows}, dropped, mayShowDropped)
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

// show returns a block's rows as a query sees them: with its callees' present names, without credentials, and if hide is set, without some dropped keys.
func (s *scanner) show(x *sums.Index, b sums.Block, dropped sums.Drops, hide bool) (shown []sums.Block, err error) {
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
	if known := s.ledger.Known(); s.calls() {
		each(func(b sums.Block) ([]sums.Block, error) { return known.Named(x, s.table, b) })
		each(func(b sums.Block) ([]sums.Block, error) { return known.Apart(x, s.table, b) })
	}
	if hide {
		each(func(b sums.Block) ([]sums.Block, error) { return x.Without(s.table, b, dropped) })
	}
	for i := 0; x.Renames() && i < len(shown) && err == nil; i++ {
		shown[i], err = x.Renamed(s.table, shown[i])
	}
	return slices.DeleteFunc(shown, func(b sums.Block) bool { return b.Rows == nil || !s.takes(b.Service) }), err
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
	lo, hi := 0, x.Len()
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
		if x.Offset(s.source(), i) < x.Offset(s.source(), i+1) && (s.takes(x.Shown(i)) || s.takesOtherName(x.Service(i))) {
			chosen = append(chosen, i)
		}
	}
	return chosen
}

// source returns the table that has the blocks.
func (s *scanner) source() sums.Table {
	if s.exact {
		return s.table.Exact()
	}
	return s.table
}

func (s *scanner) calls() bool { return s.table == sums.Calls || s.table == sums.Callers }

// takesOtherName reports whether show may move some of a block's calls to a name that is chosen.
func (s *scanner) takesOtherName(stored string) bool {
	known := s.ledger.Known()
	return s.table == sums.Callers && s.takes(known.ServiceAt(stored)) || s.calls() && known.MayShowAs(stored, s.takes)
}

func (s *scanner) takes(service string) bool {
	return (s.service == "" || s.service == service) && (s.match == nil || s.match(service))
}

// rowsFunc returns the rows of the block at [from, to) of a file.
type rowsFunc = func(ctx context.Context, f ledger.File, x *sums.Index, from, to int64) (sums.Parts, error)

func (s *scanner) oneByOne(ctx context.Context, f ledger.File, x *sums.Index, from, to int64) (sums.Parts, error) {
	return cached(ctx, s.sums, part{f.Name, from, to - from}, func() (sums.Parts, int64, error) {
		block, err := s.read(ctx, s.region, f, from, to-from)
		if err != nil {
			return nil, 0, err
		}
		if block = slices.Clone(block); sums.HasParts(s.table, block) { // the store's buffer may be far larger
			return x.Parts(s.table, block), int64(cap(block) + x.Bytes()), nil
		}
		rows, err := x.Unpack(s.table, block)
		return func(fn func([]byte) error) error { return fn(rows) }, int64(cap(rows)), err
	})
}

// together reads the whole table. It is not cached, or one query over all
// services would push out what every other query needs.
func (s *scanner) together(ctx context.Context, f ledger.File, x *sums.Index) (rowsFunc, error) {
	start := x.Offset(s.source(), 0)
	table, err := s.read(ctx, s.region, f, start, x.Offset(s.source(), x.Len())-start)
	return func(_ context.Context, _ ledger.File, _ *sums.Index, from, to int64) (sums.Parts, error) {
		return x.Parts(s.table, table[from-start:to-start]), nil
	}, err
}
