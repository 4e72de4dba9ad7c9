package values_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// A key that holds ids in most services has its texts spelled. Where it has few values, each must still be counted, and stay with its traces.
func TestSpelledValuesAreKeptWhereAKeyHasFew(t *testing.T) {
	const services, traces, few = 40, 200, 90
	x, b, f, spelled := record.NewExpander(nil), span.NewBatch(1<<28), model.NewFitter(model.Config{}), false
	var unpacker record.Unpacker
	want := map[string]int{}
	for service := range services {
		td := ptrace.NewTraces()
		rs := td.ResourceSpans().AppendEmpty()
		rs.Resource().Attributes().PutStr("service.name", fmt.Sprint("s", service))
		list := rs.ScopeSpans().AppendEmpty().Spans()
		for i := range 2 * traces {
			s, value := list.AppendEmpty(), service*traces+i/2
			if service == services-1 {
				value = i / 2 % few
				want[fmt.Sprint("text", value, " ", 1000*value, " ", 1000*value)]++
			}
			s.SetTraceID(pcommon.TraceID{1, byte(service), byte(i / 2)})
			s.SetSpanID(pcommon.SpanID{byte(1 + i%2)})
			s.SetParentSpanID(pcommon.SpanID{byte(i % 2)})
			s.SetStartTimestamp(pcommon.NewTimestampFromTime(minute))
			s.SetEndTimestamp(s.StartTimestamp() + 1000)
			s.Attributes().PutStr("text", fmt.Sprint("text", value))
			s.Attributes().PutInt("number", int64(1000*value))
			s.Attributes().PutInt("body.size", int64(1000*value))
		}
		request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
		check(t, err)
		check(t, x.Runs(request, func(dict *record.Dict, runs []record.Run) {
			b.Reset()
			for _, run := range runs {
				b.Traces = append(b.Traces, span.Trace{ID: run.Trace, From: len(b.Spans), To: len(b.Spans) + run.Spans()})
				unpacker.Add(b, dict, run.Data)
			}
			unpacker.Finish(b)
			spelled = spelled || service == services-1 && slices.ContainsFunc(b.Variables, func(v span.Variable) bool { return byte(v) == span.ByText && !v.Value().SpelledInteger() })
			f.Add(b, nil)
		}))
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	check(t, err)
	m, err := model.Open(file)
	check(t, err)
	got := map[string]int{}
	for _, s := range slices.Concat(fitted{m, t}.export()...) {
		has := map[string]string{}
		for _, a := range s.Attrs {
			has[a.Key] = values.Text(a.Pair)
		}
		if s.Op.Service == fmt.Sprint("s", services-1) {
			got[has["text"]+" "+has["number"]+" "+has["body.size"]]++
		}
	}
	if !spelled || !maps.Equal(got, want) {
		t.Errorf("got %v, want %v; some were spelled: %v", got, want, spelled)
	}
}

// spelledChunk returns a chunk in which service 1 has the texts of service 0, whose spans are a hundred times as many.
func spelledChunk() []byte {
	l, b, rng := values.NewLog(1, 1<<30), span.NewBatch(1<<20), rand.New(rand.NewPCG(1, 2))
	for i := range 40 {
		b.Reset()
		b.AddTrace(span.TraceID{}, slices.Repeat(trace{made(rng, "busy", "op", 1, str("k", ""))}, 100))
		b.AddTrace(span.TraceID{}, trace{made(rng, "calm", "op", 1, str("k", ""))})
		nodes := make([]values.Node, len(b.Spans))
		nodes[100].Service = 1
		for _, s := range b.Spans {
			b.Variables[s.First+1] = b.TextVariable(fmt.Append(nil, "text", i%10))
		}
		l.Begin(b, nodes)
		l.Add(b, uint64(i), b.Spans, nodes)
	}
	l.Flush()
	return slices.Concat(l.Take(0)...)
}

func TestATextIsKnownThoughTheSpanThatSpelledItIsLeftOut(t *testing.T) {
	o, op := values.NewOwner(10_000), span.NewOp("s", "op", span.KindServer)
	check(t, o.Add([][]byte{spelledChunk()}))
	count := func(service uint64) *values.Counted {
		return o.Count(service, 0, values.Services{}, func(uint64) values.Place { return values.Place{Op: op} })
	}
	busy, calm := count(0), count(1)
	words, err := text.Decode(values.Encode([]*values.Counted{calm}).Words)
	check(t, err)
	if len(busy.GaveUp) == 0 || len(calm.GaveUp) > 0 || calm.Values != 40 || calm.Trimmed > 0 || len(words) != 10 {
		t.Errorf("the busy service gave up %q; the calm one has %+v", busy.GaveUp, calm)
	}
}

func TestDamagedTextsAreRefusedOrCounted(t *testing.T) {
	chunk, rng, op, refused := spelledChunk(), rand.New(rand.NewPCG(3, 4)), span.NewOp("s", "op", span.KindServer), 0
	for range 300 {
		damaged := slices.Clone(chunk)
		damaged[rng.IntN(len(damaged))] = span.ByText + byte(rng.IntN(8))
		if _, _, _, err := encode([][][]byte{{damaged}}, func(uint64) values.Place { return values.Place{Op: op} }, 0); err != nil {
			refused++
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}
