package exact_test

import (
	"errors"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/supply"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

// sendTo gives one node a span of some kind.
func (w *world) sendTo(node string, kind ptrace.SpanKind, s exacttest.Span) {
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(exacttest.Request("front", s))
	if err != nil {
		w.t.Fatal(err)
	}
	td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).SetKind(kind)
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		w.t.Fatal(err)
	}
	w.sent.Add(node[:2], request)
	w.regions[node[:2]].Up(node).Value.(*supply.Node).OnStored(intake.Request{Body: request}, b)
}

// restart is a clean one, which keeps the ring.
func (w *world) restart(r *region, node string) {
	n := r.Up(node)
	_ = r.Kill(node) // always an error
	n.Tasks.Wait()
	infos, err := n.Disk.List("ring")
	for _, info := range infos {
		f, openErr := n.Disk.Append("ring/" + info.Name)
		if openErr != nil {
			w.t.Fatal(openErr)
		}
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err = errors.Join(err, n.Disk.SyncDir("ring")); err != nil {
		w.t.Fatal(err)
	}
	r.Start(node)
}

// failed makes a trace that has just ended a candidate in a region.
func (w *world) failed(region string, id span.TraceID) {
	now := time.Now().UnixNano()
	top := span.Span{Start: now, End: now, Op: span.NewOp(id.String(), "root", 0), Status: span.StatusError}
	anyUp[*supply.Node](w, w.regions[region].Group).OnCandidate(id, []span.Skeleton{top.Skeleton()}, model.CandidateError)
}

func (w *world) wantStored(id span.TraceID, whole, sure int) {
	w.t.Helper()
	if _, err := w.archive().Stored(w.t.Context(), id); err != nil {
		w.t.Fatal(err)
	}
	if gotWhole, gotSure := w.stored([]span.TraceID{id}); gotWhole != whole || gotSure != sure {
		w.t.Errorf("whole: %d, and without notes: %d; want %d and %d", gotWhole, gotSure, whole, sure)
	}
}

// wantShort recalls a trace that must lack one span. The judge demands its note.
func (w *world) wantShort(id span.TraceID) {
	w.t.Helper()
	if t, missing, said := w.recall(id); t == nil || missing != 1 {
		w.t.Errorf("it lacks %d spans, want 1: %s", missing, said)
	}
}

func withoutSample(t *testing.T, scenario func(*world, span.TraceID)) {
	o := usual
	o.oneIn, o.ring = -1, 1<<20
	simulate(t, o, func(w *world) { time.Sleep(time.Minute); scenario(w, w.randomID()) })
}

func TestTheExemplarOfALongTraceHasItsEarlySpans(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		w.play(3*time.Minute, 1, 2000, w.randomID)
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: time.Now(), Duration: 3*time.Minute + time.Second})
		w.send("r2", "back", exacttest.Span{Trace: id, ID: 3, Parent: 1, End: time.Now()})
		w.failed("r2", id)
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 1, 1)
	})
}

func TestASampledTraceOfSeveralRoundsWaitsForItsEnd(t *testing.T) {
	simulate(t, usual, func(w *world) {
		time.Sleep(time.Minute)
		ids := kept(w.play(time.Second, 200, 0, w.randomID), 2)[:15]
		for _, id := range ids {
			w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: time.Now()})
		}
		time.Sleep(40 * time.Second)
		for second := range 60 {
			if second < len(ids) { // one of them ends just before a round
				w.send("r1", "front", exacttest.Span{Trace: ids[second], ID: 2, Parent: 1, End: time.Now()})
			}
			if i := second - 5; i >= 0 && i < len(ids) {
				w.send("r1", "front", exacttest.Span{Trace: ids[i], ID: 3, Parent: 1, End: time.Now().Add(-5 * time.Second)})
			}
			for _, id := range ids {
				if t, err := w.archive().Stored(w.t.Context(), id); err == nil && t.Spans > 3 {
					w.judge(id, t, nil)
				}
			}
			time.Sleep(time.Second)
		}
		if _, sure := w.stored(ids); sure != len(ids) {
			w.t.Errorf("%d of %d end without notes", sure, len(ids))
		}
	})
}

func TestAnEarlierRecallDoesNotVouchForLaterSpans(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: time.Now()})
		time.Sleep(20 * time.Second)
		w.recall(id)
		w.wantStored(id, 1, 1)
		w.regions["r2"].wan.Cut()
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		w.send("r2", "back", exacttest.Span{Trace: id, ID: 3, Parent: 1, End: time.Now()})
		time.Sleep(20 * time.Second)
		w.wantShort(id)
		w.wantStored(id, 0, 0)
	})
}

func TestAWrongClockHidesNoLapse(t *testing.T) {
	for _, skew := range []time.Duration{45 * time.Second, time.Hour, -45 * time.Second} {
		t.Run(skew.String(), func(t *testing.T) {
			withoutSample(t, func(w *world, id span.TraceID) {
				whole := w.randomID()
				w.sendTo("r1-0", ptrace.SpanKindServer, exacttest.Span{Trace: whole, ID: 1, End: time.Now().Add(skew)})
				time.Sleep(20 * time.Second)
				if _, _, said := w.recall(whole); said != "" {
					w.t.Errorf("a whole trace says %q", said)
				}
				w.sendTo("r1-0", ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: 1, End: time.Now().Add(skew)})
				w.sendTo("r1-1", ptrace.SpanKindClient, exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now().Add(skew)})
				w.regions["r1"].Crash("r1-1", 0)
				time.Sleep(time.Minute + max(skew, 0))
				w.wantShort(id)
			})
		})
	}
}

func TestALostRingIsRememberedThroughRestarts(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		r := w.regions["r1"]
		w.sendTo("r1-0", ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()})
		w.sendTo("r1-1", ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()})
		time.Sleep(time.Minute)
		w.sendTo("r1-0", ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: 1, End: time.Now()})
		w.sendTo("r1-2", ptrace.SpanKindClient, exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		r.Wipe("r1-2")
		time.Sleep(time.Minute)
		if err := r.Up("r1-0").Cluster.Forget(w.t.Context(), "r1-2"); err != nil {
			w.t.Fatal(err)
		}
		for _, node := range r.Names[:2] {
			w.sendTo(node, ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()})
			time.Sleep(time.Second)
			w.restart(r, node)
			time.Sleep(time.Minute)
		}
		w.wantShort(id)
	})
}

func TestAnExemplarWithoutItsConsumerSaysSo(t *testing.T) {
	withoutSample(t, func(w *world, late span.TraceID) {
		prompt, followed := w.randomID(), w.randomID()
		for _, id := range []span.TraceID{late, prompt, followed} {
			w.sendTo("r1-0", ptrace.SpanKindProducer, exacttest.Span{Trace: id, ID: 1, End: time.Now()})
			w.failed("r1", id)
		}
		w.sendTo("r2-0", ptrace.SpanKindConsumer, exacttest.Span{Trace: prompt, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(2 * time.Minute)
		w.wantStored(followed, 1, 0)
		w.sendTo("r2-0", ptrace.SpanKindConsumer, exacttest.Span{Trace: followed, ID: 2, Parent: 1, End: time.Now()})
		w.wantStored(followed, 0, 0)
		time.Sleep(exact.Lag + time.Second)
		w.stored([]span.TraceID{followed}) // its judge demands the span or a note
		time.Sleep(exact.FollowFor - exact.Lag - time.Second)
		w.wantStored(followed, 1, 1)
		w.sendTo("r2-0", ptrace.SpanKindConsumer, exacttest.Span{Trace: late, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(exact.Lag + time.Second)
		w.wantStored(prompt, 1, 1)
		w.wantStored(late, 0, 0)
		w.recall(late)
		w.wantStored(late, 1, 1)
	})
}

func TestSpansWithoutIDsAreNotMerged(t *testing.T) {
	o := usual
	o.oneIn = 1
	simulate(t, o, func(w *world) {
		id, now := w.randomID(), time.Now()
		w.send("r1", "front", exacttest.Span{ID: 1, End: now}, exacttest.Span{ID: 2, End: now})
		w.failed("r1", span.TraceID{})
		for range 2 {
			w.send("r1", "front", exacttest.Span{Trace: id, Name: "a", End: now}, exacttest.Span{Trace: id, Name: "b", End: now})
		}
		time.Sleep(time.Minute)
		found, err := w.archive().Search(w.t.Context(), archive.Query{})
		if err != nil || len(found.Traces) != 1 || found.Traces[0].TraceID != id || found.Traces[0].Spans != 2 {
			w.t.Errorf("want one trace of two spans: %+v, %v", found, err)
		}
		if t, err := w.archive().Get(w.t.Context(), span.TraceID{}); err == nil {
			w.t.Errorf("the id of zeros gives %d spans", t.Spans)
		}
	})
}
