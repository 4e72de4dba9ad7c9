package test

import (
	"bytes"
	encoding "encoding/binary"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/tools/cluster"
)

// hotBatch is spans of one trace and one operation. Every tenth fails.
func hotBatch(first, n int) []byte {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "hot")
	spans, now := resource.ScopeSpans().AppendEmpty().Spans(), time.Now()
	for i := first; i < first+n; i++ {
		s := spans.AppendEmpty()
		s.SetTraceID([16]byte{1})
		s.SetSpanID([8]byte(encoding.BigEndian.AppendUint64(nil, uint64(i+1))))
		s.SetParentSpanID([8]byte(encoding.BigEndian.AppendUint64(nil, uint64(i+9)/10)))
		s.SetName("work")
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Millisecond)))
		s.SetEndTimestamp(pcommon.NewTimestampFromTime(now))
		if i%10 == 0 {
			s.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	body, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces) // never fails
	return body
}

// deliver offers a request to one edge after another, from the first on, until one takes it.
func (s *system) deliver(first int, body []byte) {
	client := http.Client{Timeout: 2 * time.Second}
	eventually(s.t, "an edge takes a request", func() bool {
		first++
		resp, err := client.Post("http://"+s.edges()[first%len(s.edges())].HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
		if err != nil {
			return false
		}
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusServiceUnavailable {
			s.t.Fatal(resp.Status)
		}
		return resp.StatusCode == http.StatusOK
	})
}

// Every node fails in turn, so one fault hits the trace's owner. All of it is then sent again.
func TestOneHotTraceUnderFaults(t *testing.T) {
	const batches, size = 60, 10_000
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	from, edges := time.Now().Add(-window), s.edges()
	faults := map[int]func(){
		10: func() { s.kill(edges[0]) },
		20: func() { s.restart(edges[0]); s.must(s.Signal(edges[1], syscall.SIGSTOP)) },
		30: func() { s.must(s.Signal(edges[1], syscall.SIGCONT)) },
		40: func() { s.kill(edges[2]); s.wipe(edges[2]) },
		50: func() { s.restart(edges[2]) },
	}
	var sent [][]byte
	for i := range batches {
		if fault := faults[i]; fault != nil {
			fault()
		}
		sent = append(sent, hotBatch(i*size, size))
		s.deliver(i, sent[i])
		pace(window / 20)
	}
	for i, body := range sent {
		s.deliver(i+1, body)
	}

	var answer struct {
		Operations []struct{ Count, Errors int }
		Gaps       []struct{ State string }
	}
	path := fmt.Sprintf("/tracefold/v1/operations?service=hot&from=%d&to=%d", from.Unix(), time.Now().Add(window).Unix())
	eventually(t, "every window is applied", func() bool { s.get(path, &answer); return len(answer.Gaps) == 0 })
	if ops := answer.Operations; len(ops) != 1 || ops[0].Count != batches*size || ops[0].Errors != batches*size/10 {
		t.Errorf("%d spans were sent, and the center has %+v", batches*size, ops)
	}
}
