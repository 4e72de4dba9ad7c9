package search

import (
	"fmt"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// tallied counts 3,000 spans on two nodes, which both have the middle third. Each span has a tenant, and 30 keys of 900 values.
func tallied(t *testing.T, c Count) Counts {
	c.Sought = Sought{Query: Spans(), From: 1, To: 100}
	p, err := c.Compile(nil)
	if err != nil {
		t.Fatal(err)
	}
	var nodes []Rows
	for node := range 2 {
		td := ptrace.NewTraces()
		spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
		for i := 1000 * node; i < 1000*node+2000; i++ {
			s := spans.AppendEmpty()
			s.SetTraceID(pcommon.TraceID{1})
			s.SetSpanID(pcommon.SpanID{1, byte(i), byte(i >> 8)})
			s.SetEndTimestamp(50)
			s.Attributes().PutStr("tenant", fmt.Sprint("t", i%3))
			s.Attributes().PutStr("order", fmt.Sprintf("%0300d", i))
			_ = s.Attributes().PutEmptySlice("list").FromRaw([]any{1, "a\x00"}) // it knows these types
			for key := range 30 {
				s.Attributes().PutInt(fmt.Sprint("key", key), int64(i%900))
			}
		}
		request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
		b, err := parser.Traces(request)
		if err != nil {
			t.Fatal(err)
		}
		l := NewLister(&c, p)
		for _, v := range b.Views() {
			l.Add(v, 50, Lot(node))
		}
		l.Below = AllLots
		nodes = append(nodes, l.Rows)
	}
	counts, err := Tally(&c, nodes, func(work func()) error { work(); return nil })
	if err != nil {
		t.Fatal(err)
	}
	return counts
}

func TestAComparisonWithTooManyValuesGivesUpWholeAttributes(t *testing.T) {
	counts, totals := tallied(t, Count{Compare: &Sought{Query: Spans()}}), map[string]float64{}
	for _, cell := range counts.Cells {
		totals[counts.Groups[cell.Group][1].Text()] += cell.Spans
	}
	for attribute, spans := range totals {
		if spans != 3000 || slices.Contains(counts.Wide, attribute) {
			t.Errorf("%s has %v spans, and these were left out: %q", attribute, spans, counts.Wide)
		}
	}
	if totals["span.tenant"] == 0 || len(counts.Wide) < 10 || len(totals)+len(counts.Wide) != 37 {
		t.Errorf("it has %v, and left out %q", totals, counts.Wide)
	}
}

func TestASpanIsInOneGroupAndGroupsAreBounded(t *testing.T) {
	by := func(key string, times int) Count {
		return Count{By: slices.Repeat([]Grouping{{Keys: []string{key}, In: []Field{OfSpan}}}, times)}
	}
	if counts := tallied(t, by("list", 1)); len(counts.Cells) != 1 || counts.Cells[0].Spans != 3000 || counts.Groups[0][0] != "s1,a\ufffd" {
		t.Errorf("an array gives %+v", counts)
	}
	if counts := tallied(t, by("order", 1)); len(counts.Cells) != 3000 {
		t.Errorf("long values that start alike make %d groups", len(counts.Cells))
	}
	if counts := tallied(t, by("order", 10)); !counts.TooMany {
		t.Errorf("%d groups with large labels are taken", len(counts.Groups))
	}
}
