package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// asking is three regions that keep their keys, and a center that asks for them. Each has three nodes.
type asking struct {
	*testing.T
	center  *linktest.Group
	regions []linktest.Region
	wans    []*linktest.WAN
	watch   atomic.Pointer[askWatch]
}

func newAsking(t *testing.T) *asking { return newAskingWithin(t, ledger.Limits{}, nil) }

// newAskingWithin gives the center limits, and each region so many bytes for its keys, unless room is nil.
func newAskingWithin(t *testing.T, limits ledger.Limits, room func() int64) *asking {
	return newAskingWith(t, limits, link.Config{SpanIndexRoom: room})
}

func newAskingWith(t *testing.T, limits ledger.Limits, cfg link.Config) *asking {
	center := querytest.Within(limits)
	center.Regions = []string{"r0", "r1", "r2"}
	w, a := linktest.NewWorld(t), &asking{T: t}
	a.center = w.NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 3, func(n *linktest.Node) {
		l := ledger.New(n.Cluster, n.Store, center)
		n.Value = &querytest.Center{Engine: query.New(l, n.Store, query.Limits{}), Ledger: l, Store: n.Store}
		listener, err := w.Net.Host(n.Name).Listen(n.Name + ":link")
		if err != nil {
			t.Fatal(err)
		}
		server := link.NewServer(n.Creds, l)
		server.Join(n.Cluster, n.Peer)
		server.HandleAsks(watchedAsks{l, &a.watch})
		n.Tasks.Go(func() { l.Run(n.Ctx) })
		n.Tasks.Go(func() { _ = server.Serve(n.Ctx, listener) })
	})
	cfg.BitsPerSecond, cfg.Answer = 200e6, true // so that each model is one upload
	var addrs []string
	for _, name := range a.center.Names {
		addrs = append(addrs, name+":link")
	}
	for i := range 3 {
		a.wans = append(a.wans, &linktest.WAN{Delay: 70 * time.Millisecond})
		cfg.Centers = a.wans[i].Centers(t, addrs...)
		a.regions = append(a.regions, w.NewRegion(fmt.Sprint("r", i), 3, time.Minute, a.wans[i], cfg))
	}
	time.Sleep(5 * time.Second)
	return a
}

func (a *asking) seal(region int, w spool.Window) {
	for !a.regions[region].Seal(w) {
		time.Sleep(time.Second)
	}
}

// settled returns a center node once all is delivered and joined.
func (a *asking) settled() *querytest.Center {
	for _, r := range a.regions {
		r.Drain(10 * time.Minute)
	}
	time.Sleep(2 * time.Minute)
	return a.center.Up(a.center.Names[0]).Value.(*querytest.Center)
}

// fault cuts a link, or crashes a node, for some seconds.
func (a *asking) fault(random *rand.Rand) {
	region, length := random.IntN(len(a.regions)), time.Duration(random.IntN(20000))*time.Millisecond
	group, name := a.regions[region].Group, a.regions[region].Shipper()
	switch random.IntN(3) {
	case 0:
		a.wans[region].Cut()
		time.Sleep(length)
		a.wans[region].Heal()
		return
	case 1:
		group, name = a.center, a.center.Names[random.IntN(3)]
	}
	if name != "" {
		group.Crash(name, random.Uint64())
		time.Sleep(length)
		group.Start(name)
	}
}

func TestKeysAreAskedForBehindABalancer(t *testing.T) {
	linktest.BehindABalancer(t, linktest.AtRandom, TestACallWithNoSpanOfItsOwnIsJoinedAcrossRegions, TestRequestsAreMarkedIfTheKeysThatWouldNestThemAreGone)
}

// Keys that stay in their regions join every call once, whatever fails meanwhile. The last region's link is cut for a long time.
func TestCallsAreJoinedByAsking(t *testing.T) {
	testenv.Long(t)
	const minutes = 9
	windows, truth, sent, _ := cutWorkload(t, minutes, true)
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			a, random := newAsking(t), rand.New(rand.NewPCG(seed, 0))
			for minute := range minutes {
				for region := range windows {
					a.seal(region, windows[region][minute])
					time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
					a.fault(random)
					if seed == 1 {
						a.wans[2].Cut()
					}
				}
			}
			a.wans[2].Heal()
			c := a.settled()
			compareEdges(t, edges(t, c, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow}), sums.Calls, truth)
			compareEdges(t, edges(t, c, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow, CallerSide: true}), sums.Calls, sent)
			var spans, fragments int
			err := c.Export(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(0), To: at(minutes)}}, func(query.Coverage) {}, func(trace *regen.Trace) error {
				for _, s := range trace.Spans {
					if spans++; s.Fragment {
						fragments++
					}
				}
				return nil
			})
			if err != nil || spans == 0 || fragments > spans/10000 {
				t.Errorf("%d of %d spans lack their parents: %v", fragments, spans, err)
			}

			for minute := minutes; minute < minutes+17; minute++ {
				for region := range windows {
					a.seal(region, spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute)})
				}
			}
			a.settled()
			for _, r := range a.regions {
				if kept, err := r.Up(r.Names[0]).Value.(*spool.Spool).SpanIndexes(t.Context()); len(kept) > 0 || err != nil {
					t.Errorf("%d reserves are kept after their reach: %v", len(kept), err)
				}
			}
		})
	}
}

func TestCallsWhoseKeysAreGoneAreMarked(t *testing.T) {
	const minutes = 4
	windows, _, _, _ := cutWorkload(t, minutes, true)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		for minute := range minutes {
			windows[1][minute].SpanIndex = []byte("damaged")
			for region := range windows {
				a.seal(region, windows[region][minute])
			}
		}
		got := edges(t, a.settled(), query.SumsQuery{Filter: query.Filter{Regions: []string{"r0"}}, Table: sums.Callers})
		if len(got.Incomplete) != 1 || !strings.Contains(got.Incomplete[0].Reason.String(), "calls from r1 may be missing") {
			t.Errorf("incomplete: %v", got.Incomplete)
		}
	})
}
