package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

// steady returns windows that each have a call of their own, and a late one of the window before. The stamps of neighbours overlap.
func (c center) steady(writer string, from, to int) (windows []spool.Window) {
	for i := from; i < to; i++ {
		w := by(writer, c.window(i, max(i-1, from), i))
		w.Stamps = []spool.Stamps{{at(i).Unix(), at(i + 1).Unix()}}
		windows = append(windows, w)
	}
	return windows
}

// recovering is a center that has lost etcd's data, and whose old files come back in batches.
type recovering struct {
	center
	cfg  ledger.Config
	etcd *coord.Mem
	old  *vfs.Mem
}

func (c center) recoverWith(cfg ledger.Config, files []string) *recovering {
	r := &recovering{center{c.Center, vfs.NewMem(), c.t}, cfg, coord.NewMem(1), c.Disk}
	must(c.t, r.Disk.MkdirAll("store"))
	r.turnUp(files)
	return r
}

func (r *recovering) turnUp(files []string) {
	r.Stop()
	for _, file := range files {
		data, err := vfs.ReadFile(r.old, file)
		must(r.t, err)
		must(r.t, vfs.WriteAtomic(r.Disk, file, data))
	}
	r.Center = querytest.OnEtcd(r.t, r.Disk, r.etcd, r.cfg)
	time.Sleep(2 * time.Minute)
}

// sameWindows wants every window to be applied, with the spans that it had.
func (c center) sameWindows(want []query.Window) {
	c.t.Helper()
	got := c.windows(0, len(want))
	if !slices.EqualFunc(got, want, func(a, b query.Window) bool { return a.State == ledger.Applied && a.Spans == b.Spans }) {
		for _, w := range got {
			c.t.Log(w.Start, w.State, w.Spans)
		}
		c.t.Errorf("these are not the %d windows that there were", len(want))
	}
}

// The region changes its leader at window 2, is idle in window 4, and is rebuilt at window 5.
func TestEveryStoredModelCountsInWhateverOrderItsFilesTurnUp(t *testing.T) {
	for release, strip := range map[string]func(*link.SentWindow){
		"present":  func(*link.SentWindow) {},
		"c298602d": func(p *link.SentWindow) { p.Version, p.Stamps = 3, nil },
		"732badbd": func(p *link.SentWindow) { p.Version, p.Origin = 2, spool.Origin{} },
	} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(release, "/", seed), func(t *testing.T) {
				run(t, ledger.Config{}, func(t *testing.T, c center) {
					all := sealedBy("first", nil, c.chain(0, "a", append(c.steady("v", 0, 4), c.window(4))...))
					sealedBy("second", all[:2], all[2:])
					for i := range all {
						strip(&all[i])
					}
					all = append(all, sealedBy("third", nil, c.chain(5, "b", c.steady("w", 5, 20)...))...)
					time.Sleep(time.Until(at(20)))
					for _, p := range all[:19] {
						c.send(p)
					}
					files := slices.Sorted(slices.Values(c.Disk.Files()))
					c.send(all[19])
					want, calls := c.windows(0, 20), c.exported()

					rand.New(rand.NewPCG(seed, 0)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
					atOnce := int(seed%2) * 6
					r := c.recoverWith(ledger.Config{}, files[:atOnce])
					r.send(all[19])
					for batch := range slices.Chunk(files[atOnce:], []int{len(files), 9, 3}[seed%3]) {
						r.turnUp(batch)
					}
					if r.sameWindows(want); r.exported() != calls {
						t.Errorf("the export has %d calls of %d", r.exported(), calls)
					}
				})
			})
		}
	}
}

// The rebuilt region has read the segments of window 1 again, so that model's calls are counted already.
func TestAStoredModelThatWasReplayedStaysAGap(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		old := slices.Concat(c.steady("v", 0, 1), c.steady("w", 1, 2))
		c.send(sealedBy("first", nil, c.chain(0, "a", old...))...)
		replay := c.window(2, 1, 1)
		replay.Origin = old[1].Origin
		r := c.recoverWith(ledger.Config{}, nil)
		r.send(sealedBy("second", nil, c.chain(2, "b", replay))...)
		r.turnUp(c.Disk.Files())
		r.expect("2? l2 0?")
	})
}
