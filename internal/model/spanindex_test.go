package model

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// indexed is a span of a span index, and the end by which a child of it would ask.
type indexed struct {
	anchor, child stitch.End
	goneAt        stitch.Thinning
}

// randomSpanIndex returns the file of so many pieces, as two slots would make it, and every nth of their spans.
func randomSpanIndex(seed uint64, pieces, nth int) (file []byte, spans []indexed) {
	random := rand.New(rand.NewPCG(seed, 2))
	var head spanIndexWriter
	var bodies []Body
	var keys stitch.Keys
	var piece uint32
	for slot, n := range []int{pieces * 2 / 3, pieces / 3} {
		w, first := new(slotKeys), piece
		for range n {
			var id span.TraceID
			binary.LittleEndian.PutUint64(id[:], random.Uint64())
			trace, end := stitch.TraceOf(id), random.Int64N(1<<60)
			keys.Reset(trace, 1+random.IntN(39), end)
			keys.Flat, keys.Service = random.IntN(50) == 0, 77
			for place := range keys.Spans {
				if keys.Spans[place] = (stitch.SpanKey{}); random.IntN(100) == 0 {
					continue
				}
				id, before := random.Uint64(), random.Int64N(1<<(20+random.IntN(12)+8*int(bit(random.IntN(30) == 0))))-1<<19
				a := stitch.End{Key: stitch.KeyOf(trace.Hash, id), Check: trace.Check(id), Piece: piece, Node: uint32(place), Unshared: piece%3 > 0, Top: max(stitch.TopEnd(end>>17), 1), Stamp: stitch.AnchorStamp(span.Kind(random.IntN(6)), end-before)}
				if random.IntN(3) == 0 {
					a.Stamp = a.Stamp.Detailed(end-before, random.Uint64N(3))
				}
				if random.IntN(9) == 0 {
					a.Stamp = a.Stamp.Lasting(uint16(random.IntN(hist.FineBuckets)))
				}
				if keys.Spans[place] = trace.SpanKey(id, a.Stamp, place%2 == 0); keys.Flat {
					a.Piece, a.Node = stitch.Flat, 77
				}
				keys.Spans[place].MayShare, keys.Spans[place].Outlasts = !a.Unshared, stitch.Thinning(max(random.IntN(8)-4, 0))
				if random.IntN(nth) == 0 {
					spans = append(spans, indexed{a, stitch.End{Key: a.Key, Check: trace.AskingCheck(id)}, keys.Spans[place].GoneAt()})
				}
			}
			w.add(piece-first, keys.AppendWhole(nil))
			piece += 1 + uint32(bit(random.IntN(9) == 0)) // a piece may have no keys
		}
		var b Body
		head.add(codec.NewReader(w.finish(nil, &b)), slot, first)
		bodies = append(bodies, b)
	}
	return head.head(stitch.Ask{}).join(bodies), spans
}

// askFor returns an ask for every nth of some spans, and their anchors in order of key.
func askFor(spans []indexed, nth int, byTrace bool) (_ stitch.Ask, wanted []stitch.End) {
	var children []stitch.End
	for i := 0; i < len(spans); i += nth {
		wanted, children = append(wanted, spans[i].anchor), append(children, spans[i].child)
	}
	stitch.SortByKey(wanted)
	return stitch.AskFor(children, byTrace), wanted
}

func TestAReserveAnswersWhatIsAsked(t *testing.T) {
	file, all := randomSpanIndex(1, 2000, 1)
	_, others := randomSpanIndex(2, 100, 1)
	for _, byTrace := range []bool{true, false} {
		strangers, _ := askFor(others, 1, !byTrace)
		for _, nth := range []int{1, 2, 33, 5000} {
			ask, wanted := askFor(all, nth, byTrace)
			if ask.ByTrace != byTrace {
				t.Fatal("the ask is by trace:", ask.ByTrace)
			}
			if byTrace { // it also gets the spans of those traces whose keys begin alike
				like := func(a stitch.End) [3]uint64 {
					return [...]uint64{uint64(a.Key.Tag()), uint64(uint8(a.Check)), stitch.TracePrefix(0).Asked(a.Key)}
				}
				asked := map[[3]uint64]bool{}
				for _, a := range wanted {
					asked[like(a)] = true
				}
				_, wanted = askFor(slices.DeleteFunc(slices.Clone(all), func(s indexed) bool { return !asked[like(s.anchor)] }), 1, true)
			}
			answered, _, err := Exchange(file, ask, strangers, ask)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := answered.All(); err != nil || !slices.Equal(got, wanted) {
				t.Errorf("asked for %d anchors, got %d: %v", len(wanted), len(got), err)
			}
			got, err := answered.OfPieces(100, 1500)
			stitch.SortByKey(got)
			if wanted = slices.DeleteFunc(wanted, func(a stitch.End) bool { return a.Piece < 100 || a.Piece > 1500 }); err != nil || !slices.Equal(got, wanted) {
				t.Errorf("some pieces have %d anchors, not %d: %v", len(got), len(wanted), err)
			}
		}
		ask, _ := askFor(all, 1, byTrace)
		for at := 0; at < len(file); at += len(file) / 20 {
			damaged := slices.Clone(file)
			damaged[at] ^= 1
			if _, _, err := Exchange(damaged, ask); err == nil {
				t.Errorf("a change to byte %d went unnoticed", at)
			}
		}
	}
}

// thin returns a span index's file after a step, and all the anchors that it then has of some spans.
func thin(t *testing.T, file []byte, step stitch.Thinning, spans []indexed, keep ...stitch.Ask) ([]byte, []stitch.End) {
	t.Helper()
	r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
	if err != nil || r.Lacking() != (step > stitch.NoSpares) {
		t.Fatalf("before step %d it says that it lacks keys: %v, %v", step, r.Lacking(), err)
	}
	if file, err = r.Thin(step, keep...); err != nil {
		t.Fatal(err)
	}
	ask, _ := askFor(spans, 1, true)
	return file, answerOf(t, file, ask)
}

func answerOf(t *testing.T, file []byte, ask stitch.Ask) []stitch.End {
	t.Helper()
	answered, _, err := Exchange(file, ask)
	if err != nil {
		t.Fatal(err)
	}
	got, err := answered.All()
	if err != nil || len(got) == 0 {
		t.Fatalf("%d anchors: %v", len(got), err)
	}
	return got
}

func TestAThinnedReserveAnswersWithWhatStays(t *testing.T) {
	file, all := randomSpanIndex(1, 600, 1)
	foretold := ThinnestBytes(file, int64(len(file)))
	_, wanted := askFor(all, 1, true)
	goneAt := map[stitch.Key]stitch.Thinning{}
	for i, s := range all {
		goneAt[s.anchor.Key], wanted[i].Stamp = s.goneAt, wanted[i].Stamp.Plain()
	}
	for step := stitch.NoSpares; step <= stitch.Thinnest; step++ {
		var got []stitch.End
		file, got = thin(t, file, step, all)
		if wanted = slices.DeleteFunc(wanted, func(a stitch.End) bool { return goneAt[a.Key] == step }); !slices.Equal(got, wanted) {
			t.Errorf("step %d leaves %d anchors, not %d", step, len(got), len(wanted))
		}
	}
	if size := int64(len(file)); foretold < size*3/4 || foretold > size {
		t.Errorf("%d bytes are left, and %d were foretold", size, foretold)
	}
}

func TestAReserveKeepsItsStampsDetailsUntilItIsThinned(t *testing.T) {
	file, all := randomSpanIndex(1, 30, 1)
	ask, wanted := askFor(all, 1, true)
	detailed := func(a stitch.End) bool { return a.Stamp != a.Stamp.Plain() }
	if !slices.ContainsFunc(wanted, detailed) || !slices.Equal(answerOf(t, file, ask), wanted) {
		t.Error("the answer has other stamps")
	}
	if _, got := thin(t, file, stitch.NoSpares, all); slices.ContainsFunc(got, detailed) {
		t.Error("a thinned span index has details")
	}
}

func TestThinningNeverTakesAKeyThatWasAskedFor(t *testing.T) {
	file, all := randomSpanIndex(1, 300, 1)
	ask, wanted := askFor(all, 25, true)
	file, _ = thin(t, file, stitch.NoSpares, all, ask)
	if !slices.Equal(answerOf(t, file, ask), wanted) {
		t.Error("the first step changed the answer")
	}
	if file, _ = thin(t, file, stitch.Thinnest, all); len(answerOf(t, file, ask)) != len(wanted) {
		t.Error("the second step, which was not given the ask, took some of its keys")
	}
}

func TestASearchThatFindsLittleReadsLittle(t *testing.T) {
	file, all := randomSpanIndex(1, 30_000, 1)
	_, others := randomSpanIndex(2, 3000, 1)
	few, wanted := askFor(all, len(all)/2, true)
	strangers, _ := askFor(others, 1, true)
	var read int64
	r, err := OpenSpanIndex(int64(len(file)), func(offset, n int64) ([]byte, error) { read += n; return inMemory(file).read(offset, n) })
	if err != nil {
		t.Fatal(err)
	}
	if got, err := r.Answer(strangers, few); err != nil || !slices.Equal(got, wanted) || read > int64(len(file)/20) {
		t.Errorf("found %d of %d anchors, and read %d of %d bytes: %v", len(got), len(wanted), read, len(file), err)
	}
}

func TestCallsThatNeverCrossTakeNoKeysInAModel(t *testing.T) {
	cfg := Config{CrossRegion: true, Withhold: true}
	server, client := span.NewOp("front", "GET /", span.KindServer), span.NewOp("front", "GET", span.KindClient)
	var links []int
	for _, traces := range []int{10, 5000} {
		f := NewFitter(cfg)
		for i := range traces {
			spans := []span.Span{{ID: 1, Op: server, Start: 1, End: int64(time.Second)}, {ID: 2, Parent: 1, Op: client, Start: 2, End: 1e6}}
			spans[0].Derive()
			spans[1].Derive()
			f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
		}
		file, spanIndex, err := new(Link).Finish(cfg, Budget{}, f.Seal())
		if err != nil || len(spanIndex) < 8*traces {
			t.Fatalf("a span index of %d bytes for %d calls: %v", len(spanIndex), traces, err)
		}
		m, err := Open(file)
		if err != nil {
			t.Fatal(err)
		}
		links = append(links, m.Summary().Bytes["links"])
	}
	if links[0] != links[1] {
		t.Errorf("links grow from %d to %d bytes", links[0], links[1])
	}
}

// BenchmarkReserve searches the keys of a full-rate minute for the fragments of one such model, or of twelve.
func BenchmarkReserve(b *testing.B) {
	file, some := randomSpanIndex(1, 1_500_000, 160)
	_, others := randomSpanIndex(2, 190_000, 20)
	hits, _ := askFor(some, 1, true)
	byKey, _ := askFor(some, 1, false)
	strangers, _ := askFor(others, 1, true)
	for name, asks := range map[string][]stitch.Ask{"hits": {hits}, "hits-by-key": {byKey}, "misses": {strangers}, "misses-of-12": slices.Repeat([]stitch.Ask{strangers}, 12)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
				if err == nil {
					_, err = r.Answer(asks...)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(file))/1e6, "MB")
			b.ReportMetric(float64(len(asks[0].Steps))/1e6, "MB-of-ask")
		})
	}
}

// An ask by trace names a span by part of its key, so the more spans a trace has, the more answers come for nothing.
func TestAReusedTraceIDCostsLittle(t *testing.T) {
	const pieces, spans, nth = 10_000, 20, 10
	trace, w := stitch.TraceOf(span.TraceID{1}), new(slotKeys)
	var keys stitch.Keys
	var children []stitch.End
	for piece := range uint32(pieces) {
		keys.Reset(trace, spans, 0)
		for place := range keys.Spans {
			id := uint64(piece)*spans + uint64(place) + 1
			if keys.Spans[place] = trace.SpanKey(id, 0, false); id%nth == 0 {
				children = append(children, stitch.End{Key: stitch.KeyOf(trace.Hash, id), Check: trace.AskingCheck(id)})
			}
		}
		w.add(piece, keys.AppendWhole(nil))
	}
	var head spanIndexWriter
	var body Body
	head.add(codec.NewReader(w.finish(nil, &body)), 0, 0)
	got := answerOf(t, head.head(stitch.Ask{}).join([]Body{body}), stitch.AskFor(children, true))
	if len(got) < len(children) || len(got) > len(children)*105/100 {
		t.Errorf("%d anchors came for %d keys", len(got), len(children))
	}
}
