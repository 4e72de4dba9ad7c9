package record

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// slimWriter takes requests as intake does, slim or whole.
type slimWriter struct {
	parser  *Parser
	encoder *Encoder
	decoder *Decoder
	spans   Spans
	bytes   int
}

func newSlimWriter() *slimWriter {
	return &slimWriter{parser: NewParser(nil, "tenant.id"), encoder: NewEncoder(), decoder: NewDecoder()}
}

// parse returns a request's batch. It is slim but for the traces that whole accepts, unless that is nil.
func (w *slimWriter) parse(request []byte, whole func(span.TraceID) bool) (*Batch, error) {
	return w.parser.Encoded(request, func(int) error { return nil }, func(b *Batch) error {
		if whole != nil {
			b.Slim(whole)
		}
		return w.encoder.Encode(b)
	})
}

// counted returns all that counting needs of a batch's spans, in order.
func (w *slimWriter) counted(t *testing.T, b *Batch) (all []string) {
	frame := w.encoder.Append(nil, b, false)
	w.bytes += len(frame)
	err := w.decoder.Runs(must(AppendSlice(nil, framesOf(frame), AllPartitions(), nil)), w.spans.Each(func(trace span.TraceID, s *span.Span) {
		if s.Resource.Slim != b.IsSlim() {
			t.Fatalf("a span of a batch that is slim: %t says otherwise", b.IsSlim())
		}
		all = append(all, fmt.Sprint(head(trace, s), rowText(s.Row), s.Status, s.Content))
	}), nil)
	must(0, err)
	slices.Sort(all)
	return all
}

func noTrace(span.TraceID) bool { return false }

func TestSlimSpansKeepTheirRowsAndStatuses(t *testing.T) {
	sources := map[string][][]byte{"odd forms": append(slices.Collect(maps.Values(oddForms())), marshal(everything()))}
	for _, variant := range []workload.Variant{workload.Reference, workload.Fleet, workload.Messy, workload.Direct} {
		var enc workload.Encoder
		from := time.Unix(1_800_000_000, 0)
		for b := range workload.New(workload.Config{Seed: 1, Variant: variant, Services: workload.SmallServices, SpansPerSecond: 2000}).Batches(0, from, from.Add(8*time.Second)) {
			sources[string(variant)] = append(sources[string(variant)], enc.Append(nil, b))
		}
	}
	for name, requests := range sources {
		compareSlim(t, name, requests)
	}
	t.Run("captures", func(t *testing.T) {
		for _, path := range testenv.Captures(t, "traces/*.gz") {
			requests := captureRequests(path)
			compareSlim(t, filepath.Base(path), requests[:min(len(requests), 100)])
		}
	})
}

func compareSlim(t *testing.T, name string, requests [][]byte) {
	whole, slim := newSlimWriter(), newSlimWriter()
	for _, request := range requests {
		b, err := whole.parse(request, nil)
		if err != nil {
			continue
		}
		slimmed := must(slim.parse(request, noTrace))
		if got, want := slim.counted(t, slimmed), whole.counted(t, b); !slices.Equal(got, want) || slimmed.digest != b.digest {
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("%s: a slim span is\n%s, and should be\n%s", name, got[i], want[i])
				}
			}
			t.Fatalf("%s: %d spans of %d, or another digest", name, len(got), len(want))
		}
	}
	if t.Logf("%s: %d bytes of %d", name, slim.bytes, whole.bytes); name == string(workload.Reference) && slim.bytes > whole.bytes*3/4 {
		t.Error("that saves little")
	}
}

func TestNoCredentialLeavesASlimBatch(t *testing.T) {
	every := func(span.TraceID) bool { return true }
	for name, plant := range plants() {
		td := everything()
		plant(td, "s3cr3t")
		for _, whole := range []func(span.TraceID) bool{noTrace, every} {
			w := newSlimWriter()
			b := must(w.parse(marshal(td), whole))
			out := w.encoder.Append(nil, b, true)
			if request, _ := b.Request(); !b.IsSlim() {
				out = append(out, request...)
			}
			lacks, extracted := b.Detach(every) && b.Lacks(every), false
			b.Extract(every, func(_ span.TraceID, request []byte) { out, extracted = append(out, request...), true })
			if bytes.Contains(out, []byte("s3cr3t")) || !extracted && !lacks {
				t.Errorf("%s: it has the credential, or neither gives its traces nor says that it lacks them", name)
			}
		}
	}
}

// A shard sets spans aside in a frame of their own, if it cannot check them for duplicates.
func TestASlimSpanThatIsSetAsideStaysSlim(t *testing.T) {
	var b builder
	w, loose := newSlimWriter(), new(Loose)
	read := func(frame []byte, fn func(span.TraceID, *span.Span)) {
		must(0, NewDecoder().Runs(must(AppendSlice(nil, framesOf(frame), AllPartitions(), nil)), new(Spans).Each(fn), nil))
	}
	read(w.encoder.Append(nil, must(w.parse(marshal(b.traces("shop", 3, withValue(func(int) string { return "v" }))), noTrace)), true),
		func(trace span.TraceID, s *span.Span) { loose.AddSpan(trace, s) })
	slim := 0
	read(loose.Frame(0), func(_ span.TraceID, s *span.Span) { slim += int(one(s.Resource.Slim)) })
	if slim != 3 {
		t.Errorf("%d of 3 are slim", slim)
	}
}
