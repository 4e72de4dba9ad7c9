package test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/costs"
	"tracefold/internal/node/config"
	"tracefold/internal/span/cost"
	"tracefold/internal/tools/cluster"
)

// spansWithKeys returns a request of 100 spans, each of which has the attributes that a function gives it.
func spansWithKeys(service string, number byte, end time.Time, attributes func(span int) map[string]any) []byte {
	td := ptrace.NewTraces()
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for i := range 100 {
		s := spans.AppendEmpty()
		s.SetTraceID(pcommon.TraceID{1, number, byte(i), service[0]})
		s.SetSpanID(pcommon.SpanID{1})
		s.SetName("checkout")
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Millisecond)))
		s.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
		_ = s.Attributes().FromRaw(attributes(int(number)*100 + i)) // they are strings
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	return request
}

func TestAServiceWithRunawayKeysIsFirstInTheCosts(t *testing.T) {
	const careless, runawayKey, droppedKey = "<b>cart</b>", "cart.item.{id}", "user.email"
	b := newBrowser(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1, Settings: config.Node{DropKeys: []string{droppedKey}}})
	s.await("the region answers", func() bool {
		var taken costs.Intake
		s.get(costs.IntakePath, &taken)
		return len(taken.Regions) == 1 && taken.Regions[0].Unknown == ""
	})
	from, sent := time.Now(), map[string]int64{}
	for i, edge := range s.edges() {
		// Both services are in each request, so that every model has both.
		careful := spansWithKeys("shop", byte(i), from, func(n int) map[string]any { return map[string]any{"plan": fmt.Sprint(n % 3), droppedKey: "someone"} })
		runaway := spansWithKeys(careless, byte(i), from, func(n int) map[string]any {
			return map[string]any{fmt.Sprint("cart.item.", n*7919): "a pair of shoes, a coat and a hat"}
		})
		s.await("an edge takes the spans", func() bool {
			resp, err := http.Post("http://"+edge.HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(slices.Concat(careful, runaway)))
			s.must(err)
			defer resp.Body.Close()
			return resp.StatusCode == http.StatusOK
		})
		sent["shop"], sent[careless] = sent["shop"]+int64(len(careful)), sent[careless]+int64(len(runaway))
	}
	check := func(where string, l cost.List) {
		t.Helper()
		if len(l.Services) != 2 || l.Services[0].Name != careless || l.Services[0].Keys[0].Name != runawayKey || l.Services[0].Bytes+l.Services[1].Bytes != l.Bytes {
			t.Fatalf("%s: %+v", where, l)
		}
		if slices.ContainsFunc(l.Services[1].Keys, func(k cost.Key) bool { return k.Name == droppedKey }) {
			t.Errorf("%s, a dropped key shows: %+v", where, l)
		}
	}

	var taken costs.Intake
	since := fmt.Sprint("?from=", from.Unix())
	s.await("the rings have every request", func() bool {
		taken = costs.Intake{}
		s.get(costs.IntakePath+since, &taken)
		return taken.Regions[0].Read == 3 && taken.Regions[0].Requests == 3
	})
	check("at intake", taken.Regions[0].List)
	for _, service := range taken.Regions[0].Services {
		if service.Bytes != sent[service.Name] {
			t.Errorf("%s sent %d bytes, and has %d", service.Name, sent[service.Name], service.Bytes)
		}
	}

	var models costs.Models
	s.await("a model has both services", func() bool {
		models = costs.Models{}
		s.get(costs.ModelPath+since, &models)
		return len(models.Regions) == 1 && len(models.Regions[0].Services) == 2
	})
	check("in the model", models.Regions[0].List)

	b.open(s.center + "/costs" + since + fmt.Sprint("&to=", time.Now().Unix()+1))
	b.awaits("#model tbody tr", careless)
	b.sees("#model tbody tr", runawayKey)
	b.awaits("#intake tbody tr", careless)
	b.sees("#intake tbody tr", runawayKey)
	b.picture("costs")

	s.kill(s.edges()[2])
	s.await("the answer says whose requests it lacks", func() bool {
		taken = costs.Intake{}
		s.get(costs.IntakePath+since, &taken)
		return strings.Contains(fmt.Sprint(taken.Regions[0].Gaps), s.edges()[2].Name)
	})
}
