package ledger_test

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// slowBucket takes as long for a read as a cloud's does.
type slowBucket struct{ *memBucket }

func (b slowBucket) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	time.Sleep(30 * time.Millisecond)
	return b.memBucket.ReadAt(ctx, name, offset, n)
}

// fitRegions returns some minutes of regions that call each other, by region and minute.
func fitRegions(t *testing.T, regions, minutes int) [][]spool.Window {
	g := workload.New(workload.Config{Seed: 1, SpansPerSecond: 100, Regions: regions, Services: 100})
	cfg, windows := model.Config{CrossRegion: true, Withhold: true}, make([][]spool.Window, regions)
	for region := range windows {
		for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
			for trace := range g.Traces(region, at(minute), at(minute+1)) {
				f.AddTrace(trace.ID, trace.Spans)
			}
			file, spanIndex, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			windows[region] = append(windows[region], spool.Window{Start: at(minute), Model: file, SpanIndex: spanIndex})
		}
	}
	return windows
}

// playMinute has all regions deliver a minute and answer for its keys, and waits until its calls are joined.
func playMinute(t *testing.T, c *querytest.Center, windows [][]spool.Window, minute int) {
	for region := range windows {
		c.Deliver(fmt.Sprint("r", region), windows[region][minute])
	}
	var replies sync.WaitGroup
	for region := range windows {
		reply := searchSpanIndexes(t, c.Ledger, region, at(0), func(minute int) []byte { return windows[region][minute].SpanIndex })
		replies.Go(func() {
			if err := c.Ledger.Reply(t.Context(), fmt.Sprint("r", region), reply); err != nil {
				t.Error(err)
			}
		})
	}
	for replies.Wait(); c.Ledger.Cached().JoinsDue(); {
		time.Sleep(time.Second)
	}
}

// Twelve full regions fill half of five 8 GiB disks in a minute and a half. These regions are small, and their center's disks as much smaller.
func TestACenterWithSmallDisksKeepsUpOnASlowBucket(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const regions, minutes = 4, 22
	windows := fitRegions(t, regions, minutes)
	calls := func(t *testing.T, c *querytest.Center) (counts []string) {
		answer, err := c.Sums(t.Context(), query.SumsQuery{Table: sums.Calls, By: query.ByRegion | query.ByService | query.ByName, CountsOnly: true})
		if err != nil || len(answer.Series) < 100 {
			t.Fatalf("%+v, %v", answer, err)
		}
		for _, s := range answer.Series {
			counts = append(counts, fmt.Sprint(s.Labels, s.Points[0].Count))
		}
		return counts
	}
	var want []string
	var minuteBytes int64
	synctest.Test(t, func(t *testing.T) {
		c := querytest.New(t, ledger.Config{})
		for minute := range minutes {
			playMinute(t, c, windows, minute)
		}
		want, minuteBytes = calls(t, c), c.Store.Bytes()/minutes
	})
	synctest.Test(t, func(t *testing.T) {
		limits, b := ledger.DefaultLimits, slowBucket{newMemBucket()}
		limits.CacheBytes = minuteBytes * 3 / 2
		cfg := querytest.Within(limits)
		cfg.Bucket = b
		c := querytest.New(t, cfg)
		var most int64
		var joining, compacting time.Duration
		for minute := range minutes {
			time.Sleep(time.Until(at(minute + 1).Add(30 * time.Second)))
			began := time.Now()
			most = max(most, c.Store.Bytes())
			playMinute(t, c, windows, minute)
			joining = max(joining, time.Since(began))
			for !c.Ledger.Cached().Settled() {
				time.Sleep(time.Second)
			}
			compacting = max(compacting, time.Since(began))
		}
		b.With(func() {
			t.Logf("joins took up to %v and compaction %v, with %d reads; before a delivery, the disks held %.1f minutes", joining, compacting, b.Reads, float64(most)/float64(minuteBytes))
		})
		if joining > 10*time.Second || compacting > time.Minute || most > limits.CacheBytes*5/4 {
			t.Error("the center does not keep up")
		}
		if !reflect.DeepEqual(calls(t, c), want) {
			t.Error("the calls differ from those of a center without a bucket")
		}
	})
}
