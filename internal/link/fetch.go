package link

import (
	"context"
	"encoding/binary"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/codec"
)

const (
	fetchPrefix = "fetch/"
	// fetchCalls is the most parts that a lane fetches at once.
	fetchCalls = 16
	// firstPart is what a lane asks for before it knows the size.
	firstPart = 1024
)

// fetchHandler returns all the bytes that have a name. They must be the same each time.
type fetchHandler func(ctx context.Context, region string, name []byte) ([]byte, error)

func (s *Server) handleFetch(route string, h fetchHandler) { s.fetches[fetchPrefix+route] = h }

// servePart answers a request of an offset, a length and a name with the whole's size and that part.
func (h fetchHandler) servePart(ctx context.Context, region string, request []byte) ([]byte, error) {
	in := codec.NewReader(request)
	offset, n := in.Uvarint(), min(in.Uvarint(), maxChunk)
	b, err := h(ctx, region, in.Take(in.Len()))
	part := b[min(offset, uint64(len(b))):]
	return append(binary.AppendUvarint(nil, uint64(len(b))), part[:min(n, uint64(len(part)))]...), err
}

// fetch returns what a fetchHandler has, in parts, within the share of the link that keys have.
func (l *Lane) fetch(route string, name []byte) ([]byte, error) {
	size, first, err := l.fetchPart(route, name, 0, firstPart)
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	var g errgroup.Group
	for at := copy(b, first); at < size; at += l.s.chunk {
		g.Go(func() error {
			_, part, err := l.fetchPart(route, name, at, min(l.s.chunk, size-at))
			copy(b[at:], part)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return b, nil
}

func (l *Lane) fetchPart(route string, name []byte, offset, n int) (size int, part []byte, err error) {
	l.fetches <- struct{}{}
	defer func() { <-l.fetches }()
	admit := l.admitCall
	if route == routeAsk {
		admit = l.admitKeys
	}
	if err := admit(n, l.s.ctx.Err); err != nil {
		return 0, nil, err
	}
	request := append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(offset)), uint64(n)), name...)
	b, err := l.s.exchange(frame{kind: kindCall, name: fetchPrefix + route, body: request}, n+binary.MaxVarintLen32+frameBytes, l.s.chunkLimit()+callLimit)
	if l.s.refusals.note(route, err); err != nil {
		return 0, nil, err
	}
	in := codec.NewReader(b)
	if size = int(min(in.Uvarint(), MaxMessage)); in.Len() != min(n, size-offset) {
		in.Fail("a part of the wrong size")
	}
	return size, in.Take(in.Len()), in.Err()
}
