package sim

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// processor is a machine's. Work takes no time in a simulation, so only Config.ShardRate makes a machine slow.
type processor struct {
	taken atomic.Int64 // the percent that other programs have
	used  atomic.Int64 // the nanoseconds that a test has spent
}

func (p *processor) Used() time.Duration { return time.Duration(p.used.Load()) }

func (p *processor) Speed() background.Speed {
	time.Sleep(500 * time.Millisecond)
	return background.Speed{Cores: 1 - float64(p.taken.Load())/100, Steps: 1}
}

// slowDown starts a machine again, with shards that read a third of what the senders offer.
func (m *machine) slowDown() {
	m.crash()
	m.cfg.ShardRate = 100
	m.processor.taken.Store(67)
	m.start()
}

// mend starts a machine again as it was.
func (m *machine) mend() {
	m.crash()
	m.cfg.ShardRate = 0
	m.processor.taken.Store(0)
	m.start()
}

func (w *world) isSpared(m *machine) bool {
	return w.edges[0].edge.Load().Status().Spared[m.cfg.Name] != ""
}

func (w *world) hasPartitions(m *machine) bool {
	return slices.ContainsFunc(w.records().State.Assignments, func(t position.Assignment) bool { return t.Node == m.cfg.Name })
}

// awaitWithin fails unless something comes about in time.
func (w *world) awaitWithin(d time.Duration, what string, done func() bool) {
	w.t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Second) {
		if time.Since(began) > d {
			w.t.Fatalf("after %v, it is not so that %s", d, what)
		}
	}
}

func TestASlowEdgeIsSparedUnderAnyLeaderAndTakenBack(t *testing.T) {
	testenv.Long(t)
	simulate(t, 54, 6, nil, func(w *world) {
		slow := w.edges[5]
		slow.slowDown()
		w.awaitWithin(time.Minute, "it is spared", func() bool { return w.isSpared(slow) && !w.hasPartitions(slow) })
		w.requireSteady(30*time.Second, 20*time.Second)
		if windows := w.windowsNow(); marked(windows[1:], "") > 0 { // the region began in the first
			w.t.Error(windows)
		}

		first := w.holder(leader.Role)
		first.crash()
		time.Sleep(10 * time.Second)
		first.start()
		slow.slowDown()
		time.Sleep(10 * time.Second)
		for range 90 {
			if time.Sleep(time.Second); !w.isSpared(slow) || w.hasPartitions(slow) || w.holder(leader.Role) == slow {
				w.t.Fatal("it has work again, after a change of leader and its own restart")
			}
		}

		slow.mend()
		w.awaitWithin(2*time.Minute, "it is taken back", func() bool { return !w.isSpared(slow) && w.hasPartitions(slow) })
		w.settle()
	})
}

// giveRoles deposes their holders, and fails the other edges' writes to etcd until m has them.
func (w *world) giveRoles(m *machine, roles []string) {
	m.etcd.SetFault(func(name string, _ bool) error {
		if name != m.cfg.Name {
			return errors.New("another is to have the role")
		}
		return nil
	})
	defer m.etcd.SetFault(nil)
	member := m.member.Load()
	for _, role := range roles {
		w.awaitWithin(10*time.Second, "it is the "+role, func() bool {
			holder, ok := member.Holder(role)
			if ok && holder.Name != m.cfg.Name {
				member.Depose(w.t.Context(), role, holder)
			}
			return holder.Name == m.cfg.Name
		})
	}
}

func TestASlowLeaderSparesItself(t *testing.T) {
	simulate(t, 55, 6, nil, func(w *world) {
		slow := w.edges[0]
		slow.slowDown()
		time.Sleep(time.Second)
		roles := []string{leader.Role, "shipper"}
		w.giveRoles(slow, roles)
		if w.isSpared(slow) {
			w.t.Fatal("it was spared before it had the roles")
		}
		w.awaitWithin(time.Minute, "it is spared", func() bool { return w.isSpared(slow) && !w.hasPartitions(slow) })
		time.Sleep(3 * time.Second)
		for _, role := range roles {
			if holder, ok := slow.member.Load().Holder(role); !ok || holder.Name == slow.cfg.Name {
				w.t.Errorf("the %s is %q", role, holder.Name)
			}
		}
		w.requireSteady(time.Minute, 20*time.Second)
		if windows := w.settle(); marked(windows[1:], "") > 0 {
			w.t.Error(windows)
		}
	})
}

// Its shards are behind, as when they replay, but its machine is as fast as the others.
func TestASoundEdgeThatIsBehindIsNotSpared(t *testing.T) {
	testenv.Long(t)
	simulate(t, 56, 6, nil, func(w *world) {
		behind := w.edges[5]
		behind.slowDown()
		for _, m := range w.edges {
			m.processor.taken.Store(67)
		}
		time.Sleep(time.Minute)
		if w.isSpared(behind) || time.Since(behind.edge.Load().Status().NextWindow) < 3*w.cfg.Window {
			w.t.Errorf("it is spared, or not behind: %+v", behind.edge.Load().Status())
		}
		behind.mend()
		w.settle()
	})
}

// sendOnce sends a new span through a door, as a sender that never tries again.
func (w *world) sendOnce(door *intake.Server, trace uint64, asJSON bool) {
	w.t.Helper()
	now := time.Now()
	s := &sentSpan{trace: 1<<40 + trace, id: 1, name: "op1", start: now.Add(-time.Millisecond), end: now, offered: now}
	w.oracle.mu.Lock()
	w.oracle.spans = append(w.oracle.spans, s)
	w.oracle.mu.Unlock()
	body, contentType := marshal([]*sentSpan{s}), "application/x-protobuf"
	if asJSON {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		w.must(err)
		body, err = new(ptrace.JSONMarshaler).MarshalTraces(traces)
		w.must(err)
		contentType = "application/json"
	}
	answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(w.t.Context(), http.MethodPost, "/v1/traces", bytes.NewReader(snappy.Encode(nil, body)))
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("Content-Encoding", "snappy")
	if door.Handler().ServeHTTP(answer, r); answer.Code != http.StatusOK || time.Since(now) >= 10*time.Second {
		w.t.Fatalf("after %v, the answer is %d: %s", time.Since(now), answer.Code, answer.Body)
	}
	w.oracle.mu.Lock()
	defer w.oracle.mu.Unlock()
	s.acked = time.Now()
}

func TestASparedEdgeLosesNothingOfASenderThatNeverTriesAgain(t *testing.T) {
	simulate(t, 57, 6, nil, func(w *world) {
		slow := w.edges[5]
		slow.slowDown()
		w.awaitWithin(time.Minute, "it is spared", func() bool { return w.isSpared(slow) && !w.hasPartitions(slow) })
		w.awaitWithin(10*time.Second, "it is out of time", func() bool { // it counts none while it measures its speed
			slow.processor.used.Add(int64(time.Second))
			return slow.edge.Load().Relay() != nil
		})
		doors, stored := make([]*intake.Server, len(w.edges)), make([]atomic.Int64, len(w.edges))
		for i, m := range w.edges {
			e := m.edge.Load()
			doors[i] = intake.New(intake.Config{Relay: e.Relay, OnStored: func(intake.Request, *record.Batch) { stored[i].Add(1) }}, e)
			e.ServeRelays(doors[i])
		}
		var trace uint64
		sendTen := func() {
			for range 10 {
				slow.processor.used.Add(int64(time.Second))
				trace++
				w.sendOnce(doors[5], trace, trace%2 == 0)
			}
		}
		sendTen()
		for i := range w.edges {
			if n := stored[i].Load(); (n == 0) != (i == 5) {
				w.t.Errorf("edge %d has stored %d of the requests that edge 5 has no time for", i, n)
			}
		}
		w.edges[4].isolate()
		if sendTen(); stored[5].Load() != 1 {
			w.t.Errorf("it has taken %d requests itself, where one found no answer", stored[5].Load())
		}
		slow.mend()
		if windows := w.settle(); marked(windows[1:], "") > 0 {
			w.t.Error(windows)
		}
	})
}
