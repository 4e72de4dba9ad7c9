package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/testenv"
)

// Two regions call each other while their edges crash and the center's bucket fails. The calls must be exact when they are new,
// after they were compacted amid more of those faults, and after the center was rebuilt from its bucket.
func TestCallsBetweenRegionsOutliveCrashesCompactionAndARebuild(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range someSeeds(max(*seeds/50, 1)) {
		synctest.Test(t, func(t *testing.T) {
			c := startCalls(t, seed)
			defer c.stop()
			old := c.callAmidFaults()
			c.requireCalls("at first", old)

			crashAll(c.machines()...)
			time.Sleep(27 * time.Hour) // the age at which a window's own record goes
			for _, m := range c.machines() {
				m.start()
			}
			recent := c.callAmidFaults()
			var listed struct{ Windows []window }
			if c.must(c.oracle.get("windows?region=r1&"+old.period, &listed)); len(listed.Windows) != 1 {
				t.Fatalf("ten minutes are not compacted into one step: %+v", listed.Windows)
			}
			c.requireCalls("after compaction", old, recent)

			c.center.crash()
			c.center.replaceDisk(vfs.NewMem())
			c.center.etcd = coord.NewMem(1)
			c.center.start()
			time.Sleep(2 * time.Minute)
			c.requireCalls("after the rebuild", old, recent)
		})
	}
}

// callingWorld has two regions and a bucket. Its oracle sends and checks nothing by itself.
type callingWorld struct {
	*world
	objects *buckettest.Mem
	traces  uint64
}

func startCalls(t *testing.T, seed uint64) *callingWorld {
	c := &callingWorld{objects: buckettest.NewMem(seed)}
	c.world = &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), network: peer.NewMem(), bucket: c.objects}
	c.cfg = config.Node{Window: time.Minute, Grace: 20 * time.Second, LinkRate: 20e6, DiskBytes: 8 << 30, MemoryBytes: 2 << 30}
	c.build(3, 1)
	settings := &c.center.cfg
	settings.Bucket, settings.RetainModels, settings.RetainByWindow = "memory", time.Hour, time.Hour
	for _, m := range c.machines() {
		m.start()
	}
	c.oracle = startOracle(c.world, seed)
	c.oracle.abort()
	return c
}

// sentCalls is all calls of ten minutes.
type sentCalls struct {
	period string            // as a query
	counts map[string][2]int // calls and failures, by "caller>callee"
}

// callAmidFaults makes calls for five minutes, and returns when the center should have joined and uploaded them all.
func (c *callingWorld) callAmidFaults() sentCalls {
	from := time.Now().Truncate(10 * time.Minute)
	if time.Since(from) > 4*time.Minute {
		from = from.Add(10 * time.Minute)
	}
	time.Sleep(max(time.Until(from), 0) + 10*time.Second)
	sent := sentCalls{fmt.Sprintf("from=%d&to=%d", from.Unix(), from.Unix()+600), map[string][2]int{}}
	for second := range 300 {
		c.call(time.Duration(second)*time.Second, sent.counts)
	}
	c.objects.Fail(0.2)
	for _, m := range []*machine{c.edges[0], c.abroad[0], c.edges[1], c.center, c.edges[2]} {
		c.awaitSeal()
		m.restartAtStep(c.rng.IntN(24))
		time.Sleep(time.Second)
	}
	c.objects.Fail(0)
	c.oracle.senders.Wait()
	time.Sleep(time.Until(from.Add(13 * time.Minute)))
	return sent
}

// call has a service of one region call one of the other, after some time. Either end may be sent late, or twice.
func (c *callingWorld) call(after time.Duration, counts map[string][2]int) {
	regions, services := [][]*machine{c.edges, c.abroad}, []string{"shop", "depot"}
	caller, failed, end := c.rng.IntN(2), c.rng.IntN(9) == 0, time.Now().Add(after)
	c.traces++
	for i, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
		region, inset := caller^i, time.Duration(i)*10*time.Millisecond
		s := &sentSpan{trace: c.traces, id: uint64(i + 1), parent: uint64(i), service: services[region], name: "call", failed: failed,
			start: end.Add(inset - 100*time.Millisecond), end: end.Add(-inset),
			odd: func(out ptrace.Span) { out.SetKind(kind); out.SetFlags(1<<8 | uint32(i)<<9) }} // whether its parent is remote
		for range 1 + c.rng.IntN(6)/5 {
			wait, next := after+time.Duration(c.rng.IntN(10)/9*c.rng.IntN(100))*time.Second, c.rng.IntN(3)
			c.oracle.senders.Go(func() {
				ctx, edges := c.t.Context(), regions[region]
				for ; clock.Sleep(ctx, wait) && !c.oracle.offer(ctx, edges[next%len(edges)], []*sentSpan{s}); next++ {
					wait = time.Second
				}
			})
		}
	}
	name := services[caller] + ">" + services[1-caller]
	n := counts[name]
	if n[0]++; failed {
		n[1]++
	}
	counts[name] = n
}

func (c *callingWorld) requireCalls(when string, all ...sentCalls) {
	c.t.Helper()
	for _, sent := range all {
		var answer struct {
			Edges []struct {
				Caller, Callee string
				Calls, Failed  int
			}
			Operations []struct{ Count int }
		}
		c.must(c.oracle.get("edges?"+sent.period, &answer))
		c.must(c.oracle.get("operations?"+sent.period, &answer))
		got, calls, spans := map[string][2]int{}, 0, 0
		for _, e := range answer.Edges {
			got[e.Caller+">"+e.Callee], calls = [2]int{e.Calls, e.Failed}, calls+e.Calls
		}
		for _, op := range answer.Operations {
			spans += op.Count
		}
		if !maps.Equal(got, sent.counts) || spans != 2*calls {
			c.t.Errorf("%s, %s has %d spans and the calls %v, want %v", when, sent.period, spans, got, sent.counts)
		}
	}
}
