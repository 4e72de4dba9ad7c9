package link

import (
	"context"
	"time"

	"tracefold/internal/node/coord"
)

// A region that loses etcd's data begins a new chain, and forgets how far back its history goes. So it keeps what
// the center says of that, and tells it in its heartbeats. A center that is rebuilt later can then list all that it has lost.

const (
	routeSince = "since"
	sinceKey   = "link/since"
)

func (s *Server) since(region string) (text []byte) {
	if s.First != nil {
		text, _ = s.First(region).MarshalText() // its year has four digits
	}
	return text
}

// takeSince reports whether text is a time before any that this node knew.
func (s *Shipper) takeSince(text []byte) bool {
	var t time.Time
	old := s.since.Load()
	return t.UnmarshalText(text) == nil && !t.IsZero() && (old == nil || t.Before(*old)) && s.since.CompareAndSwap(old, &t)
}

func (s *Shipper) loadSince(ctx context.Context) {
	e, _ := s.cluster.Get(ctx, sinceKey) // the center is asked too
	s.takeSince(e.Value)
}

func (s *session) learnSince() error {
	text, err := s.exchange(frame{kind: kindCall, name: routeSince}, 64, maxPatience)
	if err == nil && s.takeSince(text) {
		if _, err = s.cluster.Txn(s.ctx, nil, coord.Put(sinceKey, text)); err != nil {
			s.since.Store(nil) // so that it is tried again
		}
	}
	return err
}
