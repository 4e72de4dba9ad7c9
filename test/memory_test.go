package test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// longStatements returns a request in which one service runs each of 400 long statements twice.
func longStatements(service int) []byte {
	td := ptrace.NewTraces()
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", fmt.Sprint("service-", service))
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for i := range 800 {
		s := spans.AppendEmpty()
		s.SetTraceID(pcommon.TraceID{1, byte(service), byte(i), byte(i >> 8)})
		s.SetName("query")
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		s.SetEndTimestamp(s.StartTimestamp())
		s.Attributes().PutStr("statement", fmt.Sprint(service, " ", i%400, strings.Repeat(" x", 1500)))
	}
	body, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	return body
}

func TestASmallEdgeKeepsItsDictionariesWithinItsMemory(t *testing.T) {
	t.Parallel()
	const memory = 256 << 20
	s := start(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{MemoryBytes: memory, Window: window, Grace: grace}})
	edge := s.edges()[0]
	for service := range 80 {
		s.await("the request is taken", func() bool {
			resp, err := http.Post("http://"+edge.HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(longStatements(service)))
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
		})
	}
	s.awaitSpans(80 * 800)
	if live := s.metric(edge, "go_memstats_heap_alloc_bytes"); live > memory {
		t.Errorf("with all counted, the edge holds %.0f MiB, and may use %d", live/(1<<20), memory>>20)
	}
}

func TestASmallEdgeStaysWithinItsMemoryAmongManyOperations(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	testenv.KnownRace(t, "D19", `the edge had \d+ MiB resident`)
	const memory = 256 << 20
	s := start(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{MemoryBytes: memory, Window: window, Grace: grace}})
	var most float64
	s.send(load.Config{Duration: 5 * window, RetryFor: window, Workload: workload.Config{Seed: 1, SpansPerSecond: 10_000, Variant: workload.Cardinality},
		OnSecond: func(load.Second) { most = max(most, s.metric(s.edges()[0], "process_resident_memory_bytes")) }})
	if most > memory {
		t.Errorf("the edge had %.0f MiB resident, and may use %d", most/(1<<20), memory>>20)
	}
}
