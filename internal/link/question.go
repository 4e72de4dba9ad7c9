package link

import (
	"context"
	"errors"
	"sync"

	"tracefold/internal/base/lru"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
)

// The answer to a region's question may be far larger than the reply to a call. So the call returns only its hash, and the region then fetches it in parts.

// keptAnswerBytes is what a center node holds, for each route, of the answers that regions have yet to fetch.
const keptAnswerBytes = 2 * coverage.MostAnswerBytes

func handleQuestion[Q, A any](s *Server, route string, answer func(ctx context.Context, region string, q Q) (A, error)) {
	var mu sync.Mutex
	answers := lru.New[string, []byte](keptAnswerBytes)
	s.HandleLane(route, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		var q Q
		if err := unpackJSON(body, &q); err != nil {
			return nil, err
		}
		a, err := answer(ctx, region, q)
		if err != nil {
			return nil, err
		}
		packed, err := packJSON(a)
		mu.Lock()
		defer mu.Unlock()
		answers.Add(spool.Hash(packed), packed, len(packed)+1<<10)
		return []byte(spool.Hash(packed)), err
	})
	s.handleFetch(route, func(_ context.Context, _ string, hash []byte) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if packed, ok := answers.Get(string(hash)); ok {
			return packed, nil
		}
		return nil, errors.New("the answer is no longer kept")
	})
}

func askQuestion[A any](l *Lane, route string, q any) (a A, _ error) {
	body, err := packJSON(q)
	if err == nil {
		body, err = l.Call(route, body)
	}
	if err == nil {
		body, err = l.fetch(route, body)
	}
	if err == nil {
		err = unpackJSON(body, &a)
	}
	return a, err
}
