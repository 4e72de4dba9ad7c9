package intake

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tracefold/internal/span/record"
)

// spanCounter is a Sink that refuses nothing.
type spanCounter struct{ spans int }

func (*spanCounter) Admit(*Ticket) error { return nil }

func (*spanCounter) Encode(b *record.Batch) error { return record.NewEncoder().Encode(b) }

func (s *spanCounter) Append(_ context.Context, _ *Ticket, b *record.Batch) error {
	s.spans += b.Spans()
	return nil
}

func TestARelayedRequestIsTakenHereUnlessTheOtherNodeAnswersForIt(t *testing.T) {
	const oneSpan = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"a"}]}]}]}`
	for name, c := range map[string]struct {
		body              string
		failure           error
		code, here, there int
	}{
		"it is stored":           {oneSpan, nil, http.StatusOK, 0, 1},
		"the other node is gone": {oneSpan, errors.New("no answer"), http.StatusOK, 1, 0},
		"the region pushes back": {oneSpan, RegionWide("it is behind"), http.StatusServiceUnavailable, 0, 0},
		"it is malformed":        {"{", nil, http.StatusBadRequest, 0, 0},
	} {
		var here, there spanCounter
		other := New(Config{Relay: func() Relay { t.Error("a request is relayed twice"); return nil }}, &there)
		relay := func(ctx context.Context, r Relayed, body []byte) error {
			if c.failure != nil {
				return c.failure
			}
			return other.TakeRelayed(ctx, r, bytes.NewReader(body))
		}
		answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, tracesPath, strings.NewReader(c.body))
		r.Header.Set("Content-Type", typeJSON)
		New(Config{Relay: func() Relay { return relay }}, &here).Handler().ServeHTTP(answer, r)
		if answer.Code != c.code || here.spans != c.here || there.spans != c.there {
			t.Errorf("%s: the answer is %d, with %d spans here and %d there", name, answer.Code, here.spans, there.spans)
		}
	}
}
