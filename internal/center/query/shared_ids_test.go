package query_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// lineOf returns the services and kinds of each trace's spans, which must each be under the one before.
func lineOf(t *testing.T, trace *regen.Trace) string {
	var line []string
	for i, s := range trace.Spans {
		if line = append(line, s.Op.Service+map[span.Kind]string{span.KindClient: ">", span.KindInternal: "."}[s.Op.Kind]); i > 0 && s.Parent != trace.Spans[i-1].ID {
			t.Errorf("%v is not under the span before", line)
		}
	}
	return strings.Join(line, " ")
}

// Servers have their clients' ids and parents, and no shard has seen that before, unless a case begins with a whole call.
func TestSharedIDsAreRightOrMarkedWhereverTheyAreCut(t *testing.T) {
	client, server := span.KindClient, span.KindServer
	in := func(region, model int, id, parent uint64, service string, kind span.Kind) timed {
		s := ending(1, id, parent, service, kind)
		if kind == client {
			s.Attrs = []span.Attr{{Pair: span.NewPair(span.DimPeer, span.TypeString, "proxy.example")}}
			s.Derive()
		}
		return timed{region, model, 1, s}
	}
	whole := func(callee string) []timed {
		return []timed{{0, 0, 2, ending(0, 1, 0, "old", client)}, {0, 0, 2, ending(0, 1, 0, callee, server)}}
	}
	thereAndBack := []timed{in(0, 1, 1, 0, "front", server), in(0, 1, 2, 1, "front", client), in(1, 1, 2, 1, "mid", server), in(1, 1, 3, 2, "mid", client), in(0, 1, 3, 2, "back", server)}
	for name, c := range map[string]struct {
		spans       []timed
		calls, line string // no line if the window is marked
	}{
		"a root client in another region": {[]timed{in(1, 1, 1, 0, "front", client), in(0, 1, 1, 0, "back", server)}, "front>back:1", "front> back"},
		"a late root client":              {[]timed{in(0, 3, 1, 0, "front", client), in(0, 1, 1, 0, "back", server)}, "front>back:1", "front> back"},
		"a root client's late server":     {[]timed{in(0, 1, 1, 0, "front", client), in(0, 3, 1, 0, "back", server)}, "front>back:1", "front> back"},
		"a late client":                   {[]timed{in(0, 1, 1, 0, "front", server), in(0, 3, 2, 1, "front", client), in(0, 1, 2, 1, "back", server)}, "front>back:1", "front front> back"},
		"an early client":                 {[]timed{in(0, 3, 1, 0, "front", server), in(0, 1, 2, 1, "front", client), in(0, 3, 2, 1, "back", server)}, "front>back:1", "front front> back"},
		"a late server with a child": {
			[]timed{in(0, 1, 1, 0, "front", server), in(0, 1, 2, 1, "front", client), in(0, 3, 2, 1, "back", server), in(0, 1, 3, 2, "back", span.KindInternal)},
			"front>back:1", "front front> back back.",
		},
		"a server that was not told its parent": {
			append(whole("back"), in(1, 1, 1, 0, "front", server), in(1, 1, 2, 1, "front", client), in(0, 1, 2, 0, "back", server)), "front>back:1 old>back:1", "front front> back",
		},
		"through another region":                 {append(whole("back"), thereAndBack...), "mid>back:1 old>back:1", "front front> mid mid> back"},
		"the same, to a service that is unknown": {thereAndBack, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			windows := fitTimed(t, 4, c.spans...)
			synctest.Test(t, func(t *testing.T) {
				center := newAsking(t).play(windows, 0, 4)
				calls, marked := graphOf(t, center, 4, "share an id")
				if c.line == "" {
					if !slices.Equal(marked, []int{1}) {
						t.Errorf("%q, marked in %v", calls, marked)
					}
					return
				}
				var lines []string
				err := center.Export(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(1), To: at(2)}}, func(query.Coverage) {}, func(trace *regen.Trace) error {
					lines = append(lines, lineOf(t, trace))
					return nil
				})
				if calls != c.calls || marked != nil || err != nil || !slices.Equal(lines, []string{c.line}) {
					t.Errorf("%q, marked in %v, exported as %q: %v", calls, marked, lines, err)
				}
			})
		})
	}
}

func TestAnUnknownServerThatWasNotToldItsParentIsJoined(t *testing.T) {
	client, server := ending(1, 2, 1, "front", span.KindClient), ending(1, 2, 0, "back", span.KindServer)
	client.Flags, server.Attrs = span.LocalParent, []span.Attr{{Pair: span.NewPair("http.path", span.TypeString, "/")}} // as OpenTelemetry and Brave send them
	windows := fitTimed(t, 2, timed{1, 1, 1, ending(1, 1, 0, "front", span.KindServer)}, timed{1, 1, 1, client}, timed{0, 1, 1, server})
	synctest.Test(t, func(t *testing.T) {
		if calls, marked := graphOf(t, newAsking(t).play(windows, 0, 2), 2, ""); calls != "front>back:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}

// The client's server is not known to share ids, and came from no Zipkin tracer. So it starts a trace, and the call is an open one.
func TestAClientWhoseServerLooksLikeAnyRootStillCounts(t *testing.T) {
	client := ending(1, 2, 1, "front", span.KindClient)
	client.Attrs = []span.Attr{{Pair: span.NewPair(span.DimPeer, span.TypeString, "back")}}
	client.Derive()
	windows := fitTimed(t, 2, timed{0, 1, 1, ending(1, 1, 0, "front", span.KindServer)}, timed{0, 1, 1, client}, timed{1, 0, 2, ending(0, 1, 0, "back", span.KindServer)},
		timed{1, 1, 1, ending(1, 2, 0, "back", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		a.play(windows, 0, 1) // so that the center knows the service
		if calls, _ := graphOf(t, a.play(windows, 1, 2), 2, ""); calls != "front>back:1" {
			t.Errorf("%q", calls)
		}
	})
}

// The call counts in its callee's window, which need not be that of either span with the shared id.
func TestACallUnderTheWrongTwinIsMarkedInItsOwnWindow(t *testing.T) {
	for _, minute := range []int{0, 3} {
		for _, callee := range []string{"back", "mid"} {
			windows := fitTimed(t, 5, timed{0, 2, 1, ending(2, 1, 0, "front", span.KindServer)}, timed{0, 2, 1, ending(2, 2, 1, "front", span.KindClient)},
				timed{1, 2, 1, ending(2, 2, 1, "mid", span.KindServer)}, timed{0, 2, 1, ending(minute, 3, 2, callee, span.KindServer)})
			synctest.Test(t, func(t *testing.T) {
				c, want := newAsking(t).play(windows, 0, 5), []int{min(minute, 2), max(minute, 2)}
				if calls, marked := graphOf(t, c, 5, "share an id"); !slices.Equal(marked, want) {
					t.Errorf("%q, marked in %v and not %v", calls, marked, want)
				}
				f := query.Filter{Regions: []string{"r0"}, From: at(minute), To: at(minute + 1)}
				var trees query.Coverage
				lookUp := func(trace *regen.Trace) error {
					if len(c.Misplaced(trace)) == 0 {
						t.Errorf("a trace of minute %d has no mark of its own", minute)
					}
					return nil
				}
				if err := c.Export(t.Context(), query.TraceQuery{Filter: f}, func(c query.Coverage) { trees = c }, lookUp); err != nil || len(trees.Incomplete) == 0 {
					t.Errorf("the export of minute %d has no mark: %v", minute, err)
				}
				f.Kind = query.Served
				if served, err := c.Sums(t.Context(), query.SumsQuery{Filter: f}); err != nil || len(served.Incomplete) > 0 != (callee == "mid") {
					t.Errorf("the requests of %s in minute %d: %+v, %v", callee, minute, served, err)
				}
			})
		}
	}
}
