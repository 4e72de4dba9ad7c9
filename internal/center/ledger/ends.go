package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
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

// standIn returns what takes the place of a file if read finds that no node serves it, and else nil.
func (l *Ledger) standIn(file File, read func() error, build func() ([]byte, error)) ([]byte, error) {
	if b, ok := l.made.get(file.Name); ok {
		return b, nil
	}
	away := read()
	if !errors.Is(away, store.ErrAway) {
		return nil, away
	}
	b, err := l.made.once(file.Name, build)
	if err != nil {
		return nil, away
	}
	slog.Warn("Joins go on without a file that cannot be read", "err", away)
	return b, nil
}

// cutParts is the end of a model's sums.
type cutParts struct {
	decks, ends []byte
	callees     int
}

// readCutParts calls read to fill in some of the parts of rec's sums, or makes them all again.
func (l *Ledger) readCutParts(ctx context.Context, r *Region, rec *Record, read func(*cutParts) error) (parts cutParts, _ error) {
	b, err := l.standIn(rec.Sums, func() error { return read(&parts) }, func() ([]byte, error) {
		f, err := l.sumsAgain(ctx, r, new(*rec))
		ends := int64(len(f.Data)) - f.Callees - f.Callers
		return append(codec.AppendBytes(binary.AppendUvarint(nil, uint64(f.Callees)), f.Data[ends-f.Pools:ends]), f.Data[ends:]...), err
	})
	if in := codec.NewReader(b); b != nil {
		parts = cutParts{callees: int(in.Uvarint()), decks: in.Bytes(), ends: in.Take(in.Len())}
	}
	return parts, err
}

func (l *Ledger) readEnds(ctx context.Context, r *Region, rec *Record) (sums.Boundaries, error) {
	parts, err := l.readCutParts(ctx, r, rec, func(parts *cutParts) (err error) {
		if f := rec.Sums; f.Callers+f.Callees > 0 {
			parts.callees = int(f.Callees)
			parts.ends, err = l.files.ReadAt(ctx, f.Name, f.Bytes-f.Callers-f.Callees, f.Callers+f.Callees)
		}
		return err
	})
	if err != nil {
		return sums.Boundaries{}, err
	}
	return sums.ReadEnds(parts.ends, parts.callees, rec.Start)
}

func (l *Ledger) readPools(ctx context.Context, r *Region, rec *Record) ([]byte, error) {
	parts, err := l.readCutParts(ctx, r, rec, func(parts *cutParts) (err error) {
		f := rec.Sums
		parts.decks, err = l.files.ReadAt(ctx, f.Name, f.Bytes-f.Callers-f.Callees-f.Pools, f.Pools)
		return err
	})
	return parts.decks, err
}

// answersFrom is readAnswers for a party to a step. Only their own file says which answer
// brought each key, so nothing stands in for it unless the step has them all, and all or none are new.
func (l *Ledger) answersFrom(ctx context.Context, r *Region, rec *Record, p *sums.Party) (answers *sums.Ends, err error) {
	if p.FirstNew > 0 && p.FirstNew <= rec.LastAnswer || p.LastAnswer < rec.LastAnswer || rec.Anchors.Name == "" {
		if answers, err = l.readAnswers(ctx, rec); err == nil && p.LastAnswer < rec.LastAnswer {
			answers = answers.UpTo(p.LastAnswer)
		}
		return answers, err
	}
	b, err := l.standIn(rec.Answers, func() (err error) { answers, err = l.readAnswers(ctx, rec); return err }, func() ([]byte, error) {
		files, err := l.withAnchors(ctx, r, rec, nil, map[stitch.Key]uint32{})
		if err != nil {
			return nil, err
		}
		return files[1], nil
	})
	if b != nil {
		return sums.ReadAnswers(b)
	}
	return answers, err
}
