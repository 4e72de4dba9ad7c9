package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
)

// reader is a client that takes some time for each byte.
type reader struct {
	*httptest.ResponseRecorder
	each     time.Duration
	deadline time.Time
}

func (r *reader) SetWriteDeadline(t time.Time) error {
	r.deadline = t
	return nil
}

func (r *reader) Write(b []byte) (int, error) {
	takes := r.each * time.Duration(len(b))
	if !r.deadline.IsZero() && time.Until(r.deadline) < takes {
		time.Sleep(time.Until(r.deadline))
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(takes)
	return r.ResponseRecorder.Write(b)
}

// An answer of 2 MB takes all of a query's 16 while it is made.
func TestSlowClientsLeaveMemoryToOtherQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size = 16e6, 2e6
		e := query.New(nil, nil, query.Limits{MemoryBytes: limit})
		h := Answering(e, JSON(func(r *http.Request, _ query.Filter) (any, error) {
			return strings.Repeat("x", size), query.Show(r.Context(), limit)
		}))
		get := func(each time.Duration) *reader {
			client := &reader{ResponseRecorder: httptest.NewRecorder(), each: each}
			h.ServeHTTP(client, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil))
			return client
		}
		start := func(each time.Duration) chan *reader {
			done := make(chan *reader, 1)
			go func() { done <- get(each) }()
			synctest.Wait()
			return done
		}

		slow, stalled := start(100*time.Microsecond), start(time.Second)
		if got := get(0); got.Code != http.StatusOK {
			t.Errorf("beside a slow and a stalled client: %d %s", got.Code, got.Body)
		}
		if got := <-slow; got.Body.Len() < size {
			t.Errorf("the slow client got %d bytes", got.Body.Len())
		}
		if len(stalled) == 0 {
			t.Error("the stalled client still holds its answer after 200 s")
		}
		<-stalled
	})
}

// buffered is a socket, which takes 4 MiB at once and then wakes its writer only when a third of that has been read.
type buffered struct {
	reader
	held int
}

func (s *buffered) Write(b []byte) (int, error) {
	const size = 4 << 20
	if s.held += len(b); s.held > size {
		if _, err := s.reader.Write(make([]byte, size/3)); err != nil {
			return 0, err
		}
		s.held -= size / 3
	}
	return len(b), nil
}

func TestAClientThatReadsSteadilyGetsItsWholeAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &buffered{reader: reader{ResponseRecorder: httptest.NewRecorder(), each: time.Second / 16_000}}
		if n, err := writeAll(client, make([]byte, 10e6), answerStall); err != nil {
			t.Errorf("at 16 kB/s it got %d bytes: %v", n, err)
		}
	})
}
