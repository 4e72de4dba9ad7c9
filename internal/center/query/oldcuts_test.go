package query_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// The fixtures are this drawing as the edges of earlier releases sealed it, with claims and with span indexes that are searched by key.
var oldDrawing = drawing{seed: 3, traces: 120, cut: true}

type oldCuts struct {
	Windows [3][]struct {
		Model     []byte
		SpanIndex []byte `json:"Reserve"`
	}
	// Files and Keys are the disk and the etcd data of a center of that release.
	Files, Keys map[string][]byte
}

func succeed(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func readOldCuts(t *testing.T, name string) (old oldCuts) {
	file, err := os.Open("testdata/" + name + ".json.gz")
	succeed(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	succeed(t, err)
	succeed(t, json.NewDecoder(text).Decode(&old))
	return old
}

// mixedWith returns the fixture's windows, but today's for those that are upgraded.
func (old *oldCuts) mixedWith(todays [3][]spool.Window, upgraded func(region, minute int) bool) (windows [3][]spool.Window) {
	for region := range windows {
		windows[region] = slices.Clone(todays[region])
		for minute, was := range old.Windows[region] {
			if !upgraded(region, minute) {
				windows[region][minute] = spool.Window{Start: at(minute), Model: was.Model, SpanIndex: was.SpanIndex}
			}
		}
	}
	return windows
}

// Regions are upgraded one by one, so each kind of model must find its parents in each kind of span index.
func TestTheCutsOfEarlierReleasesAreJoinedWithTodays(t *testing.T) {
	testenv.Long(t)
	todays, truth := oldDrawing.draw(t)
	for _, c := range []struct {
		fixture  string
		upgraded int // regions. The first fixture lacks a history that the drawing's truth needs, so one region must have today's.
	}{{"cuts-732badbd", 1}, {"joining-1672ed94", 0}, {"joining-1672ed94", 2}} {
		t.Run(fmt.Sprint(c.fixture, ",upgraded=", c.upgraded), func(t *testing.T) {
			old := readOldCuts(t, c.fixture)
			synctest.Test(t, func(t *testing.T) {
				a, windows := newAsking(t), old.mixedWith(todays, func(region, _ int) bool { return region < c.upgraded })
				for minute := range windows[0] {
					a.play(windows, minute, minute+1)
				}
				compareTallies(t, "the center against the spans", told(t, a.settled()), truth)
			})
		})
	}
}

// The fixture's center has joined the first two windows. Of the third, r0 has delivered and answered, r1 has only delivered, and r2 has done neither.
// So there are ends that wait for answers, and lists of answers that must grow.
func TestJoinsThatAnEarlierReleaseBeganAreFinished(t *testing.T) {
	testenv.Long(t)
	todays, truth := oldDrawing.draw(t)
	old := readOldCuts(t, "joining-1672ed94")
	delivered := [3]int{3, 3, 2}
	for name, upgraded := range map[string]bool{"the regions are upgraded too": true, "only the center is upgraded": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(10)))
				disk, etcd := vfs.NewMem(), coord.NewMem(1)
				for name, data := range old.Files {
					succeed(t, disk.MkdirAll(path.Dir(name)))
					succeed(t, vfs.WriteAtomic(disk, name, data))
				}
				for key, value := range old.Keys {
					etcd.Preload(coord.Put(key, value))
				}
				c := querytest.OnEtcd(t, disk, etcd, ledger.Config{})
				windows := old.mixedWith(todays, func(region, minute int) bool { return upgraded && minute >= delivered[region] })
				for region := range windows {
					for _, w := range windows[region][delivered[region]:] {
						deliverNext(t, c, fmt.Sprint("r", region), w)
					}
				}
				for region := range windows {
					answerRounds(t, c, fmt.Sprint("r", region), windows[region])
				}
				time.Sleep(time.Minute)
				compareTallies(t, "the center against the spans", told(t, c), truth)
				listed, err := c.Windows(t.Context(), query.Filter{Regions: []string{"r2"}, From: at(1), To: at(3)})
				succeed(t, err)
				if before, after := listed[0].ModelVersion, listed[1].ModelVersion; before != 0 || after < 6 || after > 6 != upgraded {
					t.Errorf("the windows around the upgrade have the model versions %d and %d", before, after)
				}
			})
		})
	}
}

// deliverNext adds a window to a chain that another center began.
func deliverNext(t *testing.T, c *querytest.Center, region string, w spool.Window) {
	v, err := c.Ledger.View(t.Context())
	succeed(t, err)
	e, err := spool.Describe(w, time.Minute, v.Region(region).First, v.Region(region).Hash)
	succeed(t, err)
	succeed(t, c.Ledger.Deliver(t.Context(), region, []link.SentWindow{{Entry: e, Model: w.Model}}))
}
