package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// histories draws restores and losses of etcd's data. Each stretch of traffic between two steps has an operation of its own.
// Nothing is sent twice, so none may ever count more than it has. And all must count that the last disks descend from.
type histories struct {
	*world
	sent    map[string]int
	own     []string // the operations that the present disks have acknowledged, or descend from disks that have
	backups []history
	wasCut  bool
}

type history struct {
	backup
	own []string
}

// traffic has timely, late and early spans acknowledged for up to some time. Some traces go on from one second to the next.
func (h *histories) traffic(most time.Duration) {
	name := fmt.Sprint("stretch ", string(rune('a'+len(h.sent))))
	h.own, h.sent[name] = append(slices.Clip(h.own), name), 0
	for range h.rng.Int64N(int64(most/time.Second)) + 1 {
		for _, late := range []time.Duration{0, 3 * time.Second, 25 * time.Second, -12 * time.Second} {
			s := spanAt(int(time.Now().Unix()%1e6/3)*100+int(late/time.Second), time.Now().Add(-late))
			s.name, s.id = name, uint64(len(h.sent))<<16+uint64(h.sent[name])
			h.oracle.add(s)
			h.sent[name]++
		}
		time.Sleep(time.Second)
	}
}

func (h *histories) save() { h.backups = append(h.backups, history{h.backUp(), h.own}) }

func (h *histories) cutLink() { h.wasCut = true; h.world.cutLink() }

// restart starts the edges, one of them perhaps late, with the link up or cut.
func (h *histories) restart() {
	h.pause(15 * time.Second)
	late, cut := h.edges[h.rng.IntN(len(h.edges))], h.rng.IntN(3) == 0
	if h.center.heal(); cut {
		h.cutLink()
	}
	if h.rng.IntN(4) == 0 {
		h.startAllBut(late)
		h.pause(time.Minute)
	}
	h.startAllBut()
	h.awaitState("every edge takes data", func() bool { return !slices.ContainsFunc(h.edges, func(m *machine) bool { return m.refusal() != nil }) })
}

// goBack starts from one of the backups. The disks that it displaces become one.
func (h *histories) goBack(epoch func(before int64) int64) {
	b := h.backups[h.rng.IntN(len(h.backups))]
	h.save()
	crashAll(h.edges...)
	h.restore(b.backup, true)
	h.own, h.edges[0].etcd.Epoch = b.own, epoch(b.epoch)
	h.restart()
}

var turns = map[string]func(*histories){
	"backup":        (*histories).save,
	"cut the link":  (*histories).cutLink,
	"heal the link": func(h *histories) { h.center.heal() },
	"power cut":     func(h *histories) { crashAll(h.edges...); h.restart() },
	"restore":       func(h *histories) { h.goBack(func(int64) int64 { return time.Now().Unix() }) },
	"snapshot":      func(h *histories) { h.goBack(func(before int64) int64 { return before }) },
	"lose etcd":     func(h *histories) { crashAll(h.edges...); emptyEtcd(h.edges...); h.restart() },
	"lose etcd and the fingerprints": func(h *histories) {
		crashAll(h.edges...)
		h.deleteFingerprints(h.edges...)
		emptyEtcd(h.edges...)
		h.restart()
	},
	"lose the center's etcd": func(h *histories) {
		h.center.crash()
		emptyEtcd(h.center)
		h.oracle.mu.Lock()
		clear(h.oracle.shown) // its last delivery shows as pending until the region next delivers
		h.oracle.mu.Unlock()
		h.center.start()
	},
}

func TestRandomRestoresCountNothingTwiceAndLoseNothingOnLiveDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 8) {
		schedule := func(c *config.Node) {
			if seed%4 == 3 { // several windows are open at once
				c.Window, c.Grace = 4*time.Second, 10*time.Second
			}
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { simulate(t, seed, 3, schedule, drawHistories) })
	}
}

func drawHistories(w *world) {
	w.oracle.lossy = true
	w.oracle.finish()
	time.Sleep(time.Minute)
	h, names := &histories{world: w, sent: map[string]int{}}, slices.Sorted(maps.Keys(turns))
	h.traffic(20 * time.Second)
	h.save()
	for range 5 {
		h.traffic([]time.Duration{5, 20, 45}[w.rng.IntN(3)] * time.Second)
		name := names[w.rng.IntN(len(names))]
		w.t.Log(time.Now().UTC().Format("15:04:05.000"), "after", h.own[len(h.own)-1]+":", name)
		slog.Info("SIM " + name)
		turns[name](h)
	}
	h.traffic(20 * time.Second)
	w.center.heal()
	time.Sleep(recovery)

	var answer struct {
		Operations []struct {
			Operation string
			Count     int
		}
	}
	w.must(w.oracle.get(fmt.Sprintf("operations?from=%d&to=%d", time.Now().Add(-time.Hour).Unix(), time.Now().Unix()), &answer))
	counted := map[string]int{}
	for _, op := range answer.Operations {
		counted[op.Operation] = op.Count
	}
	excused := h.wasCut && marked(w.windowsNow(), "was not applied") > 0 // L30: a spooled model may have outlived its segments
	for name, sent := range h.sent {
		if short := counted[name] < sent && slices.Contains(h.own, name); counted[name] > sent || short && !excused {
			w.t.Errorf("%s has %d spans, and %d count", name, sent, counted[name])
		} else if short {
			w.t.Logf("%s has %d spans, and only %d count, in marked windows", name, sent, counted[name])
		}
	}
	if status := w.edges[0].edge.Load().Status(); w.t.Failed() {
		w.t.Logf("the region is at %+v with %d bytes in its spool, and the center has %+v", status.Progress, status.SpoolBytes, w.windowsNow())
	}
}

// The senders resend and retry throughout. Two edges lose their disks, and the third has only older records of etcd. Its files are present, as old, or without the stored ones.
func TestNoCountFallsWhenOneDiskIsLeftWithOldRecords(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range append(someSeeds(*seeds/16), 55, 223) { // in those two, early spans once gave way to a model that replayed others
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 3, nil, func(w *world) {
				w.oracle.lossy = true
				time.Sleep(40 * time.Second)
				w.pause(w.cfg.Window)
				old := w.backUp()
				if w.pause(40 * time.Second); seed%2 == 0 {
					w.cutLink()
				}
				w.pause(20 * time.Second)
				crashAll(w.edges...)
				emptyEtcd(w.edges...)
				w.edges[0].etcd.Preload(old.records...)
				for _, m := range w.edges[1:] {
					m.replaceDisk(vfs.NewMem())
				}
				switch seed / 4 % 3 {
				case 1:
					w.edges[0].disk = old.disks[0]
				case 2:
					w.edges[0].disk.OnRemoval(nil) // until it starts
					w.deleteStoredFiles(w.edges[0])
				}
				w.center.heal()
				w.startAllBut(w.edges[:seed/2%2]...)
				w.pause(time.Minute)
				w.startAllBut()
				time.Sleep(3 * time.Minute) // the oracle looks every 4 s
			})
		})
	}
}
