package unknowns

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const grace = 20 * time.Second

func regionName(region int) string { return fmt.Sprint("r", region) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// request returns a span as OTLP.
func (s *sent) request() []byte {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", s.service)
	sp := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	sp.SetTraceID(s.traceID())
	sp.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, s.id)))
	if s.parent != nil {
		sp.SetParentSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, s.parent.id)))
	}
	sp.SetName(s.name)
	if sp.SetKind(ptrace.SpanKindServer); s.client {
		sp.SetKind(ptrace.SpanKindClient)
	}
	if s.failed {
		sp.Status().SetCode(ptrace.StatusCodeError)
	}
	sp.SetStartTimestamp(pcommon.NewTimestampFromTime(s.end.Add(-s.took)))
	sp.SetEndTimestamp(pcommon.NewTimestampFromTime(s.end))
	for _, attr := range [][2]string{{"tenant", s.tenant}, {"http.route", s.path}} {
		if attr[1] != "" {
			sp.Attributes().PutStr(attr[0], attr[1])
		}
	}
	return must(new(ptrace.ProtoMarshaler).MarshalTraces(td))
}

// fit returns a region's windows, as its edges would seal them.
func (h *history) fit(region int) (windows []spool.Window) {
	cfg := model.Config{CrossRegion: true, Withhold: true, MaxOperations: 20, MaxServices: 10}
	for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
		h.fill(f, region, minute)
		w, budget := spool.Window{Start: at(minute)}, model.Budget{}
		if h.has(flatTrees, region, minute) {
			budget.Paths = 1
		}
		if h.has(pushBack, region, minute) {
			w.Notes = []spool.Note{{Reason: "the region pushed back", From: at(minute), To: at(minute + 1)}}
		}
		var err error
		w.Model, w.SpanIndex, err = new(model.Link).Finish(cfg, budget, f.Seal())
		windows = append(windows, must(w, err))
	}
	return windows
}

func (h *history) fill(f *model.Fitter, region, minute int) {
	added := []string{"tenant"}
	if h.has(noTenant, region, minute) {
		added = nil
	}
	var order []span.TraceID
	traces, expander := map[span.TraceID][]span.Span{}, record.NewExpander(nil, added...)
	for _, s := range h.spans {
		if s.region == region && s.model == minute && !s.refused {
			must(0, expander.Spans(s.request(), func(id span.TraceID, sp *span.Span) {
				if traces[id] = append(traces[id], *sp); len(traces[id]) == 1 {
					order = append(order, id)
				}
			}))
		}
	}
	for _, id := range order {
		f.AddTrace(id, traces[id])
	}
	for _, p := range h.profiles {
		if p.region == region && p.model == minute {
			c := must(stacks.ParseFolded(fmt.Appendf(nil, "main;%s %d\n", p.function, p.samples), stacks.Meta{Labels: map[string]string{"service_name": p.service}}))
			must(0, f.AddProfile(c.Body, at(p.window).Add(time.Second).UnixNano()))
		}
	}
}

// node is a center node. It takes a window that its region is to lose as one whose model the region could not find.
type node struct {
	*ledger.Ledger
	*history
	routes *http.ServeMux
}

func (n node) Deliver(ctx context.Context, region string, sentWindows []link.SentWindow) error {
	for i, p := range sentWindows {
		if n.has(lostModel, int(region[1]-'0'), int(p.Start.Sub(at(0))/time.Minute)) {
			sentWindows[i].Model = nil
		}
	}
	return n.Ledger.Deliver(ctx, region, sentWindows)
}

type cluster struct {
	*history
	limits  ledger.Limits // of the center nodes that start from now on
	center  *linktest.Group
	regions []linktest.Region
	wans    []*linktest.WAN
}

func (h *history) start(t *testing.T) *cluster {
	w, c := linktest.NewWorld(t), &cluster{history: h, limits: ledger.Limits{RetainModels: h.keeps(modelsExpire), RetainSums: h.keeps(sumsExpire)}}
	c.center = w.NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 3, func(n *linktest.Node) {
		settings := querytest.Within(c.limits)
		settings.Window, settings.Regions = time.Minute, []string{"r0", "r1", "r2"}
		own := node{ledger.New(n.Cluster, n.Store, settings), h, http.NewServeMux()}
		engine := query.New(own.Ledger, n.Store, query.Limits{})
		metrics := prom.New(engine, prom.Config{Window: time.Minute, Grace: grace})
		api.Mount(own.routes, engine)
		metrics.Mount(own.routes)
		jaeger.Mount(own.routes, engine, nil, metrics) // no question asks for real traces
		n.Value = own
		listener, server := must(w.Net.Host(n.Name).Listen(n.Name+":link")), link.NewServer(n.Creds, own)
		server.HandleAsks(own.Ledger)
		n.Tasks.Go(func() { own.Run(n.Ctx) })
		n.Tasks.Go(func() { _ = server.Serve(n.Ctx, listener) })
	})
	cfg := link.Config{BitsPerSecond: 200e6, Answer: true}
	for _, name := range c.center.Names {
		cfg.Centers = append(cfg.Centers, name+":link")
	}
	for region := range regions {
		c.wans = append(c.wans, &linktest.WAN{Delay: 70 * time.Millisecond})
		c.regions = append(c.regions, w.NewRegion(regionName(region), 3, time.Minute, c.wans[region], cfg))
	}
	return c
}

func (c *cluster) anyNode() node { return c.center.Up(pick(c.Rand, c.center.Names...)).Value.(node) }

// seal has each region seal a window when that is due, and waits while they deliver it.
func (c *cluster) seal(t *testing.T, windows [regions][]spool.Window, minute int) {
	time.Sleep(time.Until(at(minute + 1).Add(grace)))
	for region, r := range c.regions {
		if c.has(cutLink, region, minute) {
			c.wans[region].Cut()
		}
		if !r.Seal(windows[region][minute]) {
			t.Fatalf("r%d cannot seal minute %d", region, minute)
		}
	}
	time.Sleep(30 * time.Second)
	for region := range regions {
		if c.has(lostAtCenter, region, minute) {
			l := c.anyNode()
			if rec := must(l.View(t.Context())).Region(regionName(region)).Record(at(minute)); rec != nil && rec.Model.Name != "" {
				must(0, l.Repair(t.Context(), regionName(region), rec.Model.Name))
			}
		}
	}
}
