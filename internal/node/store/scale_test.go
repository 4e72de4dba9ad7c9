package store

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

var (
	scaleNodes = flag.Int("nodes", 12, "the nodes of TestManyFiles")
	scaleFiles = flag.Int("files", 2000, "its files")
)

// TestManyFiles checks that losing a disk moves only what was on it. With -v it
// prints what each phase costs a node.
func TestManyFiles(t *testing.T) {
	simulate(t, strings.Repeat("a", *scaleNodes), func(g *sim) {
		phase := func(name string, run func()) {
			before := testenv.CPUTime()
			run()
			g.t.Logf("%s: %v of CPU a node", name, (testenv.CPUTime()-before)/time.Duration(len(g.nodes)))
		}
		phase("storing", func() {
			var ops []coord.Op
			for i := range *scaleFiles {
				ops = append(ops, must(g.nodes[i%len(g.nodes)].Stage(g.t.Context(), fmt.Sprint("models/r1/", 1_000_000_000+i), []byte("x"))).Op())
				if len(ops) == 500 || i == *scaleFiles-1 {
					g.commit(0, ops...)
					ops = nil
				}
			}
			time.Sleep(time.Minute)
		})
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		g.t.Logf("%d MiB of heap a node", memory.HeapAlloc>>20/uint64(len(g.nodes)))
		phase("10 idle minutes", func() { time.Sleep(10 * time.Minute) })
		held := g.nodes[0].Stats().Held
		before := g.revisions()
		phase("replacing a disk", func() {
			g.replace(0, vfs.NewMem())
			time.Sleep(time.Minute)
		})
		changed := 0
		for name, rev := range g.revisions() {
			if before[name] != rev {
				changed++
			}
		}
		if stats := g.nodes[1].Stats(); stats.Short+stats.Lost != 0 || changed != held || g.copiesOnDisk() != 3**scaleFiles {
			g.t.Fatalf("%+v; %d records changed for %d copies lost; %d copies", stats, changed, held, g.copiesOnDisk())
		}
	})
}

func (g *sim) revisions() map[string]int64 {
	revs := map[string]int64{}
	for _, e := range must(g.nodes[1].cluster.List(g.t.Context(), filePrefix)) {
		revs[e.Key] = e.Rev
	}
	return revs
}
