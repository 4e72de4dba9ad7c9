package values_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/record"
)

func ordinary(rng *rand.Rand, service string) span.Span {
	s := made(rng, service, fmt.Sprint("op", rng.IntN(5)), 1, str("tenant", rng.IntN(100)), str("method", "GET"))
	s.Resource = span.NewResource([]*span.Pair{str("pod", rng.IntN(5))})
	return s
}

func uniquePairs(rng *rand.Rand, n int) (pairs []*span.Pair) {
	for key := range n {
		pairs = append(pairs, str(fmt.Sprint("unique", key), rng.Uint64()))
	}
	return pairs
}

var offenders = []struct {
	name    string
	flagged bool
	change  func(rng *rand.Rand, s *span.Span)
}{
	{"unique values", false, func(rng *rand.Rand, s *span.Span) {
		for _, p := range uniquePairs(rng, 14) {
			s.Attrs = append(s.Attrs, span.Attr{Pair: p})
		}
		s.Resource = span.NewResource(append(s.Resource.Attrs, uniquePairs(rng, 6)...))
	}},
	{"thousands of keys", false, func(rng *rand.Rand, s *span.Span) {
		for i := range 14 {
			s.Attrs = append(s.Attrs, span.Attr{Pair: str(fmt.Sprint("key", i, "-", rng.IntN(1000)), rng.IntN(3))})
		}
	}},
	{"every mixture of resource values", false, func(rng *rand.Rand, s *span.Span) {
		s.Resource = span.NewResource([]*span.Pair{str("a", rng.IntN(50)), str("b", rng.IntN(50)), str("c", rng.IntN(50))})
	}},
	{"more long values than memory", true, func(rng *rand.Rand, s *span.Span) {
		key, value := rng.IntN(100), rng.IntN(100)
		s.Attrs = append(s.Attrs, span.Attr{Pair: str(fmt.Sprint("key", key), fmt.Sprintf("%04000d", value))})
	}},
}

func withOffender(change func(*rand.Rand, *span.Span)) func(*rand.Rand, int) trace {
	return func(rng *rand.Rand, i int) trace {
		t := trace{ordinary(rng, fmt.Sprint("calm", i%10)), ordinary(rng, "offender")}
		t[1].Parent = t[0].ID
		change(rng, &t[1])
		return t
	}
}

func TestAnOffenderHarmsOnlyItself(t *testing.T) {
	for _, o := range offenders {
		t.Run(o.name, func(t *testing.T) {
			sent := repeat(8000, withOffender(o.change))
			f := fit(t, sent, fitOptions{memory: 20 << 20})
			if assigned := f.export(); o.flagged {
				wantExact(t, f, sent, assigned, "offender")
			} else {
				wantExact(t, f, sent, assigned)
			}
		})
	}
}

func TestTheHeapStaysNearTheLimit(t *testing.T) {
	const limit = 4 << 20
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for _, o := range offenders {
		before, f, next, rng := heap(), values.NewLog(4, limit), withOffender(o.change), rand.New(rand.NewPCG(1, 2))
		b := span.NewBatch(limit / 2)
		for i := range 20000 {
			sent, nodes := next(rng, i), []values.Node(nil)
			for _, s := range sent {
				nodes = append(nodes, values.Node{Service: s.Op.ServiceHash, Row: s.Op.Hash, Number: uint32(s.Op.Hash % 1000)})
			}
			if logTrace(f, b, sent, nodes); i%2500 == 2499 && heap()-before > 2*limit {
				t.Fatalf("%s: the heap grew by %d bytes", o.name, heap()-before)
			}
		}
	}
}

func TestAFrequentValueIsFoundAfterItsKeyIsFull(t *testing.T) {
	sent := repeat(60000, func(rng *rand.Rand, i int) trace {
		if i >= 30000 && i%50 == 0 {
			return trace{made(rng, "s", "op", 1, str("user", "late"))}
		}
		return trace{made(rng, "s", "op", 1, str("user", i/20))} // each in a burst, as in a trace
	})
	assigned := fit(t, sent, fitOptions{}).export()
	if n := countValues(assigned)[rowKey{service: "s", key: "user", row: sent[0][0].Row.Hash}][str("user", "late").Hash]; n < 590 {
		t.Errorf("it was dealt %d times of 600", n)
	}
}

func TestAnIdentifierOfTracesKeepsOnlyWhatStandsOut(t *testing.T) {
	sent := repeat(300, func(rng *rand.Rand, i int) (t trace) {
		for range 4 {
			t = append(t, made(rng, "s", "op", 1, str("request", max(i, 10))))
		}
		return t
	})
	f := fit(t, sent, fitOptions{shards: 2})
	got := countValues(f.export())[rowKey{service: "s", key: "request", row: sent[0][0].Row.Hash}]
	if len(got) > 10 || got[str("request", 10).Hash] != 44 || len(f.gaveUp()["s"]) > 0 {
		t.Errorf("%d values, the frequent one %d times; gave up %q", len(got), got[str("request", 10).Hash], f.gaveUp()["s"])
	}
}

func TestIdentifiersAndMeasurementsKeepFewValues(t *testing.T) {
	sent := repeat(6000, func(rng *rand.Rand, i int) (t trace) {
		user := str("user", i)
		if i >= 500 { // intake has closed the key
			user = span.NewOpaquePair("user", span.TypeString)
		}
		for n := rng.IntN(300); len(t) < 4; {
			t = append(t, made(rng, "s", "op", 1, user, integer("body.size", n), integer("customer", n)))
		}
		return t
	})
	r, _, err := fit(t, sent, fitOptions{shards: 2}).Values("s")
	check(t, err)
	for key, want := range map[string]int{"user": 1, "body.size": 1, "customer": 300} {
		if counts, _ := r.Counts(0, key); len(counts) != want {
			t.Errorf("%s has %d values, want %d", key, len(counts), want)
		}
	}
}

func TestOpaqueValuesFlagOnlyAKeyWithFew(t *testing.T) {
	opaque := func(s *span.Span, value int) {
		s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewOpaquePair("k", span.TypeString), Digest: span.Digest(str("k", value).Hash)})
	}
	named := func(s *span.Span, value int) { s.Attrs = append(s.Attrs, span.Attr{Pair: str("k", value)}) }
	firstUses := func(values, lost int) func(*span.Span, int) {
		return func(s *span.Span, i int) {
			if i < lost {
				opaque(s, i%values)
			} else {
				named(s, i%values)
			}
		}
	}
	for _, c := range []struct {
		name    string
		traces  int
		set     func(s *span.Span, trace int)
		flagged bool
	}{
		{"one value that is too long", 20, func(s *span.Span, _ int) { opaque(s, 1) }, true},
		{"100 values that are too long", 5000, func(s *span.Span, i int) { opaque(s, i%100) }, true},
		{"first uses that later ones name", 1000, firstUses(100, 200), false},
		{"first uses that are within the gate", 3000, firstUses(10, 20), false},
		{"a thousand values", 5000, func(s *span.Span, i int) { opaque(s, i%1000) }, false},
		{"an identifier in a quiet window", 30, opaque, false},
		{"an identifier whose key is closed meanwhile", 80, firstUses(80, 40), false},
		{"a resource that was too large", 10, func(s *span.Span, _ int) { s.Resource = &span.Resource{Hash: 1, Short: true} }, true},
		{"all the attributes that a span may have", 2, wide(span.MaxAttrs), true},
		{"one fewer", 2, wide(span.MaxAttrs - 1), false},
	} {
		sent := repeat(c.traces, func(rng *rand.Rand, i int) (t trace) {
			for range 5 {
				t = append(t, made(rng, "s", "op", 1))
				c.set(&t[len(t)-1], i)
			}
			return t
		})
		if gaveUp := fit(t, sent, fitOptions{shards: 3}).gaveUp()["s"]; slices.Contains(gaveUp, "attribute values") != c.flagged {
			t.Errorf("%s: gave up %q", c.name, gaveUp)
		}
	}
}

// wide gives a span so many attributes.
func wide(attrs int) func(*span.Span, int) {
	return func(s *span.Span, _ int) {
		for i := range attrs {
			s.Attrs = append(s.Attrs, span.Attr{Pair: str(fmt.Sprint("key", i), 1)})
		}
	}
}

func TestLatePiecesOfOneTraceDoNotMakeItsUserRecur(t *testing.T) {
	f, rng := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 40 {
		s := made(rng, "s", "op", 1)
		s.Attrs = []span.Attr{{Pair: span.NewOpaquePair("user", span.TypeString), Digest: span.Digest(str("user", i%2).Hash)}}
		s.Derive()
		f.AddTrace(span.TraceID{1, byte(i % 2)}, []span.Span{s})
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	check(t, err)
	m, err := model.Open(file)
	check(t, err)
	if gaveUp := (fitted{m, t}).gaveUp(); len(gaveUp) > 0 {
		t.Errorf("gave up %q", gaveUp)
	}
}

// throughIntake returns one-span traces as a shard gets them, each with a value of "k".
func throughIntake(t *testing.T, x *record.Expander, from, to int, value func(i int) string) []trace {
	t.Helper()
	return throughIntakeAt(t, x, 0, from, to, value)
}

func throughIntakeAt(t *testing.T, x *record.Expander, end time.Duration, from, to int, value func(i int) string) []trace {
	t.Helper()
	td := ptrace.NewTraces()
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i := from; i < to; i++ {
		s := spans.AppendEmpty()
		s.SetTraceID([16]byte{1, byte(i), byte(i >> 8)})
		s.SetEndTimestamp(pcommon.Timestamp(end))
		s.Attributes().PutStr("k", value(i))
	}
	return expand(t, x, td)
}

// expand returns each span as a trace.
func expand(t *testing.T, x *record.Expander, td ptrace.Traces) (traces []trace) {
	t.Helper()
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if err == nil {
		err = x.Spans(request, func(_ span.TraceID, s *span.Span) { traces = append(traces, trace{*s}) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return traces
}

func TestAnIDOnEverySpanOfItsTraceDoesNotRecur(t *testing.T) {
	x := record.NewExpander(nil)
	throughIntake(t, x, 1000, 3000, func(i int) string { return fmt.Sprint("id", i) })
	sent := throughIntake(t, x, 0, 300, func(i int) string { return fmt.Sprint("user", i*(1-min(i%10, 1))) })
	for i, tr := range sent {
		sent[i] = slices.Repeat(tr, 5)
	}
	if gaveUp := fit(t, sent, fitOptions{shards: 2}).gaveUp()[record.UnknownService]; len(gaveUp) > 0 {
		t.Errorf("it gave up %q", gaveUp)
	}
}

func TestAKeyWithFewValuesIsKeptOrFlagged(t *testing.T) {
	few := func(values, size int) func(int) string {
		return func(i int) string { return fmt.Sprint(i%values, strings.Repeat("x", size)) }
	}
	unique := func(i int) string { return fmt.Sprint("id", i) }
	mixed := func(i int) string {
		if i%10 == 0 || i >= 1000 && i%2 == 0 {
			return unique(i)
		}
		return fmt.Sprint(i % 5)
	}
	for _, c := range []struct {
		name          string
		before, value func(int) string
		spans         int
		kept, flagged bool
	}{
		{"long stack traces", nil, few(10, 20_000), 100, true, false},
		{"values past the limit", nil, few(3, record.MaxValueBytes), 30, false, true},
		{"a closed key that now has few", unique, few(50, 0), 500, false, true},
		{"a closed key with a few ids among its usual values", mixed, mixed, 300, false, false},
		{"a closed key in a quiet window", unique, unique, 60, false, false},
	} {
		x := record.NewExpander(nil)
		if c.before != nil {
			throughIntake(t, x, 1000, 3000, c.before)
		}
		sent := throughIntake(t, x, 0, c.spans, c.value)
		f, left := fit(t, sent, fitOptions{shards: 2}), map[string]int{}
		for i, tr := range f.export() {
			left[c.value(i)]++
			left[valueOf(&tr[0], "k")]--
		}
		kept := true
		for _, n := range left {
			kept = kept && n == 0
		}
		if gaveUp := f.gaveUp()[record.UnknownService]; kept != c.kept || len(gaveUp) > 0 != c.flagged {
			t.Errorf("%s: kept is %v, and it gave up %q", c.name, kept, gaveUp)
		}
	}
}

func TestKeptValuesAreExactWhateverEachWriterKeeps(t *testing.T) {
	var sent []trace
	want, zipf := map[string]int{}, rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 4999)
	for writer := range 6 {
		sent = append(sent, throughIntake(t, record.NewExpander(nil), 10000*writer, 10000*(writer+1), func(int) string {
			value := fmt.Sprint("/route/", zipf.Uint64())
			want[value]++
			return value
		})...)
	}
	r, _, err := fit(t, sent, fitOptions{shards: 3}).Values(record.UnknownService)
	check(t, err)
	counts, exact := r.Counts(0, "k")
	for _, c := range counts {
		if !c.Opaque && int(c.Spans) != want[c.Value] || c.Opaque && 5*int(c.Spans) > len(sent) {
			t.Fatalf("%s has %d spans, want %d", values.Text(c.Pair), c.Spans, want[c.Value])
		}
	}
	if len(counts) < 1000 || !exact {
		t.Errorf("%d values are kept; exact is %v", len(counts), exact)
	}
}

// slot returns three shards' chunks of a service that has a bit of everything, and what places its rows.
func slot() (shards [][][]byte, place func(uint64) values.Place) {
	for shard := range slices.Chunk(plantedTraces("zone", 0.3, 5)[:1500], 500) {
		l, b := values.NewLog(1, 1<<20), span.NewBatch(1<<20)
		for i, t := range shard {
			s := &t[0]
			s.Attrs = append(s.Attrs, span.Attr{Pair: str("again", s.Attrs[1].Value)}, span.Attr{Pair: str(span.KeyEventName, i%2)},
				span.Attr{Pair: span.NewOpaquePair("id", span.TypeInt), Digest: uint64(i)})
			logTrace(l, b, t[:1], []values.Node{{Row: s.Op.Hash, Number: uint32(s.Op.Name[2]), Caller: values.Caller(i % 2)}})
		}
		l.Flush()
		shards = append(shards, [][]byte{slices.Concat(l.Take(0)...)})
	}
	op := span.NewOp("shop", "op", span.KindServer)
	return shards, func(row uint64) values.Place { return values.Place{Row: int(row % 7), Op: op} }
}

func encode(shards [][][]byte, place func(uint64) values.Place, level int) (*values.Counted, []string, []byte, error) {
	var o values.Owner
	for _, chunks := range shards {
		if err := o.Add(chunks); err != nil {
			return nil, nil, nil, err
		}
	}
	c := o.Count(0, level, values.Services{}, place)
	e := values.Encode([]*values.Counted{c})
	words, err := text.Decode(e.Words)
	return c, words, e.Blocks[0], err
}

func TestTheOrderOfShardsChangesNothing(t *testing.T) {
	shards, place := slot()
	_, words, block, _ := encode(shards, place, 0)
	_, otherWords, otherBlock, err := encode([][][]byte{shards[2], nil, shards[0], shards[1]}, place, 0)
	if err != nil || len(block) == 0 || !slices.Equal(words, otherWords) || !slices.Equal(block, otherBlock) {
		t.Errorf("the blocks differ (%v)", err)
	}
}

func TestRungsShrinkAndSayWhatTheyGaveUp(t *testing.T) {
	shards, place := slot()
	previous := 1 << 30
	for level := range values.Levels {
		c, words, block, err := encode(shards, place, level)
		check(t, err)
		size := len(block) + len(strings.Join(words, ""))
		if size > previous || level < values.FirstFlagged && len(c.GaveUp) > 0 || level > values.FirstFlagged && len(c.GaveUp) == 0 {
			t.Errorf("rung %d has %d bytes after %d, and gave up %q", level, size, previous, c.GaveUp)
		}
		table, err := values.Decode(block, values.Dialect{}, values.NewWords(words), nil)
		check(t, err)
		if v := table.Search(0, math.MaxInt64).Judge(table.Class(0, 0, 0, 0), tags("zone", "bad")); level == values.Levels-1 && v.Unknown == "" {
			t.Error("a service without values claims to know them")
		}
		previous = size
	}
}

// use does all that can be done with a table.
func use(t *values.Table) {
	c, row := values.NewComparison(), span.NewRow(span.NewOp("shop", "op", 0), nil)
	c.Add(t, []*span.Row{row, row}, nil)
	c.Failing()
	c.Slow()
	var above *values.ValueSet
	for i := range 24 {
		t.Counts(i/3, "zone")
		class, recipients := t.Class(i/3, span.Status(i%3), 0, 0), make([]values.Recipient, 50)
		for j := 0; j < len(recipients) && t.Bands(class) > 0; j++ {
			recipients[j] = values.Recipient{Band: t.Band(class, 1<<j), Ordinal: uint32(j), Parent: int32(j / 2)}
		}
		above = t.Assign(class, recipients, nil, above)
		above.Fill(7, &span.Span{}, nil)
		v := t.Search(int64(i%2)*1e6, math.MaxInt64).Judge(class, tags("zone", "bad"))
		v.Among(recipients[7].Band, 0, 10)
		v.Holds(above, 7, recipients[7].Band)
	}
}

func FuzzDecode(f *testing.F) {
	shards, place := slot()
	_, words, block, _ := encode(shards, place, 0)
	f.Add(block, "")
	f.Fuzz(func(_ *testing.T, block []byte, word string) {
		if t, err := values.Decode(block, values.Dialect{}, values.NewWords(append(slices.Clip(words[:len(words)-1]), words[len(words)-1]+word)), nil); err == nil {
			use(t)
		}
	})
}

// FuzzChunk checks that a chunk is refused, or gives a block that decodes.
func FuzzChunk(f *testing.F) {
	shards, place := slot()
	f.Add(slices.Concat(shards[0]...), uint8(0))
	f.Fuzz(func(t *testing.T, chunk []byte, level uint8) {
		if _, words, block, err := encode([][][]byte{{chunk}}, place, int(level%values.Levels)); err == nil {
			table, err := values.Decode(block, values.Dialect{}, values.NewWords(words), nil)
			check(t, err)
			use(table)
		}
	})
}

func TestThousandsOfRareKeysStayExact(t *testing.T) {
	td, rng := ptrace.NewTraces(), rand.New(rand.NewPCG(5, 6))
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i := range 20000 {
		s := spans.AppendEmpty()
		s.SetTraceID([16]byte{1, byte(i), byte(i >> 8)})
		s.Attributes().PutInt("tenant", int64(i%40))
		s.Attributes().PutInt(fmt.Sprint("flag.", rng.IntN(3000)), rng.Int64N(2))
	}
	sent := expand(t, record.NewExpander(nil), td)
	f := fit(t, sent, fitOptions{shards: 2})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	for _, tr := range assigned {
		if slices.ContainsFunc(tr[0].Attrs, func(a span.Attr) bool { return a.Opaque }) {
			t.Fatalf("a span has a placeholder: %+v", tr[0].Attrs[1].Pair)
		}
	}
}

// logTrace logs a trace, given its nodes without buckets and statuses.
func logTrace(l *values.Log, b *span.Batch, spans []span.Span, nodes []values.Node) {
	b.Reset()
	b.AddTrace(span.TraceID{}, spans)
	for i := range spans {
		nodes[i].Bucket, nodes[i].Status = hist.Fine(spans[i].Duration()), spans[i].Status
	}
	l.Begin(b, nodes)
	l.Add(b, b.Spans[0].ID, b.Spans, nodes)
}

// Twenty values come in six traces each, and no edge gets enough of them to name one.
func TestValuesThatEveryEdgeLeftOutAreFlagged(t *testing.T) {
	var sent []trace
	for edge := range 3 {
		x := record.NewExpander(nil)
		throughIntake(t, x, 1000, 3000, func(i int) string { return fmt.Sprint("earlier", max(i, 1010)) }) // it names the first
		sent = append(sent, throughIntake(t, x, 40*edge, 40*edge+40, func(i int) string { return fmt.Sprint("user", i%40/2) })...)
	}
	if gaveUp := fit(t, sent, fitOptions{shards: 3}).gaveUp()[record.UnknownService]; len(gaveUp) == 0 {
		t.Errorf("it gave up %q", gaveUp)
	}
}
