package link_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/linktest"
	"tracefold/internal/testenv"
)

// Y1070: a model's chunks went to several center nodes, and none had them all.
func TestTheLinkWorksBehindABalancer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	linktest.BehindABalancer(t, linktest.AtRandom,
		TestFillsAFarLinkButNeverPassesItsRate, TestTheSlowestLink, TestResumesAfterACut, TestLargeModelsCrossThroughFaults,
		TestTheCenterBeginsOnAModelThatIsStillCrossing, TestALostConfirmationCostsNoSecondUpload, TestALargeLaneMessageCrossesALinkThatKeepsBreaking,
		TestEarlyPartsCrossThroughFaults, TestEarlyPartsThatAreNotCommittedOrAreForgottenDoNoHarm,
		TestARegionStaysWithABusyCenterNodeButLeavesAStuckOne, TestARegionWaitsForTheHeartbeatOfTheNodeThatHasItsModel,
		TestTheRegionOfADeadNodeDeliversOnlyToItsNewHome, TestARegionThatFindsNoHomeStillDelivers,
		TestAShipperOnASlowPathGivesWay, TestAShipperThatAloneIsCutOffGivesWay, TestTheCertificateNamesTheRegion)
}

func TestARegionChangesNodesBehindABalancer(t *testing.T) {
	t.Parallel()
	for _, picking := range []linktest.Picking{linktest.AtRandom, linktest.InTurn} {
		linktest.BehindABalancer(t, picking,
			TestASessionsCallsAllReachOneNode, TestLongAnswersAreFetchedFromTheNodeThatMadeThem, TestARegionGoesOnWhicheverCenterNodeFails,
			TestFailsOverBetweenCenters, TestARegionLeavesACenterNodeThatKeepsRefusingItsLane, TestARegionWithABacklogGoesStraightHomeFromABusyNode)
	}
	linktest.BehindABalancer(t, linktest.TheSameOne, TestARegionLeavesACenterNodeThatKeepsRefusingItsLane)
}

// lanes keeps the lane of a region's latest session.
type lanes struct {
	atomic.Pointer[link.Lane]
	sessions atomic.Int64
}

func (l *lanes) config(bitsPerSecond int64) link.Config {
	return link.Config{BitsPerSecond: bitsPerSecond, Lane: func(_ context.Context, lane *link.Lane) { l.sessions.Add(1); l.Store(lane) }}
}

// The live counts go ahead, the sample and the exemplars in bulk, and the answers to recalls and searches as calls.
func TestASessionsCallsAllReachOneNode(t *testing.T) {
	var lane lanes
	runEdges(t, 1, farWAN(), lane.config(2e6), func(t *testing.T, _ *rig) {
		l := lane.Load()
		ahead := func(name string, body []byte) ([]byte, error) { return l.Ahead(name, body, 64) }
		var calls sync.WaitGroup
		names := make([]string, 12)
		for i := range names {
			calls.Go(func() {
				name, err := []func(string, []byte) ([]byte, error){l.Call, l.Bulk, ahead}[i%3]("name", bytes.Repeat([]byte{byte(i)}, 100_000*(i%2)))
				names[i] = fmt.Sprint(string(name), err)
			})
		}
		if calls.Wait(); len(slices.Compact(slices.Clone(names))) != 1 || lane.sessions.Load() != 1 {
			t.Errorf("%d sessions got the answers %q", lane.sessions.Load(), names)
		}
	})
}

// keptDigests is a link.DigestKeeper whose files are their own headings.
type keptDigests struct{ files sync.Map }

func (k *keptDigests) Headings(context.Context, string) (map[string][]byte, error) {
	all := map[string][]byte{}
	for name, file := range k.files.Range {
		all[name.(string)] = file.([]byte)
	}
	return all, nil
}

func (k *keptDigests) Keep(_ context.Context, _, name string, _, file []byte) error {
	k.files.Store(name, file)
	return nil
}

func (k *keptDigests) File(ctx context.Context, region, name string) ([]byte, error) {
	all, err := k.Headings(ctx, region)
	return all[name], err
}

func recovering(context.Context, string, coverage.Question) (coverage.Answer, error) {
	return coverage.Answer{Recovering: true}, nil
}

// A region asks these after a restore.
func TestLongAnswersAreFetchedFromTheNodeThatMadeThem(t *testing.T) {
	var lane lanes
	runEdges(t, 1, farWAN(), lane.config(2e6), func(t *testing.T, _ *rig) {
		l, file := lane.Load(), noise(t, 0, 200_000)
		if err := l.KeepDigests("one", nil, file); err != nil {
			t.Fatal(err)
		}
		if headings, err := l.ListDigests(nil); err != nil || !bytes.Equal(headings["one"], file) {
			t.Errorf("the list has a heading of %d bytes: %v", len(headings["one"]), err)
		}
		if got, err := l.DigestFile("one"); err != nil || !bytes.Equal(got, file) {
			t.Errorf("the file has %d bytes: %v", len(got), err)
		}
		if answer, err := l.AskCoverage(coverage.Question{}); err != nil || !answer.Recovering {
			t.Errorf("the answer is %+v: %v", answer, err)
		}
	})
}

// Behind a balancer, the other nodes relay some of the connections.
func TestARegionGoesOnWhicheverCenterNodeFails(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(r *rig, node string)
		stall time.Duration // of the lane's calls, at most
	}{
		"dies":      {func(r *rig, node string) { r.centers.Crash(node, 0) }, 6 * time.Second},
		"restarts":  {func(r *rig, node string) { r.centers.Crash(node, 0); r.centers.Start(node) }, 6 * time.Second},
		"is paused": {func(r *rig, node string) { r.Net.Isolate(node); r.centers.Coord.Cut(node) }, 12 * time.Second},
	} {
		for further, whose := range []string{"its own node ", "another node "} {
			t.Run(whose+name, func(t *testing.T) {
				var at atomic.Value
				var answered atomic.Pointer[time.Time]
				var stall atomic.Int64
				runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: 2e6, Lane: func(ctx context.Context, lane *link.Lane) {
					for clock.Sleep(ctx, time.Second/4) {
						if name, err := lane.Ahead("name", nil, 64); err == nil {
							if at.Store(string(name)); answered.Load() != nil {
								stall.Store(max(stall.Load(), int64(time.Since(*answered.Load()))))
							}
							answered.Store(new(time.Now()))
						}
					}
				}}, func(t *testing.T, r *rig) {
					r.seal(noise(t, 0, 2_000_000)) // 9 s of the link
					time.Sleep(5 * time.Second)
					c.fault(r, r.centers.Names[(slices.Index(r.centers.Names, at.Load().(string))+further)%3])
					took := r.Drain(c.stall + 15*time.Second)
					time.Sleep(c.stall)
					longest := max(time.Duration(stall.Load()), time.Since(*answered.Load()))
					if t.Log("the model took", took, "and calls stalled for", longest); longest > c.stall {
						t.Error("that is too long")
					}
				})
			})
		}
	}
}

func TestNothingIsRelayedIfEachAddressIsOneNode(t *testing.T) {
	var lane lanes
	runEdges(t, 1, farWAN(), lane.config(2e6), func(t *testing.T, r *rig) {
		for _, from := range r.centers.Names {
			for _, to := range r.centers.Names {
				r.Net.Cut(from, to)
			}
		}
		for i, home := range r.centers.Names {
			r.mu.Lock()
			r.home = home
			r.mu.Unlock()
			time.Sleep(10 * time.Second)
			r.seal(noise(t, byte(i), 500_000))
			r.Drain(6 * time.Second)
			if name, err := lane.Load().Call("name", nil); string(name) != home {
				t.Errorf("the region is at %s, and its home is %s: %v", name, home, err)
			}
		}
	})
}
