package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/edge/intake"
)

// sentProfile is the oracle's whole knowledge of a profile.
type sentProfile struct {
	end     time.Time
	samples int64
	acked   bool
}

// sendProfile sends a profile until it is taken, and sometimes again later.
func (o *oracle) sendProfile(ctx context.Context, rng *rand.Rand, instance uint64) {
	p := &sentProfile{end: time.Now(), samples: 1 + rng.Int64N(500)}
	o.mu.Lock()
	o.profiles = append(o.profiles, p)
	o.mu.Unlock()
	url := fmt.Sprintf("/ingest?name=shop%%7Binstance=%d%%7D&format=folded&until=%d", instance, p.end.UnixNano())
	for try := range 1 + rng.IntN(2) {
		o.retry(ctx, rng, time.Duration(rng.Int64N(1+int64(3*try)*int64(o.w.cfg.Window))), 60, func(m *machine) bool {
			e := m.edge.Load()
			if e == nil {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			answer := httptest.NewRecorder()
			body := strings.NewReader(fmt.Sprintf("main;work %d\n", p.samples))
			intake.New(intake.Config{}, e).Handler().ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, url, body))
			o.mu.Lock()
			defer o.mu.Unlock()
			p.acked = p.acked || answer.Code == http.StatusOK
			return answer.Code == http.StatusOK
		})
	}
}

// checkSamples holds a window's merged profile against what was sent. With mayLack, it may have less.
func (o *oracle) checkSamples(w window, mayLack bool) {
	o.w.t.Helper()
	var acked, sent, got int64
	for _, p := range o.profiles {
		if !p.end.Before(w.Start) && p.end.Before(w.Start.Add(o.w.cfg.Window)) {
			if sent += p.samples; p.acked {
				acked += p.samples
			}
		}
	}
	body, err := o.fetch("profile?" + o.rangeOf(w))
	o.w.must(err)
	merged, err := profile.ParseData(body)
	o.w.must(err)
	column := slices.IndexFunc(merged.SampleType, func(t *profile.ValueType) bool { return t.Unit == "count" })
	for _, s := range merged.Sample {
		got += s.Value[column]
	}
	if got < acked && !mayLack || got > sent && !o.mayCountTwice(w) {
		o.w.t.Errorf("%+v has %d samples; %d were acknowledged, and %d sent", w, got, acked, sent)
	}
}
