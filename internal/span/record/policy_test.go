package record

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// send passes batches of 500 spans through x, and returns all that came out.
func send(t *testing.T, x *Expander, b *builder, service string, n int, fill func(int, ptrace.Span)) (out []span.Span) {
	for ; n > 0; n -= 500 {
		out = append(out, spansOf(t, x, marshal(b.traces(service, min(n, 500), fill)))...)
	}
	return out
}

func withValue(value func(i int) string) func(int, ptrace.Span) {
	return func(i int, s ptrace.Span) { s.Attributes().PutStr("k", value(i)) }
}

// values counts the values of "k", with the opaque ones under "".
func values(spans []span.Span) map[string]int {
	counts := map[string]int{}
	for _, s := range spans {
		counts[attrOf(s, "k").Value]++
	}
	return counts
}

func TestEveryValueOfAKeyWithFewIsKept(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	x, b := NewExpander(nil), new(builder)
	for name, value := range map[string]func(i int) string{
		"in turn":   func(i int) string { return fmt.Sprint("turn", i%MaxValuesPerKey) },
		"at random": func(int) string { return fmt.Sprint("random", r.IntN(MaxValuesPerKey)) },
		"most just once": func(i int) string {
			if i%20 == 0 {
				return fmt.Sprint("rare", i)
			}
			return "usual"
		},
		"long statements": func(int) string { return fmt.Sprintf("SELECT %0*d", 4000, r.IntN(300)) },
		"stack traces":    func(int) string { return fmt.Sprintf("at %0*d", 10_000, r.IntN(40)) },
		"the longest":     func(i int) string { return fmt.Sprintf("%0*d", MaxValueBytes*(i%100/99), 7) },
	} {
		if opaque := values(send(t, x, b, name, 8000, withValue(value)))[""]; opaque > 0 {
			t.Errorf("%s: %d values were opaque", name, opaque)
		}
	}
}

func TestUniqueAndOversizedValuesAreOpaque(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	spans := send(t, x, b, "ids", 20_000, withValue(func(i int) string { return fmt.Sprint("id", i) }))
	digests := map[uint64]bool{}
	for _, s := range spans {
		if a := attrOf(s, "k"); a.Opaque {
			digests[a.Digest] = true
		}
	}
	if want := 20_000 - MaxValuesPerKey; len(digests) < want-3 || len(digests) > want || len(x.encoder.entries.starts[kindPair]) > 2 {
		t.Errorf("%d distinct digests, want %d; %d codes", len(digests), want, len(x.encoder.entries.starts[kindPair]))
	}
	spans = send(t, x, b, "large", 10, withValue(func(int) string { return strings.Repeat("x", MaxValueBytes+1) }))
	if a, z := attrOf(spans[0], "k"), attrOf(spans[9], "k"); !a.Opaque || a != z {
		t.Errorf("got %+v and %+v", a, z)
	}
	spans = send(t, x, b, "bodies", 1000, withValue(func(i int) string { return fmt.Sprintf("%04000d", i) }))
	if kept := 1000 - values(spans)[""]; kept*4000 > unrepeatedBytes {
		t.Errorf("%d long unique values were kept", kept)
	}
}

func TestEveryUseOfAValueThatFollowsIDsCanBeCounted(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	send(t, x, b, "s", 2*MaxValuesPerKey, withValue(func(i int) string { return fmt.Sprint("id", i) }))
	spans, want := send(t, x, b, "s", 1000, withValue(func(int) string { return "hot" })), span.NewPair("k", span.TypeString, "hot")
	for _, s := range spans {
		if a := attrOf(s, "k"); a.Hash != want.Hash && a.Digest != span.Digest(want.Hash) {
			t.Fatalf("a use has the value %q and the digest %x", a.Value, a.Digest)
		}
	}
	if named := values(spans)["hot"]; named < 950 {
		t.Errorf("%d uses have the value", named)
	}
}

func TestPayloadsDoNotCostOtherKeysTheirFirstUses(t *testing.T) {
	t.Parallel()
	x, b := NewExpander(nil), new(builder)
	for service := range allUnrepeatedBytes/unrepeatedBytes + 20 {
		send(t, x, b, fmt.Sprint("s", service), 16, func(i int, s ptrace.Span) { s.Attributes().PutStr("body", fmt.Sprintf("%016000d", i)) })
	}
	if got := values(send(t, x, b, "db", 50, withValue(func(i int) string { return fmt.Sprintf("%01000d", i) }))); got[""] > 0 {
		t.Errorf("%d of 50 statements were opaque", got[""])
	}
}

func TestVeryLongValuesAreBoundedThoughOneRepeats(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	got := values(send(t, x, b, "s", 400, withValue(func(i int) string { return fmt.Sprintf("%020000d", max(i, 3)) })))
	if kept := len(got) - 1; kept*20_000 > repeatedBytes || kept < 100 {
		t.Errorf("%d values were kept", kept)
	}
}

func TestAResourceSaysWhenItLostSomething(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	for size, short := range map[int]bool{10_000: false, 2 * MaxResourceBytes: true} {
		td := b.traces("s", 1, func(int, ptrace.Span) {})
		resourceOf(td).PutStr("command", strings.Repeat("x", size))
		resourceOf(td).PutStr("version", "1")
		r := spansOf(t, x, marshal(td))[0].Resource
		if r.Short != short || r.Attrs[0].Opaque != short || r.Attrs[1].Value != "1" {
			t.Errorf("with %d bytes it is short: %v, and opaque: %v", size, r.Short, r.Attrs[0].Opaque)
		}
	}
}

func TestAValueThatRepeatsOnlyInItsTraceGetsNoCode(t *testing.T) {
	x := NewExpander(nil)
	send(t, x, new(builder), "s", 20_000, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{byte(i / 10), byte(i / 2560)})
		s.Attributes().PutInt("k", int64(i/10))
	})
	if n := len(x.encoder.entries.starts[kindPair]); n > 2 {
		t.Errorf("%d codes", n)
	}
}

func TestALongTraceGetsCodes(t *testing.T) {
	x := NewExpander(nil)
	send(t, x, new(builder), "s", 2000, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{1})
		s.Attributes().PutInt("k", int64(i%10))
	})
	if codes := x.encoder.entries.starts; len(codes[kindPair]) != 10 || len(codes[kindOp]) != 1 {
		t.Errorf("codes: %v", codes)
	}
}

func TestAKeyWithAFewValuesAtATimeIsNotClosedByItsPast(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	for minute := range 40 {
		burst, n := minute >= 10 && minute < 20, 100
		if burst {
			n = 1000
		}
		opaque := values(send(t, x, b, "jobs", n, func(i int, s ptrace.Span) {
			s.SetEndTimestamp(pcommon.Timestamp(1e18 + minute*60e9))
			s.Attributes().PutStr("k", fmt.Sprint("job", i))
		}))[""]
		if burst && minute > 10 && opaque != n-firstValues || (minute < 10 || minute >= 28) && opaque > 0 {
			t.Errorf("minute %d: %d of %d values were opaque", minute, opaque, n)
		}
	}
}

func TestAHotTenantAmongTenThousandIsKept(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(3, 4))
	x, b := NewExpander(nil), new(builder)
	tenant := func(int) string { return fmt.Sprint("tenant", r.IntN(10_000)) }
	send(t, x, b, "s", 50_000, withValue(tenant))
	for round := range 5 { // each becomes hot long after the key was closed
		hot, sent := fmt.Sprint("hot", round), 0
		got := values(send(t, x, b, "s", 20_000, withValue(func(i int) string {
			if r.IntN(100) > 0 {
				return tenant(i)
			}
			sent++
			return hot
		})))
		if got[hot] < sent-15 || got[""] < 18_000 {
			t.Errorf("%s was kept in %d spans of %d, and %d spans were opaque", hot, got[hot], sent, got[""])
		}
	}
}

func TestAnOffenderIsBoundedAndHarmsNoOtherService(t *testing.T) {
	t.Parallel()
	for name, offend := range map[string]func(b *builder) ptrace.Traces{
		"unique names": func(b *builder) ptrace.Traces {
			return b.traces("bad", 500, func(i int, s ptrace.Span) { s.SetName(fmt.Sprint("GET /orders/", i)) })
		},
		"names that each repeat": func(b *builder) ptrace.Traces {
			return b.traces("bad", 500, func(i int, s ptrace.Span) { s.SetName(fmt.Sprintf("%0600d", i/5)) })
		},
		"values that each repeat": func(b *builder) ptrace.Traces {
			return b.traces("bad", 500, withValue(func(i int) string { return fmt.Sprintf("%0600d", i/5) }))
		},
		"unique keys": func(b *builder) ptrace.Traces {
			return b.traces("bad", 500, func(i int, s ptrace.Span) { s.Attributes().PutInt(fmt.Sprint("key", i), 1) })
		},
		"unique resources": func(b *builder) ptrace.Traces {
			td := ptrace.NewTraces()
			for range 250 {
				one := b.traces("bad", 2, func(int, ptrace.Span) {})
				resourceOf(one).PutStr("service.version", "1.0")
				resourceOf(one).PutStr("process.id", fmt.Sprintf("%0100d", b.spans))
				one.ResourceSpans().MoveAndAppendTo(td.ResourceSpans())
			}
			return td
		},
	} {
		t.Run(name, func(t *testing.T) {
			x, b := NewExpander(nil), new(builder)
			var last []span.Span
			for i := range 60 {
				td := offend(b)
				if last = spansOf(t, x, marshal(td)); i%20 == 19 {
					compare(t, expand(t, x, marshal(td)), oracle(td)) // names stay exact
				}
			}
			if used := dictionaryBytes - x.encoder.free; used > serviceQuota || x.encoder.policy.size > 1<<20 {
				t.Errorf("the offender has %d bytes of the dictionary and %d of state", used, x.encoder.policy.size)
			}
			if attrs := last[0].Resource.Attrs; len(attrs) > 0 && (!attrs[0].Opaque || attrs[1].Value != "1.0" || last[0].Resource != last[499].Resource) {
				t.Errorf("the resource became %+v %+v", attrs[0], attrs[1])
			}
			before := len(x.encoder.entries.starts[kindPair])
			got := values(send(t, x, b, "good", 3000, withValue(func(i int) string { return fmt.Sprint("v", i%300) })))
			if coded := len(x.encoder.entries.starts[kindPair]) - before; got[""] > 0 || coded != 300 {
				t.Errorf("the other service has %d opaque values and %d codes", got[""], coded)
			}
		})
	}
}

func TestLongFrequentValuesPastTheQuotaAreOpaque(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	fill := withValue(func(i int) string { return fmt.Sprintf("%03000d", i/5) })
	send(t, x, b, "s", 5000, fill)
	if got := values(send(t, x, b, "s", 500, fill)); got[""] != 500 {
		t.Errorf("%d of 500 were opaque", got[""])
	}
}

func TestAFullDictionaryCostsOnlyBytesAndIsReplaced(t *testing.T) {
	x := NewExpander(nil)
	x.encoder.free, x.encoder.resourceBytes = 0, sureResourceBytes
	td := everything()
	for range 3 {
		compare(t, expand(t, x, marshal(td)), oracle(td))
	}
	if x.encoder.all.used != 0 {
		t.Errorf("%d entries", x.encoder.all.used)
	}
	x.encoder.started = x.encoder.started.Add(-2 * fullGenerationAge)
	if x.encoder.Append(nil, must(x.parser.Traces(marshal(td))), false); x.encoder.all.used == 0 {
		t.Error("no new dictionary was started")
	}
}

func TestAMillionServicesAreBounded(t *testing.T) {
	t.Parallel()
	p := newPolicy()
	for service := range uint64(1_000_000) {
		p.use(service)
		p.judge(p.state(1), service, 0, 0)
	}
	if p.size > policyBytes/2+2<<10 || len(p.services)+len(p.idle) > 200_000 {
		t.Errorf("%d bytes, %d services", p.size, len(p.services)+len(p.idle))
	}
}
