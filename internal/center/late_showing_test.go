package center_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

// Window i has i+1 failed calls, and is delivered 25 s after its end. The third, or the first, is slow to show, in one way or another.
// Rules run once a minute, at several seconds of it. Each must see every window, and repeat one only if no new one shows.
func TestARuleSeesEachWindowHoweverLateItShows(t *testing.T) {
	for name, c := range map[string]struct {
		commit, joins time.Duration
		first         bool
		restart       bool // of the node that answers, soon after
		want          map[int][]float64
	}{
		"no fault":                   {want: map[int][]float64{30: {1, 2, 3, 4, 5}, 50: {1, 2, 3, 4, 5}}},
		"only a restart":             {restart: true, want: map[int][]float64{30: {1, 2, 3, 4, 5}, 50: {1, 2, 3, 4, 5}}},
		"a slow commit":              {commit: 8 * time.Second},
		"a slow commit, and restart": {commit: 8 * time.Second, restart: true},
		"a slow first commit":        {first: true, commit: 8 * time.Second, want: map[int][]float64{30: {0, 1.5, 3, 4, 5}, 50: {1, 2, 3, 4, 5}}},
		"late joins":                 {joins: 15 * time.Second},
		"late joins, and a restart":  {joins: 15 * time.Second, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.want == nil { // The run that finds nothing new repeats the last window. The next has the mean of two.
				c.want = map[int][]float64{30: {1, 2, 2, 3.5, 5}, 50: {1, 2, 3, 4, 5}}
			}
			slow := 2
			if c.first {
				slow = 0
			}
			synctest.Test(t, func(t *testing.T) {
				disk, etcd := vfs.NewMem(), coord.NewMem(1)
				s := siteOf(t, querytest.OnEtcd(t, disk, etcd, ledger.Config{Regions: []string{"r1"}}))
				var heldUntil atomic.Pointer[func() time.Time]
				etcd.SetFault(func(_ string, applied bool) error {
					if until := heldUntil.Load(); until != nil && !applied {
						time.Sleep(time.Until((*until)()))
					}
					return nil
				})
				got := map[int][]float64{}
				for i := range 5 {
					s.send(i+1, "shop post client 30ms failed", "pay charge server 20ms failed")
					s.send(1, "browser fetch client 30ms @nowhere", "web get server 20ms") // so that there are joins to wait for
					w, end := spool.Window{Start: s.window, Model: querytest.Fit(t, time.Minute, s.pending["r1"]...)}, s.window.Add(time.Minute)
					clear(s.pending)
					until := func(second int) { time.Sleep(time.Until(end.Add(time.Duration(second) * time.Second))) }
					until(25)
					if center, began := s.Center, time.Now(); i == slow {
						heldUntil.Store(new(func() time.Time {
							if center.Ledger.Cached().Region("r1").Next.Equal(end) {
								return began.Add(c.joins)
							}
							return began.Add(c.commit)
						}))
					}
					go s.Deliver("r1", w)
					for _, second := range []int{30, 50} {
						until(second)
						got[second] = append(got[second], s.rule(`round(60 * sum(rate(traces_service_graph_request_failed_total[1m])), 0.5)`, 0))
					}
					if _, err := s.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
						t.Fatal(err)
					}
					if i == slow && c.restart {
						s.Stop()
						s = siteOf(t, querytest.OnEtcd(t, disk, etcd, ledger.Config{Regions: []string{"r1"}}))
					}
					s.window = end
				}
				for second, want := range c.want {
					if !slices.Equal(got[second], want) {
						t.Errorf("the rule at second %d saw %v failed calls, not %v", second, got[second], want)
					}
				}
			})
		})
	}
}

func TestARuleSeesCallsThatAreJoinedWhileTheCalleesRegionIsCutOff(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(7, "depot get client 30ms peer.service=auth failed @late", "auth check server 20ms")
		late := s.pending["late"]
		var failed []float64
		for minute := range 10 {
			if minute == 6 {
				s.pending["r2"] = late
			}
			if minute < 2 || minute > 8 {
				s.deliver("r1", "r2")
			} else {
				s.deliver("r2")
			}
			failed = append(failed, s.rule(failedCalls, 0))
		}
		if want := []float64{0, 0, 0, 0, 0, 0, 7, 0, 0, 0}; !slices.Equal(failed, want) {
			t.Errorf("the runs saw %v failed calls, not %v", failed, want)
		}
	})
}

// The region falls silent just after a delivery, so no heartbeat says when that showed.
func TestARestartGivesNoRuleTheLastWindowOfAnOverdueRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		s := siteOf(t, querytest.OnEtcd(t, disk, etcd, ledger.Config{}))
		s.deliver("r1")
		heard := time.Now()
		if _, err := s.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
			t.Fatal(err)
		}
		s.send(7, "depot get client 30ms failed", "auth check server 20ms failed")
		s.deliver("r1")
		if n := s.rule(failedCalls, 0); n != 7 {
			t.Errorf("a rule saw %v of 7 failed calls", n)
		}
		time.Sleep(5 * time.Minute)
		s.Stop()
		s = siteOf(t, querytest.OnEtcd(t, disk, etcd, ledger.Config{}))
		if n := s.rule(failedCalls, 0); n != 0 {
			t.Errorf("five minutes later, a rule saw %v of them again", n)
		}
		if at := s.Ledger.Cached().Region("r1").Heartbeat.At; !at.Equal(heard) {
			t.Errorf("the heartbeat of %v has moved to %v", heard, at)
		}
		if body := s.get("/tracefold/v1/regions", http.StatusOK, nil); strings.Contains(body, "sightings") {
			t.Errorf("the API shows the ledger's own notes: %s", body)
		}
	})
}
