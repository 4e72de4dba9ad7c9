package webui

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/viewer"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

func TestWaterfallOfAFlawedTraceInTwoRegions(t *testing.T) {
	part := func(region string, spans ...[4]int) archive.Part { // id, parent, start, end
		td := ptrace.NewTraces()
		rs := td.ResourceSpans().AppendEmpty()
		rs.Resource().Attributes().PutStr("cloud.region", "what the sender calls it")
		list := rs.ScopeSpans().AppendEmpty().Spans()
		for _, one := range spans {
			s := list.AppendEmpty()
			s.SetName(fmt.Sprint(one[0]))
			s.SetSpanID(pcommon.SpanID{7: byte(one[0])})
			s.SetParentSpanID(pcommon.SpanID{7: byte(one[1])})
			s.SetStartTimestamp(pcommon.Timestamp(1000 + one[2]))
			s.SetEndTimestamp(pcommon.Timestamp(1000 + one[3]))
		}
		return archive.Part{Region: region, Traces: td}
	}
	w := recorded(&archive.Trace{Parts: []archive.Part{
		part("far", [4]int{4, 2, 25, 35}, [4]int{5, 99, 0, 5}),
		part("near", [4]int{3, 1, 60, 50}, [4]int{2, 1, 20, 40}, [4]int{1, 0, 10, 110}),
	}})
	var got []string
	for _, b := range w.Spans {
		got = append(got, fmt.Sprintf("%*s%s %s %d+%d, critical %d", b.Depth, "", b.Operation, b.Region, b.Start, b.Duration, b.Critical))
	}
	want := []string{
		"1 near 10+100, critical 80", " 2 near 20+20, critical 10", "  4 far 25+10, critical 10", " 3 near 60+0, critical 0", "5 far 0+5, critical 5",
	}
	if !slices.Equal(got, want) || !w.Real || !w.Partial || w.Fragments != 1 || w.Duration != 110 || w.Operation != "1" {
		t.Errorf("got %q\n%+v", got, w.summary)
	}
}

func TestAGiantTraceKeepsItsTop(t *testing.T) {
	w := &waterfall{Spans: []bar{{}}}
	for range 500 {
		w.Spans = append(append(w.Spans, bar{Depth: 1}), slices.Repeat([]bar{{Depth: 2}, {Depth: 3}}, 100)...)
	}
	var byDepth [4]int
	for _, b := range w.capped().Spans {
		byDepth[b.Depth]++
	}
	if byDepth != [4]int{1, 500, maxBars - 501, 0} {
		t.Errorf("spans by depth: %v", byDepth)
	}
}

func TestARealTraceIsFoundByAnyOfItsValues(t *testing.T) {
	td := ptrace.NewTraces()
	s := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.Status().SetMessage("too slow")
	s.Events().AppendEmpty().Attributes().PutStr("exception.type", "Timeout")
	if err := s.Attributes().FromRaw(map[string]any{"tenants": []any{"a", 7}, "http.status_code": 429, "vip": true}); err != nil {
		t.Fatal(err)
	}
	trace := &archive.Trace{Parts: []archive.Part{{Traces: td}}}
	for pair, want := range map[detail]bool{
		{"tenants", "7"}: true, {"tenants", ""}: true, {"tenants", "b"}: false, {"vip", "true"}: true, {"absent", ""}: false,
		{"http.response.status_code", "429"}: true, {"exception.type", "Timeout"}: true, {"otel.status_description", "too slow"}: true,
	} {
		if hasSpan(&archive.Query{}, trace, tag{key: pair[0], value: pair[1]}.test()) != want {
			t.Errorf("%q is found: %t", pair, !want)
		}
	}
}

func TestARealSpanWithNoStartHasNoDuration(t *testing.T) {
	s, end := ptrace.NewSpan(), time.Date(2026, 3, 2, 10, 0, 0, 0, time.UTC)
	s.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	if b := newBar(s); b.Start != end.UnixNano() || b.Duration != 0 {
		t.Errorf("it starts at %d and takes %d ns", b.Start, b.Duration)
	}
}

func TestAGiantTraceKeepsItsFailures(t *testing.T) {
	w := &waterfall{Spans: []bar{{}}}
	for range 25_000 {
		w.Spans = append(w.Spans, bar{Depth: 1})
	}
	w.Spans = append(w.Spans, bar{Depth: 2, ID: "beside"}, bar{Depth: 2, ID: "parent"}, bar{Depth: 3, Failed: true}, bar{Depth: 4}, bar{Depth: 1})
	got := w.capped().Spans
	if last := got[len(got)-3:]; len(got) != maxBars || last[0].Depth != 1 || last[1].ID != "parent" || !last[2].Failed {
		t.Errorf("%d spans are kept, which end with %+v", len(got), last)
	}
}

func TestAGiantTraceKeepsItsSlowSpanAndTheMatchOfASearch(t *testing.T) {
	for _, failed := range []bool{false, true} {
		w := &waterfall{Spans: []bar{{Duration: 1000, Filtered: true}}}
		for range 25_000 {
			w.Spans = append(w.Spans, bar{Depth: 1, Duration: 1, Failed: failed, Filtered: true})
		}
		w.Spans = append(w.Spans, []bar{
			{ID: "long", Depth: 1, Duration: 400, Filtered: true},
			{ID: "parent", Depth: 1, Filtered: true}, {ID: "beside", Depth: 2, Filtered: true}, {ID: "match", Depth: 2},
			{ID: "critical", Depth: 1, Critical: 1, Filtered: true},
		}...)
		var got []string
		for _, b := range w.capped().Spans[maxBars-4:] {
			got = append(got, b.ID)
		}
		if !slices.Equal(got, []string{"long", "parent", "match", "critical"}) {
			t.Errorf("among spans that failed (%t), it ends with %q", failed, got)
		}
	}
}

func TestAWaterfallMarksWhatASearchMatched(t *testing.T) {
	td := ptrace.NewTraces()
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	s := spans.AppendEmpty()
	s.SetKind(ptrace.SpanKindServer)
	s.Links().AppendEmpty().Attributes().PutStr("batch", "B-7")
	if err := s.Attributes().FromRaw(map[string]any{
		"rpc.grpc.status_code": 14, "tenants": []any{"acme", 7}, "http.status_code": 429, "amount": 184.5, "url.path": "/orders/ORD-1",
		"cart": map[string]any{"sku": "X-9"},
	}); err != nil {
		t.Fatal(err)
	}
	status := archive.Dimension(pcommon.NewResource(), pcommon.NewInstrumentationScope(), s, span.DimRPCStatus)
	for sought, want := range map[tag]bool{
		{key: span.DimRPCStatus, value: status}: true, {key: "tenants", value: "acme"}: true, {key: "cloud.region", value: "r1"}: true,
		{key: "http.response.status_code", value: "429"}: true, {value: "184.50"}: true, {value: "X-9"}: true, {value: "B-7"}: true,
		{value: "ORD-1", inside: true}: true, {}: true,
		{value: "ORD-1"}: false, {key: "cloud.region", value: "r2"}: false, {key: "tenants", value: "429"}: false, {key: "absent"}: false,
	} {
		w := recorded(&archive.Trace{Parts: []archive.Part{{Region: "r1", Traces: td}}}).filtered(query.Filter{}, sought)
		if w.Spans[0].Filtered == want {
			t.Errorf("%+v matches: %t", sought, !want)
		}
	}
}

// W215.
func TestThePageOfATraceThatMayPairValuesSaysSo(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	start := time.Unix(1_800_000_000, 0)
	c.Deliver("r1", spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, querytest.Call(1, "get", start.Add(time.Second), time.Millisecond, span.StatusOK))})
	found, err := c.Search(t.Context(), query.TraceQuery{})
	if err != nil || len(found.Traces) != 1 {
		t.Fatal(found, err)
	}
	for _, unpaired := range []bool{false, true} {
		found.Traces[0].Unpaired = unpaired
		if notes := regenerated(found.Traces[0]).Notes; slices.Contains(notes, viewer.MayPairValues) != unpaired {
			t.Errorf("with Unpaired %v, the notes are %q", unpaired, notes)
		}
	}
}
