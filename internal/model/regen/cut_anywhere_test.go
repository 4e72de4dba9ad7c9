package regen_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// cutter fits traces as two regions' edges do, in two models each, and answers their asks as the center does.
type cutter struct {
	*rand.Rand
	parts  [2][2][][]span.Span // by region, model and trace
	budget model.Budget
}

// add adds a trace. where gives each span's region and model.
func (c *cutter) add(spans []span.Span, where func(i int) (region, model int)) {
	var parts [2][2][]span.Span
	for i, s := range spans {
		region, model := where(i)
		parts[region][model] = append(parts[region][model], s)
	}
	for i := range 4 {
		c.parts[i/2][i%2] = append(c.parts[i/2][i%2], parts[i/2][i%2])
	}
}

func (c *cutter) sources(t *testing.T) (sources []regen.Source) {
	cfg := model.Config{CrossRegion: true, Withhold: true, TimedSpans: timedSpans}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var reserves [][]byte
	var asks []stitch.Ask
	for region, models := range c.parts {
		f := model.NewFitter(cfg)
		for _, traces := range models {
			for i, spans := range traces {
				f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
			}
			next := f.Next()
			file, reserve, err := new(model.Link).Finish(cfg, c.budget, f.Seal())
			check(err)
			m, err := model.Open(file)
			check(err)
			ask, err := m.Ask()
			check(err)
			sources, reserves, asks, f = append(sources, regen.Source{Region: fmt.Sprint(region), Model: m}), append(reserves, reserve), append(asks, ask), next
		}
	}
	for i := range sources {
		var err error
		sources[i].Answered, _, err = model.Exchange(reserves[i], asks...)
		check(err)
	}
	return sources
}

// link is a span of a chain.
type link struct {
	service string
	kind    span.Kind
}

// chain returns spans of which each lies within the one before, and all have a tenant.
func (c *cutter) chain(tenant span.Attr, links ...link) (spans []span.Span) {
	end, length := epoch.UnixNano()+2e9+c.Int64N(50e9), math.Exp(18+0.7*c.NormFloat64())
	for i, l := range links {
		s := span.Span{ID: uint64(i + 1), Parent: uint64(i), Start: end - int64(length), End: end, Op: span.NewOp(l.service, "op", l.kind),
			Resource: span.NewResource(nil), Attrs: []span.Attr{tenant}, Flags: span.RemoteParent}
		s.Derive()
		share := 0.6 + 0.3*c.Float64()
		spans, end, length = append(spans, s), end-int64(length*(0.95-share)), length*share
	}
	return spans
}

func tenantOf(n int) span.Attr {
	return span.Attr{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", n))}
}

func tenantIn(attrs []span.Attr) span.Attr {
	return attrs[slices.IndexFunc(attrs, func(a span.Attr) bool { return a.Key == "tenant" })]
}

// requireWhole holds regenerated chains to the gates: 99% are whole, 99% of children have their parent's tenant, and in timed trees 97% lie within it.
func requireWhole(t *testing.T, got []*regen.Trace, sent, size int) {
	whole, mixed, outside, children := 0, 0, 0, sent*(size-1)
	for _, tr := range got {
		if len(tr.Spans) != size {
			continue
		}
		whole++
		for i, s := range tr.Spans[1:] {
			parent := tr.Spans[i]
			if a, b := tenantIn(s.Attrs), tenantIn(parent.Attrs); !a.Opaque && !b.Opaque && a.Value != b.Value {
				mixed++
			}
			if timedSpans == 0 && (s.Start < parent.Start || s.End > parent.End) {
				outside++
			}
		}
	}
	if 100*whole < 99*sent || 100*mixed > children || 100*outside > 3*children {
		t.Errorf("%d of %d traces are whole; of %d children, %d have another tenant than their parent, and %d lie outside it", whole, sent, children, mixed, outside)
	}
}

func TestHoweverATraceIsCutAChildHasItsParentsTenantAndLiesWithinIt(t *testing.T) {
	const n = 300
	server, client, internal := span.KindServer, span.KindClient, span.KindInternal
	for name, links := range map[string][]link{
		"task":    {{"web", server}, {"web", internal}},
		"call":    {{"web", client}, {"back", server}},
		"request": {{"web", server}, {"web", client}, {"back", server}, {"back", client}},
	} {
		for cut := range 2 << len(links) { // a bit for each span that is late, and one if the callee is in another region
			t.Run(fmt.Sprintf("%s %05b", name, cut), func(t *testing.T) {
				c := cutter{Rand: rand.New(rand.NewPCG(1, uint64(cut)))}
				for range n {
					c.add(c.chain(tenantOf(c.IntN(20)), links...), func(i int) (region, model int) {
						if links[i].service == "back" {
							region = cut >> len(links)
						}
						return region, cut >> i & 1
					})
				}
				requireWhole(t, traces(t, c.sources(t), regen.Query{}), n, len(links))
			})
		}
	}
}

func TestALoopWithALateServiceIsWhole(t *testing.T) {
	const n = 100
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for range n {
		var spans []span.Span
		for page := range int64(10) {
			for i, l := range []link{{"worker", span.KindConsumer}, {"worker", span.KindClient}, {"api", span.KindServer}, {"planner", span.KindServer}, {"planner", span.KindProducer}} {
				s := sp("op", l.kind, uint64(len(spans)+1), uint64(len(spans)), 1000+60*page+int64(i), 1050+60*page-int64(i))
				s.Op, s.Attrs = span.NewOp(l.service, "op", l.kind), []span.Attr{tenantOf(0)}
				s.Derive()
				spans = append(spans, s)
			}
		}
		c.add(spans, func(i int) (region, model int) { return 0, i % 5 / 3 })
	}
	if got := len(traces(t, c.sources(t), regen.Query{})); got != n {
		t.Errorf("%d traces regenerate as %d", n, got)
	}
}

// Intake leaves out the text of a value's first uses, once its key has had many.
func TestAChildHasItsParentsTenantAmongMany(t *testing.T) {
	for _, tenants := range []int{10, 1000} {
		c, uses := cutter{Rand: rand.New(rand.NewPCG(1, 2))}, map[int]int{}
		for range 6 * tenants {
			n := c.IntN(tenants)
			tenant := tenantOf(n)
			if uses[n]++; len(uses) > 160 && uses[n] <= 2 {
				tenant = span.Attr{Pair: span.NewOpaquePair("tenant", span.TypeString), Digest: span.Digest(tenant.Hash)}
			}
			c.add(c.chain(tenant, link{"web", span.KindServer}, link{"web", span.KindClient}, link{"back", span.KindServer}), func(int) (region, model int) { return 0, 0 })
		}
		requireWhole(t, traces(t, c.sources(t), regen.Query{}), 6*tenants, 3)
	}
}

// Each endpoint runs its own statements. The next window is busy, and is in the same model.
func TestNoPairOfCallerAndStatementIsInvented(t *testing.T) {
	for name, draw := range map[string]func(r *rand.Rand, i int) (endpoint, statement int){
		"one each": func(_ *rand.Rand, i int) (int, int) { return i % 2, i % 2 },
		"several":  func(r *rand.Rand, i int) (int, int) { return i % 2, i%2*2 + r.IntN(2) },
		"shared":   func(_ *rand.Rand, i int) (int, int) { return i % 3, i % 3 / 2 },
		"a rare one": func(r *rand.Rand, i int) (int, int) {
			if i%500 == 0 {
				return 1, 2
			}
			return 0, r.IntN(2)
		},
	} {
		for _, spans := range []int{10, 40, 120, 1000, 10_000} {
			f, r, sent, invented := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[[2]string]bool{}, 0
			for i := range spans/2 + 600 {
				endpoint, statement := draw(r, i)
				at := int64(1000 + 60_000*min(i/(spans/2), 1))
				root, query := sp(fmt.Sprint("GET /", endpoint), span.KindServer, 1, 0, at, at+9), sp("SELECT", span.KindClient, 2, 1, at+1, at+5)
				query.Attrs = []span.Attr{{Pair: span.NewPair("db.query.text", span.TypeString, fmt.Sprint("SELECT ", statement))},
					{Pair: span.NewPair("rows", span.TypeString, fmt.Sprint(r.IntN(90)))}, {Pair: span.NewPair("thread", span.TypeString, fmt.Sprint(r.IntN(90)))}}
				sent[[2]string{root.Op.Name, query.Attrs[0].Value}] = true
				f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{root, query})
			}
			for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
				for _, a := range tr.Spans[1].Attrs {
					if a.Key == "db.query.text" && !sent[[2]string{tr.Spans[0].Op.Name, a.Value}] {
						invented++
					}
				}
			}
			if invented > 0 {
				t.Errorf("%s, %d spans: %d statements are under an endpoint that never ran them", name, spans, invented)
			}
		}
	}
}

func TestABurstInALargeTraceStaysWhereItWas(t *testing.T) {
	if timedSpans < 0 {
		t.Skip("no tree is timed")
	}
	const n = 20_000
	spans := []span.Span{sp("import", span.KindInternal, 1, 0, 4900, 55_100)}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(n) {
		end := int64(5000 + 50_000*i/n)
		s := sp([]string{"INSERT", "SELECT"}[i%2], span.KindClient, uint64(2+i), 1, end-2, end)
		if end >= 35_000 && end < 40_000 {
			s.Status = span.StatusError
		}
		spans = append(spans, s)
	}
	f := model.NewFitter(model.Config{})
	f.AddTrace(span.TraceID{1}, spans)
	near := 0
	for _, s := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{})[0].Spans {
		if end := time.Unix(0, s.End).Sub(epoch); s.Status == span.StatusError && end > 34*time.Second && end < 41*time.Second {
			near++
		}
	}
	if near != n/10 {
		t.Errorf("%d of %d failures are within a second of their burst", near, n/10)
	}
}

// Each region gets one span of each trace. In the second case whole traces follow, as they do on a shard that has just started.
func TestASpanThatIsAloneInItsModelKeepsItsTenant(t *testing.T) {
	for _, whole := range []int{0, 100} {
		near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
		for i := range 100 + whole {
			id, spans := span.TraceID{1, byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, 10_000, 10_010), sp("server", span.KindServer, 2, 1, 10_001, 10_002+int64(i%5))}
			for j := range spans {
				spans[j].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", i%7))}}
			}
			if i < 100 {
				near.AddTrace(id, spans[:1])
				spans = spans[1:]
			}
			far.AddTrace(id, spans)
		}
		mixed := 0
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
			if tr.Spans[0].Attrs[0].Value != tr.Spans[1].Attrs[0].Value {
				mixed++
			}
		}
		if mixed > 0 {
			t.Errorf("with %d whole traces, %d servers have another tenant than their clients", whole, mixed)
		}
	}
}

// A fragment's model does not know its caller.
func TestALateStatementIsUnderItsOwnEndpoint(t *testing.T) {
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range 300 {
		endpoint := fmt.Sprint(c.IntN(2))
		spans := []span.Span{sp(endpoint, span.KindServer, 1, 0, 1000, 1009), sp("SELECT", span.KindClient, 2, 1, 1001, 1003), sp("SELECT", span.KindClient, 3, 1, 1004, 1008)}
		for j, statement := range []string{"BEGIN", endpoint} {
			spans[1+j].Attrs = []span.Attr{{Pair: span.NewPair("db.query.text", span.TypeString, statement)}}
		}
		c.add(spans, func(j int) (region, model int) { return 0, j / 2 * (i % 2) })
	}
	for _, tr := range traces(t, c.sources(t), regen.Query{}) {
		for _, s := range tr.Spans[1:] {
			if statement := s.Attrs[0].Value; statement != "BEGIN" && statement != tr.Spans[0].Op.Name {
				t.Fatalf("statement %s is under endpoint %s", statement, tr.Spans[0].Op.Name)
			}
		}
	}
}
