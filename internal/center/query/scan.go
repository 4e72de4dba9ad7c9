package query

import (
	"context"
	"slices"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// fewServices is the most blocks of one file that are read one by one. More are
// read together.
const fewServices = 16

// scanner reads one table of a region's sums files. It is for one goroutine.
type scanner struct {
	*Engine
	region string
	table  sums.Table
	// Only service is read if it is set, and else those that match, if that is set.
	service string
	match   func(service string) bool

	countsOnly bool // rows may then lack their histograms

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

// blocks calls fn with the rows of each chosen service of a piece.
func (s *scanner) blocks(ctx context.Context, p *ledger.Piece, fn func(x *sums.Index, service string, rows []byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	x, err := s.index(ctx, s.region, p.Sums)
	if err != nil {
		return err
	}
	s.grain = grainOf(p, s.countsOnly)
	chosen, dropped, rowsOf := s.choose(x), s.droppedIn(x), s.oneByOne
	if len(chosen) > fewServices {
		rowsOf = s.together(x)
	}
	for _, i := range chosen {
		rows, err := rowsOf(ctx, p.Sums, x.Offset(s.table, i), x.Offset(s.table, i+1))
		var shown []sums.Block
		if err == nil {
			shown, err = s.shown(x, sums.Block{Service: x.Service(i), Rows: rows}, dropped)
		}
		for j := 0; j < len(shown) && err == nil; j++ {
			err = fn(x, shown[j].Service, shown[j].Rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func grainOf(p *ledger.Piece, countsOnly bool) sums.Grain {
	return sums.Grain{ByStep: p.ByStep, CountsOnly: countsOnly && p.Record == nil}
}

// droppedIn returns the keys that the region drops, if the table of a file may show any.
func (s *scanner) droppedIn(x *sums.Index) span.Dropped {
	if dropped := s.dropped(s.region); x.MayShow(s.table, dropped) {
		return dropped
	}
	return nil
}

// shown returns a block's rows without those keys.
func (s *scanner) shown(x *sums.Index, b sums.Block, dropped span.Dropped) ([]sums.Block, error) {
	if dropped == nil {
		return []sums.Block{b}, nil
	}
	shown, err := x.Without(s.table, b, dropped)
	return slices.DeleteFunc(shown, func(b sums.Block) bool { return !s.takes(b.Service) }), err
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
	if x.Offset(s.table, lo) == x.Offset(s.table, hi) {
		return nil
	}
	if s.service != "" {
		i, ok := x.Find(s.service)
		if !ok {
			return nil
		}
		lo, hi = i, i+1
	}
	for i := lo; i < hi; i++ {
		if x.Offset(s.table, i) < x.Offset(s.table, i+1) && s.takes(x.Service(i)) {
			chosen = append(chosen, i)
		}
	}
	return chosen
}

func (s *scanner) takes(service string) bool {
	return (s.service == "" || s.service == service) && (s.match == nil || s.match(service))
}

// rowsFunc returns the rows of the block at [from, to) of a file.
type rowsFunc = func(ctx context.Context, f ledger.File, from, to int64) ([]byte, error)

// largeBlock is the size from which unpacking takes a millisecond, and so waits its turn. A busy service's year is hundreds of those.
const largeBlock = 16 << 10

func (s *scanner) oneByOne(ctx context.Context, f ledger.File, from, to int64) ([]byte, error) {
	return cached(ctx, s.sums, part{f.Name, from, to - from, s.grain}, func() ([]byte, int64, error) {
		block, err := s.read(ctx, s.region, f, from, to-from)
		if err != nil {
			return nil, 0, err
		}
		var rows []byte
		unpack := func() (err error) {
			rows, err = sums.UnpackAs(slices.Clone(block), s.grain) // the store's buffer may be far larger
			return err
		}
		if len(block) < largeBlock {
			err = unpack()
		} else {
			err = s.Work(ctx, unpack)
		}
		return rows, int64(cap(rows)), err
	})
}

// readAhead is how much of a table is read at once. A month's can take a gigabyte.
const readAhead = 16 << 20

// together reads the table from start to end. It is not cached, or one query over all
// services would push out what every other query needs.
func (s *scanner) together(x *sums.Index) rowsFunc {
	var start int64
	var loaded []byte
	return func(ctx context.Context, f ledger.File, from, to int64) (_ []byte, err error) {
		if to > start+int64(len(loaded)) {
			start = from
			if loaded, err = s.read(ctx, s.region, f, from, min(max(to-from, readAhead), x.Offset(s.table, x.Len())-from)); err != nil {
				return nil, err
			}
		}
		return sums.UnpackAs(loaded[from-start:to-start], s.grain)
	}
}
