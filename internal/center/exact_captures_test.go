package center_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/offline"
)

// Each capture's services are dealt to two regions, and one span in ten comes a window late.
func TestTheCapturesHaveExactCountsAndNoOrdinaryEdgeIsInDoubt(t *testing.T) {
	testenv.Long(t)
	// Each of this edge's two client spans has five servers under it.
	doubted := map[string]string{"zipkin-production.otlp.jsonl.gz": "bouncer>pusher"}
	for _, file := range testenv.Captures(t, "traces/*.gz") {
		t.Run(filepath.Base(file), func(t *testing.T) {
			in, err := offline.Read(t.Context(), []string{file}, offline.Options{})
			if err != nil {
				t.Fatal(err)
			}
			withSite(t, func(s *site) {
				window := s.window
				var traces [][]*span.Span
				due := map[place][]func(*model.Fitter){}
				in.Traces(func(id span.TraceID, spans []span.Span) {
					spans = slices.Clone(spans)
					trace, parts := make([]*span.Span, len(spans)), map[place][]span.Span{}
					shift := window.Add(30*time.Second).UnixNano() - spans[0].End
					for i := range spans {
						sp := &spans[i]
						end := min(max(sp.End+shift, window.UnixNano()), window.Add(59*time.Second).UnixNano())
						sp.Start, sp.End, trace[i] = end-max(sp.End-sp.Start, 0), end, sp
						at := place{int(xxh3.HashString(sp.Op.Service) % 2), int(xxh3.HashStringSeed(fmt.Sprint(id), uint64(i)) % 10 / 9)}
						parts[at] = append(parts[at], *sp)
					}
					traces = append(traces, trace)
					for at, part := range parts {
						due[at] = append(due[at], func(f *model.Fitter) { f.AddTrace(id, part) })
					}
				})
				s.deliverDue(due, model.Config{CrossRegion: true, Withhold: true}, hardship{}, func(int) {})
				var flagged []string
				want, got := countEnds(traces).counts(), endsOf(s.edgesIn(window), func(key string, spans *api.Spans) {
					if spans.Coarsened && !slices.Contains(flagged, key) {
						flagged = append(flagged, key)
					}
				}).counts()
				for _, key := range flagged {
					if key != "sent datamgmt>(callee not seen)" {
						t.Errorf("%s is flagged", key)
					}
					// This service calls itself with shared ids, and a server that comes late leaves its calls under its client. They are all still sent.
					nested := strings.Replace(key, " ", " nested ", 1)
					got[key] = [...]uint64{got[key][0] + got[nested][0], got[key][1] + got[nested][1], got[key][2] + got[nested][2]}
					delete(got, nested)
				}
				if diff := cmp.Diff(want, got); diff != "" {
					t.Errorf("the exact counts differ (-want +got):\n%s%v", diff, s.edgesIn(window).Incomplete)
				}
				s.requireDoubts(window, doubted[filepath.Base(file)])
			})
		})
	}
}
