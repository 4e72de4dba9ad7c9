package values_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
	"tracefold/internal/tools/workload"
)

func TestEveryRowKeepsItsCounts(t *testing.T) {
	_, sent := generate(workload.Config{Seed: 3, SpansPerSecond: 600, Services: workload.SmallServices, Variant: workload.Incident})
	for _, shards := range []int{1, 40} {
		f := fit(t, sent, fitOptions{shards: shards})
		assigned := f.export()
		wantExact(t, f, sent, assigned)
		for what, got := range map[string]float64{
			"the tenant's plan": possible(sent, assigned, pairOf("tenant.id", "tenant.plan")),
			"the pod's zone":    possible(sent, assigned, pairOf("k8s.pod.name", "cloud.availability_zone")),
		} {
			if !(got >= 0.99) {
				t.Errorf("%d shards: %.3f of the spans have %s", shards, got, what)
			}
		}
	}
}

// throttled is a gateway whose answers of 429 all go to one tenant, and whose operations fail each in its own way.
func throttled() []trace {
	return repeat(6000, func(rng *rand.Rand, i int) trace {
		op, tenant, code := i%3, rng.IntN(30), 200
		if tenant == 7 && rng.IntN(2) == 0 {
			code = 429
		}
		s := made(rng, "gateway", fmt.Sprint("op", op), 5, str("tenant", tenant), str("platform", rng.IntN(40)), integer("size", rng.IntN(50)))
		if code == 200 && rng.IntN(50) == 0 {
			code, s.Status = 500+op, span.StatusError
			s.Attrs = append(s.Attrs, span.Attr{Pair: str("reason", op)})
		}
		s.Attrs = append(s.Attrs, span.Attr{Pair: integer("http.response.status_code", code)})
		return trace{s}
	})
}

func TestNoSpanGetsAValueThatItsRowNeverHad(t *testing.T) {
	sent := throttled()
	f := fit(t, sent, fitOptions{shards: 3})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	for _, keys := range [][2]string{{"http.response.status_code", "tenant"}, {"http.response.status_code", "reason"}} {
		if got := possible(sent, assigned, pairOf(keys[0], keys[1])); got != 1 {
			t.Errorf("%.4f of the pairs of %v are possible", got, keys)
		}
	}
	r, rows, err := f.Values("gateway")
	check(t, err)
	want := countValues(sent)
	for i, row := range rows {
		counts, exact := r.Counts(i, "tenant")
		for _, c := range counts {
			if n := want[rowKey{"gateway", "tenant", false, row.Hash, c.Status}][c.Hash]; int(c.Spans) != n || !exact {
				t.Fatalf("tenant %s of %+v: %d spans, want %d; exact is %v", c.Value, row, c.Spans, n, exact)
			}
		}
		if len(counts) == 0 {
			t.Errorf("%+v has no counts", row)
		}
	}
}

func TestFewCombinationsStayWhole(t *testing.T) {
	// No two of these keys depend on each other, but the three do.
	sent := repeat(3000, func(rng *rand.Rand, _ int) trace {
		a, b := rng.IntN(9), rng.IntN(9)
		return trace{made(rng, "s", "op", 1, str("a", a), str("b", b), str("c", (a+b)%9))}
	})
	if got := possible(sent, fit(t, sent, fitOptions{shards: 2}).export(), func(s *span.Span) [2]string {
		return [2]string{valueOf(s, "a") + valueOf(s, "b"), valueOf(s, "c")}
	}); got != 1 {
		t.Errorf("%.3f of the combinations are possible", got)
	}
}

func TestAQueryStaysUnderItsCaller(t *testing.T) {
	for _, noise := range []int{1, 90} { // with few combinations, and with many
		sent := repeat(4000, func(rng *rand.Rand, i int) trace {
			t := trace{made(rng, "shop", "GET", 50, str("http.route", i%2)),
				made(rng, "shop", "SELECT products", 1, str("db.query.text", i%2), str("a", rng.IntN(noise)), str("b", rng.IntN(noise)))}
			t[1].Parent = t[0].ID
			return t
		})
		f := fit(t, sent, fitOptions{shards: 2})
		assigned := f.export()
		wantExact(t, f, sent, assigned)
		for _, tr := range assigned {
			if route, query := valueOf(&tr[0], "http.route"), valueOf(&tr[1], "db.query.text"); route != query {
				t.Fatalf("noise %d: route %s ran query %s", noise, route, query)
			}
		}
	}
}

func TestCountsStayExactUnderCallersThatAreFolded(t *testing.T) {
	// Each shard sees few enough of the caller's names, and their owner too many.
	sent := repeat(2400, func(rng *rand.Rand, i int) trace {
		t := trace{made(rng, "front", fmt.Sprint("GET /orders/", 1000+i%12), 50), made(rng, "back", "SELECT", 1, str("query", i%12))}
		t[1].Parent = t[0].ID
		return t
	})
	f := fit(t, sent, fitOptions{shards: 4, names: 8})
	got := map[string]int{}
	for _, tr := range f.export() {
		got[valueOf(&tr[1], "query")]++
	}
	for query, n := range got {
		if n != 200 || len(got) != 12 || f.gaveUp()["front"] == nil {
			t.Errorf("query %s came %d times; gave up %q", query, n, f.gaveUp())
		}
	}
}

func TestAnIDMeansOneTrace(t *testing.T) {
	_, sent := generate(workload.Config{Seed: 4, SpansPerSecond: 300, Services: workload.SmallServices, Variant: workload.Incident})
	f, ctx := fit(t, sent, fitOptions{}), context.Background()
	exported, n := map[span.TraceID]*regen.Trace{}, 0
	check(t, regen.Traces(ctx, f.sources(), regen.Query{}, func(tr *regen.Trace) error {
		exported[tr.ID] = tr.Clone()
		return nil
	}))
	for _, q := range []regen.Query{{Limit: 30}, {Errors: true}, {Limit: 30, Tags: []values.Tag{{Key: "client.platform", Value: "ios"}}}} {
		check(t, regen.Traces(ctx, f.sources(), q, func(found *regen.Trace) error {
			looked, err := regen.Lookup(ctx, f.sources(), found.ID, 0, 0)
			if n++; !reflect.DeepEqual(found.Clone(), exported[found.ID]) || !reflect.DeepEqual(looked, exported[found.ID]) {
				t.Fatalf("trace %v differs between a search, a look-up and an export", found.ID)
			}
			return err
		}))
	}
	if n < 60 {
		t.Errorf("only %d traces were compared", n)
	}
}

func TestAnExportedSpanHasItsRow(t *testing.T) {
	sent := repeat(900, func(rng *rand.Rand, i int) trace {
		t := trace{made(rng, "s", "GET", 9, str("url.path", fmt.Sprint([]string{"/orders/", "/users/"}[i%2], 1000+i))),
			made(rng, "s", "GET", 1, str("url.full", fmt.Sprintf("https://host%d/%d", i%3, i)), str(span.DimSampling, "c"))}
		t[1].Parent, t[1].Op = t[0].ID, span.NewOp("s", "GET", span.KindClient)
		t[1].Attrs[1].Hidden = true
		return t
	})
	f, want := fit(t, sent, fitOptions{}), map[uint64]int{}
	for _, tr := range sent {
		want[tr[0].Row.Hash]++
		want[tr[1].Row.Hash]++
	}
	td := ptrace.NewTraces()
	check(t, regen.Traces(context.Background(), f.sources(), regen.Query{}, func(tr *regen.Trace) error {
		regen.OTLP(tr, td)
		return nil
	}))
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	check(t, err)
	got := map[uint64]int{}
	check(t, record.NewExpander(nil).Spans(request, func(_ span.TraceID, s *span.Span) { got[s.Row.Hash]++ }))
	if len(want) != 5 || !reflect.DeepEqual(got, want) {
		t.Errorf("spans by row: %v, want %v", got, want)
	}
}

func tags(list ...string) (tags []values.Tag) {
	for pair := range slices.Chunk(list, 2) {
		tags = append(tags, values.Tag{Key: pair[0], Value: pair[1]})
	}
	return tags
}

// https://github.com/grafana/tempo/issues/7495
func TestASearchFindsAValueThatOneTraceHas(t *testing.T) {
	sent := repeat(200, func(rng *rand.Rand, i int) trace {
		n := min(i, 20)
		s := made(rng, "s", fmt.Sprint("op", i%3), 1, str("tenant", n), integer("number", n), span.NewPair("first", span.TypeBool, string(rune(bit(n == 0)))),
			span.NewPair("list", span.TypeOther, "\x2a\x09\x0a\x03\x0a\x01x\x0a\x02\x18"+string(rune(n))))
		s.Resource = span.NewResource([]*span.Pair{str("pod", n)})
		return trace{s}
	})
	f := fit(t, sent, fitOptions{shards: 3})
	for n := range 20 {
		for _, key := range []string{"tenant", "number", "list", "pod"} {
			found, unknown := f.find(regen.Query{Limit: 20, Tags: tags(key, fmt.Sprint(n))})
			if len(found) != 1 || len(unknown) > 0 || valueOf(&found[0][0], "tenant") != fmt.Sprint(n) || found[0][0].Op.Name != fmt.Sprint("op", n%3) {
				t.Fatalf("%s=%d: found %d traces, and does not know %q", key, n, len(found), unknown)
			}
		}
	}
	if found, _ := f.find(regen.Query{Limit: 20, Tags: tags("first", "true")}); len(found) != 1 {
		t.Errorf("found %d traces by a boolean", len(found))
	}
}

func TestASearchSaysWhatTheModelCannotKnow(t *testing.T) {
	sent := throttled()
	slow := 0
	for i, tr := range sent {
		tr[0].Attrs = append(tr[0].Attrs, span.Attr{Pair: str("request", i)})
		if valueOf(&tr[0], "tenant") == "3" {
			tr[0].End, slow = tr[0].End+int64(10*time.Second), slow+1
		}
	}
	f := fit(t, sent, fitOptions{shards: 2})
	really := func(list []values.Tag) (n int) {
		for _, tr := range sent {
			n += bit(!slices.ContainsFunc(list, func(tag values.Tag) bool { return valueOf(&tr[0], tag.Key) != tag.Value }))
		}
		return n
	}
	for _, c := range []struct {
		tags    []values.Tag
		least   time.Duration
		found   int // -1 for all that were sent
		unknown string
	}{
		{tags: tags("tenant", "7", "http.response.status_code", "429"), found: -1},
		{tags: tags("tenant", "8", "http.response.status_code", "429")},
		{tags: tags("tenant", "8"), found: -1},
		{tags: tags("tenant", "nobody")},
		{tags: tags("no such key", "8")},
		{tags: tags("tenant", "8", "platform", "1", "http.response.status_code", "200"), unknown: values.UnknownTogether},
		{tags: tags("request", "17"), unknown: values.UnknownValue("request")},
		{tags: tags("tenant", "8", "http.response.status_code", "200"), least: 5 * time.Millisecond, unknown: values.UnknownDuration},
		{tags: tags("tenant", "3"), least: time.Second, found: slow},
	} {
		if c.found < 0 {
			c.found = really(c.tags)
		}
		found, unknown := f.find(regen.Query{Limit: 1000, Tags: c.tags, MinDuration: c.least})
		if slices.Sort(unknown); len(found) != c.found || fmt.Sprint(slices.Compact(unknown)) != "["+c.unknown+"]" {
			t.Errorf("%v from %v: found %d, want %d; does not know %q", c.tags, c.least, len(found), c.found, unknown)
		}
	}
}

func TestTypesRemaindersAndRepeatedEvents(t *testing.T) {
	sent := repeat(4000, func(rng *rand.Rand, i int) trace {
		user := str("user", i)
		if i%4 == 0 {
			user = str("user", "frequent")
		}
		pairs := []*span.Pair{user, span.NewOpaquePair("size", span.TypeInt),
			[]*span.Pair{integer("mixed", -7), str("mixed", "-7"), str("mixed", ""), span.NewPair("mixed", span.TypeBool, "\x01"),
				span.NewPair("mixed", span.TypeDouble, "\x00\x00\x00\x00\x00\x00\xf8\x3f"), span.NewPair("mixed", span.TypeOther, "\x2a\x04\x0a\x02\x18\x05")}[i%6]}
		for event := range rng.IntN(4) {
			pairs = append(pairs, str(span.KeyEventName, event))
		}
		rng.Shuffle(len(pairs), func(a, b int) { pairs[a], pairs[b] = pairs[b], pairs[a] })
		return trace{made(rng, "s", "op", 1, pairs...)}
	})
	f := fit(t, sent, fitOptions{shards: 2})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	got := map[string]int{}
	for _, tr := range assigned {
		for _, key := range []string{"user", "size", "mixed"} {
			got[fmt.Sprintf("%s %#v", key, values.Value(lookup(&tr[0], key)).AsRaw())]++
		}
	}
	want := map[string]int{`user "frequent"`: 1000, `user "[tracefold: other string]"`: 3000, `size "[tracefold: other int]"`: 4000,
		`mixed -7`: 667, `mixed "-7"`: 667, `mixed ""`: 667, `mixed true`: 667, `mixed 1.5`: 666, `mixed []interface {}{5}`: 666}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
