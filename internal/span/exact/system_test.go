package exact_test

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/edge/supply"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// sampledID returns an id that the sample keeps even at a very low rate.
func sampledID() (id span.TraceID) {
	for n := uint64(1); !exact.Level(16).Keeps(id); n++ {
		binary.BigEndian.PutUint64(id[8:], n)
	}
	return id
}

func TestTheSampleIsWholeAcrossRegionsAndTime(t *testing.T) {
	simulate(t, usual, func(w *world) {
		long := sampledID()
		w.send("r2", "back", exacttest.Span{Trace: long, ID: 2, Parent: 1, End: time.Now()})
		ids := w.play(2*time.Minute, 5, 10, w.randomID)
		if t, err := w.archive().Stored(w.t.Context(), long); err != nil || !t.Partial {
			w.t.Errorf("want a child without its root marked as partial: %v, %v", t, err)
		}
		w.regions["r2"].wan.Cut()
		ids = append(ids, w.play(2*time.Minute, 5, 10, w.randomID)...)
		w.stored(ids)
		w.send("r1", "front", exacttest.Span{Trace: long, ID: 1, End: time.Now(), Duration: 4 * time.Minute})
		w.regions["r2"].wan.Heal()
		time.Sleep(2 * time.Minute)
		want := len(kept(ids, 2)) + 1
		if whole, sure := w.stored(append(ids, long)); whole != want || sure != want {
			w.t.Errorf("%d traces are whole, and %d say so; want %d", whole, sure, want)
		}
	})
}

func TestTheSampleKeepsToItsShareForAnyIDs(t *testing.T) {
	testenv.Long(t)
	type form func(id *span.TraceID, n uint64)
	for name, shape := range map[string]form{
		"random":   func(*span.TraceID, uint64) {},
		"X-Ray":    func(id *span.TraceID, _ uint64) { copy(id[:], "\x67\x89\xab\xcd") },
		"64 bits":  func(id *span.TraceID, _ uint64) { clear(id[:8]) },
		"counter":  func(id *span.TraceID, n uint64) { clear(id[:]); binary.BigEndian.PutUint64(id[8:], n) },
		"sampled":  func(id *span.TraceID, _ uint64) { id[9], id[10] = 0xff, id[10]|0xc0 },
		"all ones": func(id *span.TraceID, _ uint64) { copy(id[8:], strings.Repeat("\xff", 8)) },
		"one id":   func(id *span.TraceID, _ uint64) { copy(id[:], strings.Repeat("\xff", 16)) },
	} {
		t.Run(name, func(t *testing.T) {
			o := usual
			o.bits, o.oneIn = 1e6, 1
			simulate(t, o, func(w *world) {
				const d, share = 8 * time.Minute, 2500 // bytes a second
				var n uint64
				ids := w.play(d, 60, 400, func() span.TraceID { id := w.randomID(); n++; shape(&id, n); return id })
				r := w.regions["r1"]
				if sent := r.bundle.Load(); sent > share*int64((d+time.Minute).Seconds()) || r.wan.Peak() > o.bits {
					w.t.Errorf("the sample took %d bytes, and the link %d bit/s", sent, r.wan.Peak())
				}
				if name == "one id" {
					return
				}
				time.Sleep(time.Minute)
				// Once the level has settled, the quiet region keeps just what the busy one can afford.
				late := ids[len(ids)*3/4:]
				whole, sure := w.stored(late)
				if whole < len(late)/64 || sure < whole*3/4 {
					w.t.Errorf("of %d traces, %d are whole and %d say so", len(late), whole, sure)
				}
			})
		})
	}
}

func TestRecallSaysWhatItLacks(t *testing.T) {
	o := usual
	o.oneIn, o.ring = -1, 1<<20
	simulate(t, o, func(w *world) {
		ids := w.play(5*time.Minute, 10, 1000, w.randomID)
		time.Sleep(exact.Lag)
		next := func() span.TraceID { id := ids[len(ids)-1]; ids = ids[:len(ids)-1]; return id }
		want := func(id span.TraceID, missing int, words string) {
			w.t.Helper()
			if _, m, said := w.recall(id); m != missing && missing >= 0 || !strings.Contains(said, words) || words == "" && said != "" {
				w.t.Errorf("it lacks %d spans and says %q; want %d and %q", m, said, missing, words)
			}
		}
		first := next()
		want(first, 0, "")
		want(ids[0], 1, "r1: recall reaches back to")
		want(w.randomID(), 0, "r2: not found, and recall reaches back to")

		w.regions["r2"].wan.Cut()
		want(next(), 1, "r2: it did not answer in time")
		want(first, 0, "") // it was stored
		time.Sleep(time.Minute)
		want(next(), 1, "r2: its link to the center is down")
		w.regions["r2"].wan.Heal()
		time.Sleep(time.Minute)

		w.regions["r1"].Net.Isolate("r1-" + map[bool]string{true: "1", false: "0"}[w.regions["r1"].shipper() == "r1-0"])
		want(next(), -1, "did not answer")
		w.regions["r1"].Net.Heal()
		for _, name := range w.centers.Names {
			w.centers.Crash(name, 0)
			time.Sleep(30 * time.Second)
			want(next(), 0, "")
			w.centers.Start(name)
		}
	})
}

func TestManyRecallsAtOnce(t *testing.T) {
	simulate(t, usual, func(w *world) {
		ids := w.play(20*time.Second, 5, 10_000, w.randomID)
		var wg sync.WaitGroup
		for _, id := range ids {
			a := w.archive()
			wg.Go(func() {
				if t, err := a.Get(w.t.Context(), id); err != nil || t.Spans != 2 {
					w.t.Errorf("%v, %v", t, err)
				}
			})
		}
		wg.Wait()
	})
}

func TestAGiantTraceIsCutAndSparesTheOthers(t *testing.T) {
	simulate(t, usual, func(w *world) {
		giant, payload := sampledID(), make([]byte, 1<<20)
		for i := range uint64(20) {
			w.send("r1", "front", exacttest.Span{Trace: giant, ID: i + 1, End: time.Now(), Payload: payload})
		}
		ids := w.play(10*time.Second, 5, 10, w.randomID)
		time.Sleep(time.Minute)
		if _, sure := w.stored(ids); sure != len(kept(ids, 2)) {
			w.t.Errorf("%d others are whole, want %d", sure, len(kept(ids, 2)))
		}
		if t, _, said := w.recall(giant); t == nil || !t.Partial || !strings.Contains(said, "too large") {
			w.t.Errorf("want it marked as cut: %s", said)
		}
	})
}

var seeds = flag.Int("seeds", 12, "how many seeds the test of random faults runs")

func TestNoFaultMakesAPartOfATracePassForTheWhole(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, usual, func(w *world) {
				w.rng = rand.New(rand.NewPCG(seed, 0))
				var ids []span.TraceID
				for range 8 {
					undo := w.fault()
					ids = append(ids, w.play(time.Duration(1+w.rng.IntN(60))*time.Second, 3, 10, w.randomID)...)
					for range 3 {
						w.recall(ids[w.rng.IntN(len(ids))])
					}
					w.stored(kept(ids[len(ids)*3/4:], 2))
					undo()
					ids = append(ids, w.play(time.Duration(w.rng.IntN(40))*time.Second, 3, 10, w.randomID)...)
				}
				time.Sleep(2 * time.Minute)
				w.stored(kept(ids, 2))
				calm := kept(w.play(time.Minute, 3, 10, w.randomID), 2)
				time.Sleep(time.Minute)
				if _, sure := w.stored(calm); sure != len(calm) {
					w.t.Errorf("afterwards %d of %d traces are whole", sure, len(calm))
				}
			})
		})
	}
}

func (w *world) fault() (undo func()) {
	r := w.regions[fmt.Sprint("r", 1+w.rng.IntN(2))]
	g, name := r.Group, r.Names[w.rng.IntN(3)]
	kind := w.rng.IntN(6)
	slog.Info("fault", "kind", kind, "node", name)
	switch kind {
	case 0:
		r.wan.Cut()
		return r.wan.Heal
	case 1:
		g, name = w.centers, w.centers.Names[w.rng.IntN(3)]
	case 2:
		name = r.shipper()
	case 3:
		r.wan.Cut()
		g.Wipe(name)
		return func() { g.Start(name); r.wan.Heal() }
	}
	g.Crash(name, w.rng.Uint64N(3))
	return func() { g.Start(name) }
}

func TestSearchAndRetention(t *testing.T) {
	testenv.Long(t)
	o := usual
	o.oneIn, o.center = 1, 1<<20
	simulate(t, o, func(w *world) {
		began := time.Now()
		w.play(10*time.Second, 5, 10, w.randomID)
		odd := w.randomID()
		w.send("r2", "", exacttest.Span{Trace: odd, ID: 1, Name: "pay\xff", End: time.Now(), Duration: time.Minute, Failed: true})
		time.Sleep(time.Minute)
		count := func(set func(*archive.Query)) int {
			q := archive.Query{Limit: 100}
			set(&q)
			found, err := w.archive().Search(w.t.Context(), q)
			if err != nil {
				w.t.Fatal(err)
			}
			return len(found.Traces)
		}
		for i, c := range []struct {
			want int
			set  func(*archive.Query)
		}{
			{51, func(*archive.Query) {}},
			{20, func(q *archive.Query) { q.Limit = 0 }},
			{50, func(q *archive.Query) { q.Service = "back" }},
			{0, func(q *archive.Query) { q.Service, q.Regions = "back", []string{"r1"} }},
			{0, func(q *archive.Query) { q.Service, q.Operation = "back", "root" }},
			{1, func(q *archive.Query) { q.Service, q.Operation = record.UnknownService, "pay\ufffd" }},
			{1, func(q *archive.Query) { q.Errors = true }},
			{1, func(q *archive.Query) { q.MinDuration = time.Second + 1 }},
			{50, func(q *archive.Query) { q.MinDuration, q.MaxDuration = time.Second, time.Second }},
			{10, func(q *archive.Query) { q.From, q.To = began.Add(time.Second), began.Add(3*time.Second) }},
			{0, func(q *archive.Query) { q.Kinds = exact.Exemplar | exact.Recalled }},
			{1, func(q *archive.Query) { q.Match = func(t *archive.Trace) bool { return t.TraceID == odd } }},
		} {
			if got := count(c.set); got != c.want {
				w.t.Errorf("case %d finds %d traces, want %d", i, got, c.want)
			}
		}

		ids := w.play(3*time.Minute, 10, 2000, w.randomID)
		time.Sleep(15 * time.Minute)
		if whole, _ := w.stored(ids); whole == 0 || whole > 500 || w.centers.Up("c-0").Store.Stats().Bytes > o.center {
			w.t.Errorf("%d traces of 2 kB are kept in 1 MiB", whole)
		}
		if time.Sleep(time.Hour); count(func(*archive.Query) {}) > 0 {
			w.t.Error("traces outlived their age")
		}
	})
}

// More entries expire during the outage than one transaction can delete.
func TestTheOldestTracesGoFirst(t *testing.T) {
	testenv.Long(t)
	o := usual
	o.oneIn = -1
	simulate(t, o, func(w *world) {
		ids := w.play(time.Second, coord.MaxOps/2+50, 0, w.randomID)
		time.Sleep(time.Minute)
		for _, id := range ids {
			w.recall(id)
		}
		for _, name := range w.centers.Names {
			w.centers.Crash(name, 1)
		}
		time.Sleep(2 * time.Hour)
		for _, name := range w.centers.Names {
			w.centers.Start(name)
		}
		partly := false
		for range 60 {
			time.Sleep(time.Second)
			_, first := w.archive().Stored(w.t.Context(), ids[0])
			_, last := w.archive().Stored(w.t.Context(), ids[len(ids)-1])
			if first == nil && errors.As(last, new(*archive.Miss)) {
				w.t.Fatal("a new trace went before the oldest")
			}
			partly = partly || last == nil && errors.As(first, new(*archive.Miss))
		}
		if whole, _ := w.stored(ids); whole > 0 || !partly {
			w.t.Errorf("%d traces outlived their age; deleted in several steps: %v", whole, partly)
		}
	})
}

func TestExemplarsAreFairCompletedAndBounded(t *testing.T) {
	o := usual
	o.oneIn = -1
	simulate(t, o, func(w *world) {
		notable := func(id span.TraceID, service string, why model.Candidate, d time.Duration) {
			end := time.Now().UnixNano()
			top := span.Span{Start: end - int64(d), End: end, Op: span.NewOp(service, "root", 0), Status: span.StatusError}
			anyUp[*supply.Node](w, w.regions["r1"].Group).OnCandidate(id, []span.Skeleton{top.Skeleton()}, why)
		}
		var rare []span.TraceID
		for second := range 180 {
			ids := w.play(time.Second, 200, 300, w.randomID)
			for i, id := range ids[:190] {
				notable(id, fmt.Sprint("busy", i%20), model.CandidateError, time.Second)
			}
			if second%45 == 20 {
				notable(ids[190], fmt.Sprint("quiet", second), model.CandidateError, time.Second)
				notable(ids[191], "busy0", model.CandidateShape, time.Second)
				notable(ids[192], "busy0", model.CandidateSlow, 3*time.Second)
				notable(ids[193], "busy0", model.CandidateSlow, 2*time.Second)
				rare = append(rare, ids[190:193]...)
			}
		}
		time.Sleep(time.Minute)
		if _, sure := w.stored(rare); sure != len(rare) {
			w.t.Errorf("%d of %d rare exemplars are whole", sure, len(rare))
		}
		found, err := w.archive().Search(w.t.Context(), archive.Query{Kinds: exact.Exemplar, Limit: archive.MaxTraces})
		if err != nil || len(found.Traces) < 50 || len(found.Traces) > 300 {
			w.t.Fatalf("want about one exemplar for each service and round: %d, %v", len(found.Traces), err)
		}
		for _, t := range found.Traces {
			if w.judge(t.TraceID, t, nil) > 0 {
				w.t.Errorf("%s was not completed: %q", t.ID, t.Notes)
			}
		}
	})
}

// stageModels prepares some large models, and returns what puts them in the spool.
func (r *region) stageModels(w *world, n int) (seal func()) {
	var windows []spool.Window
	for i := range n {
		start, calls := time.Unix(int64(60*i), 0), make([]querytest.Trace, 4000)
		for j := range calls {
			calls[j] = querytest.Call(uint64(j+1), hex.EncodeToString(w.noise(400)), start.Add(time.Second), time.Millisecond, 0)
		}
		windows = append(windows, spool.Window{Start: start, Model: querytest.Fit(w.t, time.Minute, calls...)})
	}
	return func() {
		ops, err := r.spool.Stage(w.t.Context(), windows...)
		if err == nil {
			_, err = r.Up(r.Names[0]).Cluster.Txn(w.t.Context(), nil, ops...)
		}
		if err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestModelsGoFirstAndRecallStillAnswers(t *testing.T) {
	testenv.Long(t)
	o := usual
	o.oneIn, o.bits = 1, 2e6
	simulate(t, o, func(w *world) {
		ids, r := w.play(time.Minute, 40, 1000, w.randomID), w.regions["r1"]
		r.stageModels(w, 6)()
		began, slowest := time.Now(), time.Duration(0)
		for left := 1; left > 0; _, left = r.spool.Usage() {
			asked := time.Now()
			if _, missing, said := w.recall(ids[w.rng.IntN(len(ids))]); missing > 0 {
				w.t.Errorf("a recall beside a backlog lacks %d spans: %s", missing, said)
			}
			slowest = max(slowest, time.Since(asked))
			w.play(time.Second, 40, 1000, w.randomID)
		}
		took, bare := time.Since(began), time.Duration(w.shelf.linkBytes.Load()*8*int64(time.Second)/o.bits)
		w.t.Logf("the backlog took %s, for %s of bare bytes; the slowest recall took %s", took, bare, slowest)
		if took > bare*5/4 || r.wan.Peak() > o.bits {
			w.t.Errorf("the link's peak was %d bit/s", r.wan.Peak())
		}
	})
}

// A model is sealed while the sample of a long cut is on its way.
func TestARecallDoesNotWaitForABundle(t *testing.T) {
	o := usual
	o.oneIn, o.bits = 1, 1e6
	simulate(t, o, func(w *world) {
		r, large := w.regions["r1"], span.TraceID{1}
		w.send("r1", "front", exacttest.Span{Trace: large, ID: 1, End: time.Now(), Payload: w.noise(30_000)})
		r.wan.Cut()
		w.play(8*time.Minute, 2, 1000, w.randomID)
		sealed := r.stageModels(w, 2)
		before := r.bundle.Load()
		for r.wan.Heal(); r.bundle.Load() < before+300_000; {
			time.Sleep(10 * time.Millisecond)
		}
		sealed()
		time.Sleep(2 * time.Second)
		began := time.Now()
		if _, missing, said := w.recall(large); missing > 0 {
			w.t.Errorf("a recall beside a model and a bundle failed: %s", said)
		}
		w.t.Log("the recall took", time.Since(began))
	})
}

func TestTheSampleOutlivesANode(t *testing.T) {
	for name, cut := range map[string]time.Duration{"link up": 0, "link cut": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, usual, func(w *world) {
				r := w.regions["r1"]
				if cut > 0 {
					r.wan.Cut()
				}
				var ids []span.TraceID
				for _, node := range r.Names { // one after another, each with its disk
					ids = append(ids, w.play(cut/3+44*time.Second, 20, 10, w.randomID)...)
					r.Wipe(node)
					time.Sleep(20 * time.Second)
					r.Start(node)
					time.Sleep(20 * time.Second)
				}
				r.wan.Heal()
				time.Sleep(2 * time.Minute)
				want := kept(ids, 2)
				if whole, _ := w.stored(want); whole != len(want) {
					w.t.Errorf("%d of %d sampled traces are whole", whole, len(want))
				}
			})
		})
	}
}
