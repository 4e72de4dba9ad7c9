package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	second = int64(time.Second)
	epoch  = 1_800_000_000 * second // the start of a window
)

// sent is a span. Its end is in seconds from epoch.
type sent struct {
	trace, id, parent uint64
	end               int64
}

// rig runs an assembler on cuts one second apart, with the default schedule.
type rig struct {
	t       *testing.T
	a       assembler
	encoder *record.Encoder
	now     int64
	arrived int64    // the time in frames, if not 0
	passed  []string // as "window:trace:spans"
	spans   []span.Skeleton
	pieces  int
	clocks  []string // the services that badClock named

	countedOnly int  // in the coming log positions
	slim        bool // the coming requests
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, encoder: record.NewEncoder()}
	r.a = assembler{
		schedule: position.Schedule{Window: time.Minute, Grace: 20 * time.Second}, budget: 1 << 30,
		window: epoch, index: dedup.NewIndex(nil), pending: newPending(), batch: span.NewBatch(1 << 29), out: r,
	}
	return r
}

func (r *rig) traces(b *span.Batch, counted bool) {
	for _, t := range b.Traces {
		r.passed = append(r.passed, fmt.Sprintf("w%d:t%d:%d", (r.a.window-epoch)/60/second, binary.BigEndian.Uint64(t.ID[8:]), t.To-t.From))
		if counted {
			r.passed[len(r.passed)-1] += " counted"
		}
		if t.Piece {
			r.pieces++
		}
	}
	r.spans = append(r.spans, b.Spans...)
}

func (r *rig) badClock(service string) { r.clocks = append(r.clocks, service) }

func (r *rig) profile(body []byte, end int64, _ stacks.VersionLabels, _ bool) {
	r.passed = append(r.passed, fmt.Sprintf("w%d:%s@%d", (r.a.window-epoch)/60/second, body, (end-epoch)/second))
}

// at makes empty log positions up to the given second, and then one that holds spans.
func (r *rig) at(s int64, spans ...sent) {
	for r.now < s {
		r.now++
		r.a.begin(&position.Position{Time: epoch + r.now*second, Overload: position.Overload{CountedOnly: r.countedOnly}})
		r.a.since = r.a.now - second
		if r.now == s && len(spans) > 0 {
			r.feed(spans)
		}
		r.a.shed()
		r.a.passIdle()
		for r.a.schedule.Seals(r.a.now, r.a.window) {
			r.a.finish()
			r.a.index.Seal(r.a.window)
			r.a.open()
		}
	}
}

func (r *rig) feed(spans []sent) {
	td := ptrace.NewTraces()
	list := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	id := func(n uint64) [8]byte { return [8]byte(binary.BigEndian.AppendUint64(nil, n)) }
	for _, s := range spans {
		out := list.AppendEmpty()
		out.SetTraceID([16]byte(binary.BigEndian.AppendUint64(make([]byte, 8), s.trace)))
		out.SetSpanID(id(s.id))
		out.SetParentSpanID(id(s.parent))
		out.SetStartTimestamp(pcommon.Timestamp(epoch + s.end*second - 1000))
		out.SetEndTimestamp(pcommon.Timestamp(epoch + s.end*second))
	}
	must := func(err error) {
		if err != nil {
			r.t.Fatal(err)
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	must(err)
	batch, err := record.NewParser(nil).Encoded(request, func(int) error { return nil }, func(b *record.Batch) error {
		if r.slim {
			b.Slim(func(span.TraceID) bool { return false })
		}
		return r.encoder.Encode(b)
	})
	must(err)
	r.add(batch)
}

func (r *rig) addProfile(identity uint64, end int64, body []byte) {
	r.add(record.ProfileBatch(record.Profile{Identity: identity, End: end, Body: body}))
}

func (r *rig) add(batch *record.Batch) {
	batch.Arrived = r.arrived
	frame := r.encoder.Append(nil, batch, true)
	slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(frame, nil) }, record.AllPartitions(), nil)
	if err == nil {
		err = r.a.read(record.NewDecoder(), slice)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) want(passed ...string) {
	r.t.Helper()
	if !slices.Equal(r.passed, passed) {
		r.t.Fatalf("at %d s, passed %v, want %v", r.now, r.passed, passed)
	}
	r.passed = nil
}

func TestSpansTenSecondsApartStayOneTrace(t *testing.T) {
	r := newRig(t)
	r.at(5, sent{1, 1, 0, 5})
	r.at(15, sent{1, 2, 1, 15})
	r.at(25)
	r.want()
	r.at(26)
	r.want("w0:t1:2")
}

func TestTraceWaitsForItsParentUntilTheSeal(t *testing.T) {
	r := newRig(t)
	r.at(6, sent{1, 2, 1, 6}, sent{2, 2, 1, 6})
	r.at(50, sent{1, 1, 0, 50})
	r.at(79)
	r.want("w0:t1:2")
	r.at(80)
	r.want("w0:t2:1")
}

func TestSealRule(t *testing.T) {
	r := newRig(t)
	r.at(59, sent{1, 2, 1, 59}, sent{2, 1, 0, 65}) // straddles; ends early but arrived in time
	r.at(62, sent{3, 1, 0, 61})                    // wholly of the next window
	r.at(68, sent{1, 1, 0, 68})
	r.at(70, sent{4, 1, 0, 59}) // 10 s late
	r.at(71, sent{5, 1, 0, 59}) // later than that
	r.at(90)
	r.want("w0:t2:1", "w0:t1:2", "w0:t4:1", "w1:t3:1", "w1:t5:1")
	if r.a.pending.bytes() != 0 || len(r.a.pending.freeSources) != len(r.a.pending.sources) {
		t.Fatal("memory is still held")
	}
}

func TestResendAfterTheSealIsCountedOnce(t *testing.T) {
	r := newRig(t)
	r.at(1, sent{1, 1, 0, 1}, sent{1, 1, 0, 1})
	r.at(100, sent{1, 1, 0, 1}, sent{1, 2, 1, 1}, sent{1, 1, 0, 2})
	r.at(120)
	r.want("w0:t1:1", "w1:t1:2")
}

func TestBadClockCountsOnceAtArrival(t *testing.T) {
	r := newRig(t)
	const year = 365 * 86400
	r.at(3, sent{1, 1, 0, year}, sent{1, 2, 1, -year}, sent{1, 3, 1, 600}, sent{1, 4, 1, -86000})
	r.at(40, sent{1, 1, 0, year})
	r.at(80)
	r.want("w0:t1:4")
	for i, end := range []int64{3, 3, 600, -86000} {
		if s := r.spans[i]; s.End != epoch+end*second || s.Duration() != 1000 || (s.Flags&span.BadClock != 0) != (end == 3) {
			t.Errorf("span %d is %+v", i+1, s)
		}
	}
}

func TestProfileWaitsForItsOwnWindow(t *testing.T) {
	r := newRig(t)
	r.at(62)
	r.addProfile(1, epoch+59*second, []byte("a"))
	r.addProfile(2, epoch+61*second, []byte("b"))
	r.addProfile(3, 0, []byte("c"))
	r.at(100)
	r.addProfile(3, 0, []byte("c"))
	r.want("w0:a@59", "w1:b@61", "w1:c@62")
}

func TestMemoryIsBoundedAndCountsStayExact(t *testing.T) {
	for name, c := range map[string]struct {
		budget, traces, pieces int
	}{"one giant trace": {1 << 30, 1, 1}, "many orphans": {4 << 20, 50_000, 0}} {
		r := newRig(t)
		r.a.budget = c.budget
		const each, cuts = 25_000, 24
		for s := range int64(cuts) {
			spans := make([]sent, each)
			for i := range spans {
				n := uint64(s)*each + uint64(i)
				spans[i] = sent{1 + n%uint64(c.traces), n + 2, 1, s}
			}
			if r.at(s+1, spans...); r.a.pending.bytes() > min(c.budget, maxTraceBytes*21/20) {
				t.Fatalf("%s: %d bytes pending", name, r.a.pending.bytes())
			}
		}
		if r.at(80); len(r.spans) != each*cuts || min(r.pieces, 1) != c.pieces {
			t.Fatalf("%s: %d spans in %d pieces", name, len(r.spans), r.pieces)
		}
	}
}

// encoded returns the stored file of a window whose fingerprints are in memory.
func encoded(s *dedup.Sealed, name string) ([]byte, dedup.File) {
	content, file := s.Encode(name)
	data, _ := content.Bytes()
	return data, file
}
