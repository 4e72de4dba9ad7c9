package regen_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestABriefValueRegeneratesWhenItOccurred(t *testing.T) { checkBriefValue(t, 1, "back") }

func TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred(t *testing.T) {
	checkBriefValue(t, 3, "back")
}

func TestABriefValueOfTwoServicesRegeneratesWhenItOccurred(t *testing.T) {
	checkBriefValue(t, 1, "back", "cart")
}

func TestABriefValueOfFewRequestsRegeneratesWhenItOccurred(t *testing.T) {
	checkBriefValue(t, 100, "back")
}

// checkBriefValue gives a value to one request in so many, for 20 s.
func checkBriefValue(t *testing.T, oneIn int, services ...string) {
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 6000 {
		at, value := time.Second/20+time.Duration(i)*9990*time.Microsecond, "off"
		if at < 20*time.Second && i%oneIn == 0 {
			value = "on"
		}
		spans := request(r, at, "op", "a", false)
		spans[1].Op = span.NewOp(services[i%len(services)], "op", span.KindServer)
		spans[1].Attrs = append(slices.Clip(spans[1].Attrs), span.Attr{Pair: span.NewPair("fallback", span.TypeString, value)})
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
	}
	all, far := 0, 0
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		for _, s := range tr.Spans {
			if hasTenant(&s.Span, "on") {
				if all++; time.Unix(0, s.End).Sub(epoch) > 25*time.Second {
					far++
				}
			}
		}
	}
	if all == 0 {
		t.Error("no span has the value")
	} else if far > 0 {
		t.Errorf("%d of the %d spans with the value are over 5 s from when it occurred", far, all)
	}
}

func TestASpanWithValuesThatNeverMetIsFlagged(t *testing.T) {
	f, r, sent := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for i := range 2000 {
		step := sp("step", span.KindInternal, 2, 1, 1001, 1002)
		for _, key := range []string{"a", "b"} {
			step.Attrs = append(step.Attrs, span.Attr{Pair: span.NewPair(key, span.TypeString, strconv.Itoa(r.IntN(90)))})
		}
		sent[step.Attrs[0].Hash+step.Attrs[1].Hash] = true
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1003), step})
	}
	invented := 0
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		if tr.Spans[0].Unpaired {
			t.Fatal("a span without attributes is flagged")
		}
		if s := tr.Spans[1]; !s.Unpaired && !sent[s.Attrs[0].Hash+s.Attrs[1].Hash] {
			invented++
		}
	}
	if invented > 0 {
		t.Errorf("%d spans pair values that never met, with no flag", invented)
	}
}

// manyLoneSpans gives so many values to one end of some traces, whose two spans are in different regions, that a shard cannot keep all those of lone roots.
func (c *cutter) manyLoneSpans(n, end int, links ...link) {
	for range n {
		spans := c.chain(tenantOf(c.IntN(20)), links...)
		for key := range 30 {
			spans[end].Attrs = append(spans[end].Attrs, span.Attr{Pair: span.NewPair("x"+strconv.Itoa(key), span.TypeString, strconv.Itoa(c.IntN(2)))})
		}
		c.add(spans, func(i int) (region, model int) { return i, 0 })
	}
}

const busyLone, quietLone = 4000, 300

// checkManyLoneSpans lets no trace of a quiet service mix its tenants or be flagged because of a busy one. It returns all traces without a flag.
func checkManyLoneSpans(t *testing.T, end int, links ...link) []*regen.Trace {
	testenv.Long(t)
	const busy, quiet = busyLone, quietLone
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	c.manyLoneSpans(busy, end, links...)
	for range quiet {
		c.add(c.chain(tenantOf(c.IntN(20)), link{"cron", span.KindClient}, link{"mail", span.KindServer}), func(i int) (region, model int) { return i, 0 })
	}
	got := traces(t, c.sources(t), regen.Query{})
	if len(got) > (busy+quiet)*101/100 {
		t.Errorf("%d traces regenerate as %d", busy+quiet, len(got))
	}
	if whole := slices.DeleteFunc(slices.Clone(got), func(tr *regen.Trace) bool { return len(tr.Spans) != 2 }); len(whole) < (busy+quiet)*99/100 {
		t.Errorf("%d of %d traces are whole, flagged or not", len(whole), busy+quiet)
	}
	got = slices.DeleteFunc(got, anyFlagged)
	requireWhole(t, ofCron(got), quiet, 2)
	return got
}

func ofCron(all []*regen.Trace) []*regen.Trace {
	return slices.DeleteFunc(slices.Clone(all), func(tr *regen.Trace) bool { return tr.Spans[0].Op.Service != "cron" })
}

func TestManySpansThatAreAloneInTheirRegionCostOthersNothing(t *testing.T) {
	for end := range 2 {
		checkManyLoneSpans(t, end, link{"web", span.KindClient}, link{"back", span.KindServer})
	}
}

func TestManySpansThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged(t *testing.T) {
	for end := range 2 {
		got := checkManyLoneSpans(t, end, link{"web", span.KindClient}, link{"back", span.KindServer})
		requireWhole(t, got, busyLone+quietLone, 2) // a client or a fragment has room for so many, so none is flagged
	}
}

func TestManyRootsThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged(t *testing.T) {
	got := checkManyLoneSpans(t, 0, link{"web", span.KindServer}, link{"back", span.KindServer})
	requireWhole(t, got, len(got), 2)
}

func TestABusyServiceWhoseValuesChangeOverCostsOthersNothing(t *testing.T) {
	testenv.Long(t)
	const busy, quiet = 4000, 300
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range busy {
		spans := c.chain(attrOf("team", 0), link{"web", span.KindServer}, link{"web", span.KindInternal})
		for key := range 30 {
			spans[1].Attrs = append(spans[1].Attrs, attrOf("x"+strconv.Itoa(key), min(i/20, 1)))
		}
		c.add(spans, func(int) (region, model int) { return 0, 0 })
	}
	for range quiet {
		c.add(c.chain(attrOf("tenant", c.IntN(20)), link{"cron", span.KindClient}, link{"mail", span.KindServer}), func(i int) (region, model int) { return i, 0 })
	}
	requireWhole(t, ofCron(slices.DeleteFunc(traces(t, c.sources(t), regen.Query{}), anyFlagged)), quiet, 2)
}
