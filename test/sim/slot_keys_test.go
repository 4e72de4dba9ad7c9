package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// littleMemory has owners store even a slot's few hundred bytes of keys.
func littleMemory(c *config.Node) { c.MemoryBytes = 8 << 20 }

// callers has client spans acknowledged, each with its server, so that their keys stay in the region.
// Two operations have enough for a file, and the few keys of the others go to the leader.
func (w *world) callers(rng *rand.Rand) []*sentSpan {
	clients := w.oracle.newSpans(400)
	w.oracle.mu.Lock()
	for i, s := range clients {
		if s.name, s.odd = fmt.Sprint("op", i%2), func(s ptrace.Span) { s.SetKind(ptrace.SpanKindClient) }; i < 10 {
			s.name = fmt.Sprint("op", i)
		}
	}
	servers := serversOf(clients, 2)
	w.oracle.spans = append(w.oracle.spans, servers...)
	w.oracle.mu.Unlock()
	for _, batch := range [][]*sentSpan{clients, servers} {
		w.oracle.retry(w.t.Context(), rng, 0, 1000, func(m *machine) bool { return w.oracle.offer(w.t.Context(), m, batch) })
	}
	return clients
}

func serversOf(clients []*sentSpan, id uint64) (servers []*sentSpan) {
	for _, c := range clients {
		servers = append(servers, &sentSpan{trace: c.trace, id: id, parent: c.id, service: "bank", name: "serve", start: c.start, end: c.end, odd: func(s ptrace.Span) { s.SetKind(ptrace.SpanKindServer) }})
	}
	return servers
}

// filesOfSlots counts the files of keys that owners have stored, and that span indexes name.
func (w *world) filesOfSlots() (files int) {
	entries, err := w.edges[0].member.Load().List(w.t.Context(), "spool/reserve/")
	w.must(err)
	for _, e := range entries {
		files += strings.Count(string(e.Value), `"At":`)
	}
	return files
}

func TestLateCallsAreJoinedByKeysThatOwnersStored(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world){
		"no fault":     func(*world) {},
		"etcd is lost": (*world).loseEtcd,
		"all power and one disk": func(w *world) {
			crashAll(w.edges...)
			w.edges[4].replaceDisk(vfs.NewMem())
			w.startAllBut()
		},
	} {
		t.Run(name, func(t *testing.T) {
			exactly(t, 5, littleMemory, func(w *world) {
				w.cutLink()
				from, parents := time.Now().Truncate(w.cfg.Window), w.callers(w.rng)
				w.awaitState("owners have stored keys", func() bool { return w.filesOfSlots() > 0 })
				fault(w)
				w.oracle.add(serversOf(parents, 3)...)
				w.center.heal()
				w.awaitAllCounted()
				w.awaitState("every call is joined", func() bool {
					var answer struct {
						Edges []struct {
							Caller, Callee string
							Count          int
						}
					}
					err := w.oracle.get(fmt.Sprintf("edges?service=shop&from=%d&to=%d", from.Unix(), from.Add(w.cfg.Window).Unix()), &answer)
					return err == nil && len(answer.Edges) == 1 && answer.Edges[0].Caller == "shop" && answer.Edges[0].Count == 2*len(parents)
				})
			})
		})
	}
}

func TestRandomFaultsWhileOwnersStoreKeys(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range someSeeds(max(*seeds/32, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, 500+seed, 3+int(seed%3), littleMemory, func(w *world) {
				time.Sleep(20 * time.Second)
				w.callers(w.rng)
				w.awaitState("owners have stored keys", func() bool { return w.filesOfSlots() > 0 })
				var sending sync.WaitGroup
				sending.Go(func() {
					for rng, end := rand.New(rand.NewPCG(seed, 1)), time.Now().Add(70*time.Second); time.Now().Before(end); time.Sleep(w.cfg.Window / 2) {
						w.callers(rng)
					}
				})
				defer sending.Wait()
				w.randomFaults()
			})
		})
	}
}
