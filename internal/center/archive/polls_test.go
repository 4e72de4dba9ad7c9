package archive

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

func TestAnEmptyPollIsNoRequestWhereItsServiceHasConsumerSpans(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	var traces []querytest.Trace
	for i, operation := range []string{"receive", "process"} {
		s := span.Span{ID: 1, Start: start.UnixNano(), End: start.UnixNano() + 9, Op: span.NewOp("mail", operation, span.KindConsumer), Attrs: []span.Attr{
			{Pair: span.NewPair(span.DimTopic, span.TypeString, "orders")}, {Pair: span.NewPair(span.DimMessaging, span.TypeString, operation)}}}
		s.Derive()
		traces = append(traces, querytest.Trace{ID: span.TraceID{1, byte(i)}, Spans: []span.Span{s}})
	}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	m, err := model.Open(querytest.Fit(t, time.Minute, traces...))
	must(err)
	file, _, err := sums.FromModel(m, start)
	must(err)
	x, err := sums.ReadIndex(file.Data[:file.IndexBytes])
	must(err)
	q := &Query{Filter: query.Filter{Kind: query.Served}, known: new(sums.Known)}
	must(q.known.Learn("r1", x, file.Data[x.Offset(sums.Deployments, 0):x.Offset(sums.Deployments, x.Len())]))

	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", "mail")
	poll := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	poll.SetKind(ptrace.SpanKindConsumer)
	must(poll.Attributes().FromRaw(map[string]any{span.DimTopic: "orders", span.DimMessaging: "receive"}))
	for region, want := range map[string]bool{"r1": false, "r2": true} {
		if q.SpanFilter([]Part{{Region: region, Traces: td}})(region, rs.Resource(), noScope, poll) != want {
			t.Errorf("in %s: want %t", region, want)
		}
	}
}
