package record

import (
	"slices"
	"testing"

	"tracefold/internal/span"
)

// readAcrossGaps returns the spans that some frames give, after the definitions of others.
func readAcrossGaps(t *testing.T, others, frames []written) (got []plainSpan) {
	var spans Spans
	slice := must(AppendSlice(must(AppendDefinitions(nil, framesOf(framesIn(others)...), nil)), framesOf(framesIn(frames)...), AllPartitions(), nil))
	if err := NewGapDecoder().Runs(slice, spans.Each(func(trace span.TraceID, s *span.Span) { got = append(got, plainOf(trace, s)) }), nil); err != nil {
		t.Fatal(err)
	}
	return got
}

// L93.
func TestASegmentThatLacksAFrameGivesOnlyRightSpans(t *testing.T) {
	w := newWriter(93)
	var segments [3][]written
	for i := range segments {
		for j := range 40 {
			segments[i] = append(segments[i], w.write(j == 0))
		}
	}
	own, partly := segments[1], 0
	for gone := range own {
		left := slices.Delete(slices.Clone(own), gone, gone+1)
		var all, sent []plainSpan
		byHead := map[string]plainSpan{}
		for _, frame := range left {
			for _, s := range frame.spans {
				all, byHead[s.head] = append(all, s), s
			}
		}
		alone, helped := readAcrossGaps(t, nil, left), readAcrossGaps(t, slices.Concat(segments[0], segments[2]), left)
		for _, s := range slices.Concat(alone, helped) {
			sent = append(sent, byHead[s.head])
		}
		compare(t, slices.Concat(alone, helped), sent)
		if len(helped) < max(len(alone), len(all)*9/10) {
			t.Errorf("without frame %d, %d of %d spans were read with other segments' definitions, and %d without", gone, len(helped), len(all), len(alone))
		}
		if len(alone) > 0 && len(alone) < len(all) {
			partly++
		}
		compare(t, readAcrossGaps(t, own, left), all)
	}
	if partly == 0 {
		t.Error("no frame had definitions that only some later runs use")
	}
}

// A size is written as it is, with a code that no dictionary has.
func TestASegmentThatLacksAFrameKeepsSpansWithSizes(t *testing.T) {
	parser, encoder := NewParser(nil), NewEncoder()
	var frames []written
	sent := 0
	for i := range 20 {
		td := everything()
		td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().PutInt("http.response.body.size", int64(1000+i))
		frames, sent = append(frames, written{frame: encoder.Append(nil, must(parser.Traces(marshal(td))), i == 0)}), sent+td.SpanCount()
	}
	if got := readAcrossGaps(t, nil, frames); len(got) != sent {
		t.Errorf("%d of %d spans were read", len(got), sent)
	}
}
