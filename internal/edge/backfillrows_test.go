package edge

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

// windowsTaken returns how many late windows a node takes for one model, if one operation has so many values of a key in each.
func windowsTaken(t *testing.T, f *backfill, nodes, most, values int, key, value string, routed bool) int {
	t.Helper()
	now := time.Unix(1_800_000_000, 0)
	taken := 0
	for refused := false; !refused && taken < most; {
		all := ptrace.NewTraces()
		spans := all.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
		for i := range values {
			s := spans.AppendEmpty()
			s.SetName("GET")
			s.SetKind(ptrace.SpanKindServer)
			s.SetTraceID([16]byte{1, byte(i)})
			s.SetSpanID([8]byte{1})
			s.SetEndTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Duration(20+taken) * time.Minute)))
			if s.Attributes().PutStr(key, fmt.Sprintf(value, 20_000+i)); routed {
				s.Attributes().PutStr("http.route", "/users/{name}")
			}
		}
		request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(all)
		b, err := record.NewParser(nil).Traces(request)
		if err != nil {
			t.Fatal(err)
		}
		noteBackfill(b, now, time.Minute)
		if refused = f.admit(b, now, time.Minute, nodes) != nil; !refused {
			taken++
		}
		b.Release()
	}
	return taken
}

// Y1: one operation has 100 values of an attribute in each late window. They count only if they make rows.
func TestBackfillIsPacedByRows(t *testing.T) {
	const nodes, values, byRows, unpaced = 750, 100, 10, 30
	for _, c := range []struct {
		key, value string
		routed     bool
		want       int
	}{
		{"http.route", "/api/%x", false, byRows},
		{"service.version", "1.%d", false, byRows},
		{"user.id", "%d", false, unpaced},
		{"url.path", "/users/%d", false, unpaced},
		{"url.path", "/users/%c", true, unpaced},
		{"network.peer.port", "%d", false, unpaced},
	} {
		if taken := windowsTaken(t, new(backfill), nodes, unpaced, values, c.key, c.value, c.routed); taken != c.want {
			t.Errorf("%+v: a model took %d windows", c, taken)
		}
	}
}

// requireModestBacklog has each node get spans of all the 90,000 cells of a backlog, as it does if senders spread their requests.
func requireModestBacklog(t *testing.T, nodes int, hasRoom func(context.Context, cellSample) (bool, error)) {
	const routes, windows = 2000, 45
	if taken := windowsTaken(t, &backfill{hasRoom: hasRoom}, nodes, windows, routes, "http.route", "/api/%x", false); taken != windows {
		t.Errorf("it was paced after %d windows", taken)
	}
}

// Y21: three nodes need no answer from their leader.
func TestAModestBacklogIsNotPaced(t *testing.T) { requireModestBacklog(t, 3, nil) }

func TestAModestBacklogIsNotPacedInALargeRegion(t *testing.T) {
	requireModestBacklog(t, 30, new(cellUnion).hasRoom)
}

func TestARegionsBackfillIsBoundedHoweverItIsSpread(t *testing.T) {
	const nodes, rows, share = 6, 100, backfillRowCells / 6
	for name, c := range map[string]struct {
		apart       uint64 // between the nodes' rows
		silent      bool
		least, most int // cells of all nodes, added up
	}{
		"the same cells":  {0, false, nodes * backfillCells, nodes * backfillCells},
		"distinct cells":  {rows, false, backfillRowCells, backfillRowCells + backfillCells},
		"a silent leader": {0, true, backfillRowCells, backfillRowCells},
	} {
		hasRoom, all := new(cellUnion).hasRoom, 0
		if c.silent {
			hasRoom = func(context.Context, cellSample) (bool, error) { return false, errNoLeader }
		}
		for node := range uint64(nodes) {
			f, s := backfill{hasRoom: hasRoom}, newCellSet(1, true)
			for i := uint64(0); !f.fills(s, share); i++ {
				s.add(node*c.apart+i%rows, i/rows)
			}
			all += len(s.cells)
		}
		if all < c.least || all > c.most {
			t.Errorf("with %s, the nodes took %d", name, all)
		}
	}
}

func TestRecentLateWindowsAreBounded(t *testing.T) {
	const window, windows = 10 * time.Second, 89
	var f backfill
	now := time.Unix(1_800_000_000, 0)
	for w := range windows {
		b, err := record.NewParser(nil).Traces(exacttest.Request("shop", exacttest.Span{ID: 1, Name: "op", End: now.Add(-time.Duration(w+1) * window)}))
		if err != nil {
			t.Fatal(err)
		}
		if f.admit(b, now, window, backfillCells) != nil { // so many nodes that each has room for one cell
			return
		}
	}
	t.Errorf("a model took %d late windows of every row", windows)
}
