package regen_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/fidelity"
)

// script writes one trace, with times in milliseconds.
type script struct {
	*rand.Rand
	spans []span.Span
}

// add appends a span and returns its id. end sets the rest.
func (s *script) add(name string, parent uint64) uint64 {
	s.spans = append(s.spans, sp(name, span.KindInternal, uint64(len(s.spans)+1), parent, 0, 0))
	return uint64(len(s.spans))
}

func (s *script) end(id uint64, start, end float64) {
	at := epoch.UnixNano() + int64(30*time.Second)
	s.spans[id-1].Start, s.spans[id-1].End = at+int64(start*1e6), at+int64(end*1e6)
}

func (s *script) around(median, sigma float64) float64 {
	return median * math.Exp(sigma*s.NormFloat64())
}

// chain is a server that calls the next of the services, each on a host with its own clock.
func (s *script) chain(services string, parent uint64, start float64, skew func() float64) (end float64) {
	server, clock := s.add(services[:1], parent), skew()
	end = start + s.around(1, 0.5)
	if len(services) > 1 {
		client, from := s.add(services[:2], server), end
		end = s.chain(services[1:], client, from+0.2, skew) + 0.2
		s.end(client, from+clock, end+clock)
	}
	end += s.around(1, 1)
	s.end(server, start+clock, end+clock)
	return end
}

// fanOut is four parallel calls, and then one more.
func (s *script) fanOut(median, sigma float64, clock func(float64) float64) {
	root, end := s.add("root", 0), s.Float64()
	start := end
	for i, name := range []string{"a", "b", "b", "b", "b"} {
		from := start + 0.1 + 0.01*float64(i)
		if i == 4 {
			from = end + 0.1
		}
		to := from + s.around(median, sigma)
		s.end(s.add(name, root), clock(from), clock(to))
		end = max(end, to)
	}
	s.end(root, clock(start), clock(end+0.1))
}

// proxy is some nested spans around a call that ends with the answer's headers. At times the server streams on, and they wait for it.
func (s *script) proxy(wrappers int) {
	for i := range wrappers {
		s.add("wrapper"[i:], uint64(i))
	}
	call, headers := s.add("call", uint64(wrappers)), 1+s.around(1, 0.4)
	end := headers - 0.1
	if s.IntN(15) == 0 {
		end += s.around(50, 1)
	}
	s.end(call, 0.5, headers)
	s.end(s.add("server", call), 0.7, end)
	end = max(end, headers)
	for i := wrappers; i > 0; i-- {
		end += s.around(0.1, 0.5)
		s.end(uint64(i), 0.1*float64(i), end)
	}
}

// relay is a span that calls the next of the names, and at times an outside host, and does next to nothing itself.
func (s *script) relay(names string, parent uint64, start float64) (end float64) {
	id := s.add(names[:1], parent)
	if end = start + 0.01; len(names) > 1 {
		end = s.relay(names[1:], id, end)
	}
	if s.IntN(3) > 0 {
		from := end + 0.01
		end = from + s.around(30, 1)
		s.end(s.add("outside", id), from, end)
	}
	s.end(id, start, end+0.01)
	return end + 0.01
}

// fitScript fits 5,000 traces.
func fitScript(t *testing.T, write func(*script)) system {
	s, f := &script{Rand: rand.New(rand.NewPCG(1, 2))}, model.NewFitter(model.Config{})
	sent := fidelity.NewTally(fidelity.Options{Window: time.Minute})
	for i := range 5000 {
		s.spans = s.spans[:0]
		write(s)
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, s.spans)
		var spans []fidelity.Span
		for _, one := range s.spans {
			spans = append(spans, fidelity.Span{Span: one, Region: "r0"})
		}
		sent.AddTrace(spans)
	}
	return system{[]regen.Source{seal(t, "r0", f, model.Budget{})}, sent}
}

func TestTimingGatesHoldInHardCases(t *testing.T) {
	testenv.Long(t)
	exact := func(ms float64) float64 { return ms }
	for name, c := range map[string]struct {
		measure string
		gate    float64
		write   func(*script)
	}{
		"clocks off by about a call": {"critical_path", 0.03, func(s *script) {
			s.chain("abcde", 0, 0, func() float64 { return 2 * s.NormFloat64() })
		}},
		"a clock off by seconds": {"critical_path", 0.03, func(s *script) {
			s.chain("abcde", 0, 0, func() float64 { return []float64{0, 0, 0, 0, 2000, -2000}[s.IntN(6)] })
		}},
		"a clock of milliseconds": {"overlapping", 0.01, func(s *script) {
			if s.IntN(10) == 0 {
				s.fanOut(0.8, 0.5, math.Floor)
			} else {
				s.fanOut(0.8, 0.5, exact)
			}
		}},
		"all clocks of milliseconds": {"overlapping", 0.01, func(s *script) { s.fanOut(1.5, 0.7, math.Floor) }},
		"instants beside a long call": {"overlapping", 0.01, func(s *script) {
			root, start := s.add("root", 0), s.Float64()
			end := start + s.around(12, 0.3)
			s.end(s.add("call", root), math.Floor(start), math.Floor(end))
			for at := start; at < start+0.5; at += 0.15 {
				s.end(s.add("cache", root), math.Floor(at), math.Floor(at+0.05))
			}
			s.end(root, math.Floor(start), math.Floor(end+0.1))
		}},
		"streamed responses":              {"after_root", 0.05, func(s *script) { s.proxy(1) }},
		"streams behind several wrappers": {"after_root", 0.05, func(s *script) { s.proxy(3) }},
		"a consumer that calls twice, the slow call first": {"after_root", 0.05, func(s *script) {
			root := s.add("root", 0)
			producer := s.add("send", root)
			consumer := s.add("process", producer)
			s.spans[1].Op, s.spans[2].Op = span.NewOp("shop", "send", span.KindProducer), span.NewOp("mail", "process", span.KindConsumer)
			start := 1 + s.around(2, 0.3)
			middle := start + s.around(10, 0.3)
			end := middle + s.around(3, 0.3)
			s.end(root, 0, s.around(24, 0.1))
			s.end(producer, 0.5, 1)
			s.end(s.add("query", consumer), start+0.1, middle)
			s.end(s.add("query", consumer), middle+0.1, end)
			s.end(consumer, start, end+0.1)
		}},
		"a clock off by seconds, between two that agree": {"after_root", 0.05, func(s *script) {
			hop, skew := 0, -s.around(3000, 0.5)
			s.chain("abc", 0, 0, func() float64 { hop++; return skew * float64(1-hop%2) })
		}},
		"a queue that backs up at times": {"queue_wait", 0.10, func(s *script) {
			producer, wait := s.add("send", 0), s.around([]float64{30, 30, 30, 900}[s.IntN(4)], 0.7)
			consumer := s.add("process", producer)
			s.spans[0].Op, s.spans[1].Op = span.NewOp("shop", "send", span.KindProducer), span.NewOp("mail", "process", span.KindConsumer)
			s.end(producer, 0, 1)
			s.end(consumer, 1+wait, 1+wait+s.around(1, 1))
		}},
		"a message to the next window, beside a clock that is two behind": {"queue_wait", 0.10, func(s *script) {
			root := s.add("root", 0)
			s.end(root, 25_000, 25_010)
			s.end(s.add("skewed", root), -91_000, -90_999)
			producer := s.add("send", root)
			consumer := s.add("process", producer)
			s.spans[2].Op, s.spans[3].Op = span.NewOp("shop", "send", span.KindProducer), span.NewOp("mail", "process", span.KindConsumer)
			s.end(producer, 25_003, 25_004)
			s.end(consumer, 35_004, 35_005)
		}},
		// Their durations are assigned apart, so some consumers must be moved.
		"every consumer ends just after its root, and in the next window": {"queue_wait", 0.10, func(s *script) {
			root, wait, takes := s.add("root", 0), 100+s.Float64(), s.around(300, 0.3)
			producer := s.add("send", root)
			consumer := s.add("process", producer)
			s.spans[1].Op, s.spans[2].Op = span.NewOp("shop", "send", span.KindProducer), span.NewOp("mail", "process", span.KindConsumer)
			start := 30_001 - wait - takes
			s.end(root, start-2, 29_999)
			s.end(producer, start-1, start)
			s.end(consumer, start+wait, 30_001)
		}},
		"parents with no time of their own": {"outside", 0.01, func(s *script) { s.relay("abcd", 0, 0) }},
		"starts rounded down to milliseconds": {"overlapping", 0.01, func(s *script) {
			root, start := s.add("root", 0), s.Float64()
			end := start + 0.1 + s.around(4, 0.5)
			s.end(s.add("middleware", root), 0, 0.03)
			s.end(s.add("handler", root), 0, end-start+0.05*s.NormFloat64())
			s.end(root, 0, end-start)
		}},
		"the slowest handlers end just after their root": {"after_root", 0.05, func(s *script) {
			root, takes := s.add("root", 0), 4.3+3.9*s.Float64() // within one octave
			end := takes + 1.1
			if takes > 7.9 {
				end = takes + 0.9
			}
			s.end(s.add("middleware", root), 0, 0.5)
			s.end(s.add("handler", root), 1, 1+takes)
			s.end(root, 0, end)
		}},
		"one slow call of several": {"critical_path", 0.03, func(s *script) { s.fanOut(10, 0.7, exact) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Where trees are assigned, this measure rests on 250 spans and moves by over a point from one seed to the next.
			seeds, mean, fitted := uint64(1), 0.0, fitScript(t, c.write)
			if timedSpans < 0 && c.measure == "after_root" {
				seeds = 3
			}
			for seed := range seeds {
				row := fitted.judge(t, regen.Query{Seed: seed})[c.measure]
				t.Logf("%s is %.4f: %s", row.Name, *row.Value, row.Worst)
				if mean += *row.Value / float64(seeds); seed == 0 && *row.Value > c.gate {
					t.Errorf("the default seed misses the gate of %g", c.gate)
				}
			}
			if mean > c.gate {
				t.Errorf("the gate is %g", c.gate)
			}
		})
	}
}
