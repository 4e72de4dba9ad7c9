package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	readPath = "/store/read"

	// awayTimeout bounds a read from a node without a lease, which may still serve.
	awayTimeout = time.Second
)

var errNoCopy = peer.Sentinel("store/no-copy", "this node has no copy of the file")

type readRequest struct {
	Name string
	Object
	Offset, Length int64
}

func newReadRequest(name string, o Object, offset, n int64) readRequest {
	offset = min(offset, o.Size)
	return readRequest{name, o, offset, min(n, o.Size-offset)}
}

// request asks for a range of the data, and so leaves out the label.
func (o Object) request(name string, offset, n int64) readRequest {
	return newReadRequest(name, o, offset, max(min(n, o.DataSize()-offset), 0))
}

// Get returns a whole file, verified, from this node's copy or another's. Its error is an fs.PathError that
// wraps ErrNotFound, ErrAway or ErrLost, unless ctx ended or etcd did not answer.
func (s *Store) Get(ctx context.Context, name string) ([]byte, error) {
	return s.ReadAt(ctx, name, 0, MaxSize)
}

// ReadAt is Get for the n bytes at offset. It returns fewer if the file ends first.
func (s *Store) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	if offset < 0 || n < 0 {
		return nil, fmt.Errorf("reading %s: negative offset or length", name)
	}
	return s.read(ctx, name, func(o Object) readRequest { return o.request(name, offset, n) })
}

// Label returns the label that a file was staged with, which may be empty. Its errors are those of Get.
func (s *Store) Label(ctx context.Context, name string) ([]byte, error) {
	b, err := s.read(ctx, name, func(o Object) readRequest { return newReadRequest(name, o, o.DataSize(), o.LabelSize) })
	if len(b) == 0 {
		return nil, err
	}
	r := codec.NewReader(b)
	r.Text() // the name
	return r.Bytes(), r.Err()
}

func (s *Store) read(ctx context.Context, name string, part func(Object) readRequest) ([]byte, error) {
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	s.mu.RLock()
	r, cached := s.records[name]
	s.mu.RUnlock()
	if cached {
		if b, err := s.askLive(ctx, part(r.Object), r.holders); err == nil {
			return b, nil
		}
	}
	b, err := s.search(ctx, name, part)
	if err != nil {
		return nil, &fs.PathError{Op: "reading", Path: name, Err: err}
	}
	return b, nil
}

// askLive tries this node, and then the holders that the cache says are live.
// It may leave holders unasked, so its error is never ErrLost.
func (s *Store) askLive(ctx context.Context, req readRequest, holders []string) ([]byte, error) {
	if b, err := s.readOwn(ctx, req); err == nil {
		return b, nil
	}
	nodes := slices.DeleteFunc(s.cluster.Live(), func(m coord.Member) bool { return !slices.Contains(holders, m.ID) })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	b, err := s.fetch(ctx, req, nodes, 1)
	if errors.Is(err, ErrLost) {
		return nil, ErrAway
	}
	return b, err
}

// readOwn is serveRead, but gives up on a disk that is slow or hung. The caller then
// asks every holder, this one included.
func (s *Store) readOwn(ctx context.Context, req readRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience(req.Length))
	defer cancel()
	return onDisk(ctx, func() ([]byte, error) { return s.serveRead(ctx, req) })
}

// search reads without the caches. If no holder delivers, it asks every live node,
// because one that came back under a new ID may not have claimed its copies yet.
func (s *Store) search(ctx context.Context, name string, part func(Object) readRequest) ([]byte, error) {
	r, err := s.lookup(ctx, name)
	for err == nil {
		req := part(r.Object)
		var b []byte
		if b, err = s.askAll(ctx, req, r.holders); !errors.Is(err, ErrLost) {
			return b, err
		}
		// The copies may have moved, or been deleted, while we asked.
		asked := r.rev
		if r, err = s.lookup(ctx, name); err == nil && r.rev == asked {
			return nil, ErrLost
		}
	}
	return nil, err
}

func (s *Store) lookup(ctx context.Context, name string) (record, error) {
	e, err := s.cluster.Get(ctx, filePrefix+name)
	if err != nil {
		return record{}, err
	}
	if e.Rev == 0 {
		return record{}, ErrNotFound
	}
	return decodeRecord(e)
}

// askAll asks every holder, live or not, and then the other live nodes. The error is ErrLost
// only if each holder has said that it has no copy, or has left the group for good.
func (s *Store) askAll(ctx context.Context, req readRequest, holders []string) ([]byte, error) {
	if b, err := s.readOwn(ctx, req); err == nil {
		return b, nil
	}
	members, err := s.cluster.Members(ctx)
	if err != nil {
		return nil, err
	}
	var listed, others []coord.Member
	for _, m := range members {
		if slices.Contains(holders, m.ID) {
			listed = append(listed, m)
		} else if m.Session != "" {
			others = append(others, m)
		}
	}
	return piecewise(req, func(req readRequest) ([]byte, error) {
		b, err := s.fetch(ctx, req, listed, 1)
		if errors.Is(err, ErrLost) {
			return s.fetch(ctx, req, others, len(others))
		}
		return b, err
	})
}

// piecewise reads by halves a range that no node has whole, since the copies may be damaged in different blocks.
func piecewise(req readRequest, read func(readRequest) ([]byte, error)) ([]byte, error) {
	b, err := read(req)
	end := req.Offset + req.Length
	middle := (req.Offset/blockSize + blocks(end)) / 2 * blockSize
	if !errors.Is(err, ErrLost) || middle <= req.Offset {
		return b, err
	}
	if b, err = piecewise(newReadRequest(req.Name, req.Object, req.Offset, middle-req.Offset), read); err != nil {
		return nil, err
	}
	rest, err := piecewise(newReadRequest(req.Name, req.Object, middle, end-middle), read)
	if err != nil {
		return nil, err
	}
	return append(b, rest...), nil
}

// fetch returns the first answer of nodes. The error is ErrLost only if each of them
// said that it has no copy.
func (s *Store) fetch(ctx context.Context, req readRequest, nodes []coord.Member, width int) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var denials atomic.Int64
	answers, err := hedge(ctx, nodes, width, 1, patience(req.Length), func(m coord.Member) ([]byte, error) {
		limit := timeout(req.Length)
		if m.Session == "" {
			limit = awayTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		b, err := peer.CallBytes(ctx, s.node, m.Addr, readPath, req)
		if errors.Is(err, errNoCopy) {
			denials.Add(1)
		}
		return b, err
	})
	switch {
	case len(answers) > 0:
		return answers[0], nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case int(denials.Load()) == len(nodes):
		return nil, ErrLost
	}
	return nil, fmt.Errorf("%w (%s)", ErrAway, err.Error())
}

// serveRead reads the local copy. It denies a range that is damaged or has a bad sector,
// but tries it again whenever it is asked.
func (s *Store) serveRead(ctx context.Context, req readRequest) ([]byte, error) {
	if req != newReadRequest(req.Name, req.Object, req.Offset, req.Length) || min(req.Offset, req.Length) < 0 || req.Size > MaxSize {
		return nil, errors.New("the range lies outside the file")
	}
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	if !s.copies.has(req.ID) {
		return nil, errNoCopy
	}
	read := func() ([]byte, error) { return readCopy(s.copies.disk, req.Object, req.Offset, req.Length) }
	b, err := read()
	badSector := s.failing.note(req, errors.Is(err, syscall.EIO)) && s.failing.diskWorks(s.copies.disk)
	if badSector || ruined(err) { // a denial can make the file count as lost, so one read is too little
		_ = vfs.Evict(s.copies.disk, path(req.ID))
		b, err = read()
	}
	unread := errors.Is(err, syscall.EIO)
	if unread && badSector || ruined(err) {
		err = fmt.Errorf("%w: %w", errNoCopy, err)
	}
	if unread || ruined(err) {
		s.suspect(req.Name, req.ID, err)
	}
	return b, err
}
