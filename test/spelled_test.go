package test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
	"tracefold/test/routes"
)

// orderOf returns the attributes of an order. Its link has a credential in it.
func orderOf(n int) (id string, size int64, link string) {
	return fmt.Sprint("amethyst", n), 7_000_000 + int64(n), fmt.Sprint("pg://shop:hunter2hunter2@db/", n)
}

// sendOrders sends one request of a service, with a span for each of some orders.
func (s *system) sendOrders(service byte, orders []int) {
	td, now := ptrace.NewTraces(), time.Now()
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", fmt.Sprint("shop", service))
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for i, n := range orders {
		sp := spans.AppendEmpty()
		sp.SetTraceID([16]byte{0xab, service, 15: byte(i)})
		sp.SetSpanID([8]byte{1})
		sp.SetName("GET")
		sp.SetKind(ptrace.SpanKindServer)
		sp.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Millisecond)))
		sp.SetEndTimestamp(pcommon.NewTimestampFromTime(now))
		id, size, link := orderOf(n)
		sp.Attributes().PutStr("order.id", id)
		sp.Attributes().PutInt("body.size", size)
		sp.Attributes().PutStr("link", link)
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	s.must(err)
	resp, err := http.Post("http://"+s.regions[0].Nodes[0].HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(request))
	s.must(err)
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		s.t.Fatal(resp.Status)
	}
}

// exportedOrders counts a service's regenerated spans by their attributes.
func (s *system) exportedOrders(service byte) map[string]int {
	now := time.Now().Unix()
	lines := s.export(now-600, now+600, "--service", fmt.Sprint("shop", service))
	got := map[string]int{}
	for line := range bytes.Lines(lines) {
		td, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		if err != nil {
			s.t.Fatal(err)
		}
		for _, resource := range td.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, sp := range scope.Spans().All() {
					has := sp.Attributes().AsRaw()
					got[fmt.Sprintf("%v %v %v", has["order.id"], has["body.size"], has["link"])]++
				}
			}
		}
	}
	return got
}

// An edge handles sizes, and the texts of keys whose values are mostly new, without a dictionary: it spells them.
// Here many services make three keys such, and then a last one has few values of them, which its model must keep.
func TestSpelledValuesAreKeptFoundBlankedAndDropped(t *testing.T) {
	const services, each, few = 40, 180, 90
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	orders, want := make([]int, each), map[string]int{}
	for service := range byte(services) {
		for i := range orders {
			orders[i] = (1+int(service))*each + i
		}
		s.sendOrders(service, orders)
	}
	for i := range orders {
		orders[i] = i % few
		id, size, _ := orderOf(orders[i])
		want[fmt.Sprintf("%v %v %v", id, size, fmt.Sprint("pg://REDACTED:REDACTED@db/", orders[i]))]++
	}
	s.sendOrders(services, orders)

	export := []routes.Request{routes.Get("/tracefold/v1/export")}
	shows := func(word string) bool { return len(routes.Showing(t, http.DefaultClient, s.center, word, export)) > 0 }
	await(t, "the center to have the orders", func() bool { return shows(fmt.Sprint("shop", services)) })
	if got := s.exportedOrders(services); !maps.Equal(got, want) {
		t.Errorf("the export has %v, want %v", got, want)
	}
	finds := func(condition string) int {
		var found archive.RingResults
		await(t, "the ring to answer", func() bool {
			found = archive.RingResults{}
			s.get(archive.SearchPath+"?attr="+condition, &found)
			return found.Regions[0].State == archive.Finished
		})
		return len(found.Traces)
	}
	byValue := []string{"order.id=amethyst7", "body.size=7000007"}
	for _, condition := range byValue {
		if n := finds(condition); n != each/few {
			t.Errorf("%s finds %d traces", condition, n)
		}
	}
	if shows("hunter2") {
		t.Error("the export has a credential")
	}

	edge := s.edges()[0]
	s.must(config.Set(configPath(edge), "drop_keys", []string{"order.id", "body.size"}))
	s.must(s.Signal(edge, syscall.SIGTERM))
	await(t, "the edge to end", func() bool { return s.Signal(edge, 0) != nil })
	s.restart(edge)
	await(t, "the center to hide the keys", func() bool { return shows("REDACTED") && !shows("amethyst") })
	if shows(`"7000007"`) {
		t.Error("the export has a dropped size")
	}
	for _, condition := range byValue {
		if n := finds(condition); n > 0 {
			t.Errorf("%s still finds %d traces", condition, n)
		}
	}
}
