package test

import (
	"strings"
	"time"

	"github.com/google/go-cmp/cmp"

	"tracefold/internal/center/api"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
)

// besideNew sends a frozen row more spans than it has, and wants the old and the new in one answer.
func (s *system) besideNew(old period) {
	operations := func(p period) map[[2]string]api.Spans {
		var answer api.Operations
		s.get("/tracefold/v1/operations?"+p.query(), &answer)
		rows := map[[2]string]api.Spans{}
		for _, r := range answer.Operations {
			rows[[2]string{r.Service, r.Operation}] = r.Spans
		}
		return rows
	}
	want, busiest := operations(period{old.From, time.Now().Unix()}), [2]string{}
	for row, spans := range operations(old) {
		if spans != want[row] {
			s.t.Errorf("%q has %+v in its own windows, and %+v up to now", row, spans, want[row])
		}
		if spans.Count > want[busiest].Count {
			busiest = row
		}
	}
	frozen, now := want[busiest], time.Now()
	var more []exacttest.Span
	for i := range frozen.Count + 1 {
		more = append(more, exacttest.Span{Trace: span.TraceID{3, byte(i >> 8), byte(i)}, ID: 1, Name: busiest[1], End: now, Duration: time.Microsecond})
	}
	s.ingest(exacttest.Request(busiest[0], more...))
	today, all := period{now.Unix(), now.Unix() + 1}, period{old.From, now.Unix() + 1}
	s.awaitApplied(today)

	got := operations(all)
	if both := got[busiest]; both.Count != 2*frozen.Count+1 || both.Errors != frozen.Errors || both.P50 > 1100 || both.P99 < frozen.P50 || both.P99 > frozen.P99 {
		s.t.Errorf("%q had %+v, got %d spans of 1 µs, and has %+v", busiest, frozen, len(more), both)
	}
	want[busiest] = got[busiest]
	if diff := cmp.Diff(want, got); diff != "" {
		s.t.Errorf("the other rows differ (-want +got):\n%s", diff)
	}
	var spans uint64
	for _, row := range got {
		spans += row.Count
	}
	if exported := strings.Count(string(s.export(all.From, all.To)), `"spanId"`); uint64(exported) != spans {
		s.t.Errorf("the export has %d of %d spans", exported, spans)
	}
}
