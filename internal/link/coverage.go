package link

import (
	"context"
	"errors"
	"sync"

	"tracefold/internal/base/lru"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
)

// An answer about coverage may be far larger than the reply to a call. So the call returns only its hash, and the region then fetches it in parts.

const (
	routeCoverage = "coverage"
	// keptAnswerBytes is what a center node holds for regions that have yet to fetch their answers.
	keptAnswerBytes = 2 * coverage.MostAnswerBytes
)

// HandleCoverage registers what answers the regions' questions. Call it before Serve.
func (s *Server) HandleCoverage(answer func(ctx context.Context, region string, q coverage.Question) (coverage.Answer, error)) {
	var mu sync.Mutex
	answers := lru.New[string, []byte](keptAnswerBytes)
	s.HandleLane(routeCoverage, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		var q coverage.Question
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
	s.handleFetch(routeCoverage, func(_ context.Context, hash []byte) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if packed, ok := answers.Get(string(hash)); ok {
			return packed, nil
		}
		return nil, errors.New("the answer is no longer kept")
	})
}

// AskCoverage puts a question to the center.
func (l *Lane) AskCoverage(q coverage.Question) (a coverage.Answer, _ error) {
	body, err := packJSON(q)
	if err == nil {
		body, err = l.Call(routeCoverage, body)
	}
	if err == nil {
		body, err = l.fetch(routeCoverage, body)
	}
	if err == nil {
		err = unpackJSON(body, &a)
	}
	return a, err
}
