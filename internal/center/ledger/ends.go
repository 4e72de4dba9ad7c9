package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/store"
)

// Each region's joins read the ends of every model in reach, so one file that cannot be read would stop them all.
// What such a file has is made again from its model, in memory. The file stays, since it is not known to be lost.

// madeBytes holds the asks that all regions are about to fetch, part by part, and the ends of a full model.
const madeBytes = 48 << 20

// made keeps what is costly to make. No name waits for another.
type made struct {
	making singleflight.Group
	mu     sync.Mutex
	kept   *lru.Cache[string, []byte]
}

func (m *made) get(name string) ([]byte, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.kept.Get(name)
}

func (m *made) once(name string, build func() ([]byte, error)) ([]byte, error) {
	b, err, _ := m.making.Do(name, func() (any, error) {
		if b, ok := m.get(name); ok {
			return b, nil
		}
		b, err := build()
		if err == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.kept.Add(name, b, len(b)+100)
		}
		return b, err
	})
	return b.([]byte), err
}

// listReader reads the lists of ends in a file. Every step of the joins reads the heads and the keys of all in its reach, and the entries of few.
type listReader struct{ keys, entries sums.ReadFunc }

func plainly(read sums.ReadFunc) listReader { return listReader{read, read} }

// open opens the list that starts at an offset.
func (r listReader) open(start int64, open func(sums.ReadFunc) (*sums.Ends, error)) (*sums.Ends, error) {
	list, err := open(func(offset, n int64) ([]byte, error) { return r.keys(start+offset, n) })
	if err == nil {
		list.ReadEntriesWith(func(offset, n int64) ([]byte, error) { return r.entries(start+offset, n) })
	}
	return list, err
}

// withStandIn calls open with a way to read a record's files. If no node serves one of them, it returns what build makes to take their place.
// The lists that are opened read on demand, so a later read may fail likewise. That fails its step, and has the stand-in ready for the next.
func (l *Ledger) withStandIn(ctx context.Context, window time.Time, name string, build func() ([]byte, error), open func(reader func(File) listReader) error) ([]byte, error) {
	if b, ok := l.made.get(name); ok {
		return b, nil
	}
	standIn := func(away error) ([]byte, error) {
		if !errors.Is(away, store.ErrAway) {
			return nil, away
		}
		b, err := l.made.once(name, build)
		if err != nil {
			return nil, away
		}
		slog.Warn("Joins go on without a file that cannot be read", "err", away)
		return b, nil
	}
	opened := false
	watched := func(read sums.ReadFunc) sums.ReadFunc {
		return func(offset, n int64) ([]byte, error) {
			b, err := read(offset, n)
			if opened {
				_, _ = standIn(err)
			}
			return b, err
		}
	}
	err := open(func(f File) listReader {
		return listReader{watched(l.keyReader(ctx, window, f)), watched(l.entryReader(ctx, window, f))}
	})
	opened = true
	return standIn(err)
}

// readTail calls open with what ends rec's sums: its pools and its two lists of ends, whose sizes f has.
func (l *Ledger) readTail(ctx context.Context, r *Region, rec *Record, open func(f File, read listReader) error) error {
	b, err := l.withStandIn(ctx, rec.Start, rec.Sums.Name, func() ([]byte, error) {
		f, err := l.sumsAgain(ctx, r, new(*rec))
		sizes := binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(nil, f.Pools), f.Callees), f.Callers)
		return append(sizes, f.Data[int64(len(f.Data))-f.Pools-f.Callees-f.Callers:]...), err
	}, func(reader func(File) listReader) error { return open(rec.Sums, reader(rec.Sums)) })
	if in := codec.NewReader(b); b != nil {
		return open(File{Bytes: int64(len(b)), Pools: in.Varint(), Callees: in.Varint(), Callers: in.Varint()}, plainly(sums.InMemory(b)))
	}
	return err
}

// openEnds opens the lists of ends that came with a record's model. They read under ctx.
func (l *Ledger) openEnds(ctx context.Context, r *Region, rec *Record) (ends sums.Boundaries, err error) {
	err = l.readTail(ctx, r, rec, func(f File, read listReader) (err error) {
		list := func(start, size int64, callees bool) (*sums.Ends, error) {
			return read.open(start, func(read sums.ReadFunc) (*sums.Ends, error) { return sums.OpenEnds(size, read, callees, rec.Start) })
		}
		if ends.Callees, err = list(f.Bytes-f.Callers-f.Callees, f.Callees, true); err == nil {
			ends.Callers, err = list(f.Bytes-f.Callers, f.Callers, false)
		}
		return err
	})
	return ends, err
}

func (l *Ledger) readPools(ctx context.Context, r *Region, rec *Record) (pools []byte, err error) {
	err = l.readTail(ctx, r, rec, func(f File, read listReader) (err error) {
		if f.Pools > 0 {
			pools, err = read.entries(f.Bytes-f.Callers-f.Callees-f.Pools, f.Pools)
		}
		return err
	})
	return pools, err
}

// openAllEnds is openEnds, with the record's answers.
func (l *Ledger) openAllEnds(ctx context.Context, r *Region, rec *Record) (sums.Boundaries, error) {
	ends, err := l.openEnds(ctx, r, rec)
	if err != nil || rec.Answers.Name == "" {
		return ends, err
	}
	for _, a := range rec.answered() {
		ends.LastAnswers = append(ends.LastAnswers, a.LastAnswer)
	}
	b, err := l.withStandIn(ctx, rec.Start, rec.Answers.Name+rec.Later.Answers.Name, func() ([]byte, error) { return l.answersAgain(ctx, r, rec) },
		func(reader func(File) listReader) (err error) {
			ends.Answers, err = rec.openAnswers(reader)
			return err
		})
	if b != nil {
		ends.Answers, ends.LastAnswers = make(sums.Answers, 1), []uint32{rec.LatestAnswer()}
		ends.Answers[0], err = sums.OpenAnswers(int64(len(b)), sums.InMemory(b))
	}
	return ends, err
}
