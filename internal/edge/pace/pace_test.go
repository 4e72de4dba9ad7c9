package pace

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
	"tracefold/internal/testenv"
)

// capacity is the bytes a second that a region of these tests can keep whole. A span has the usual ones.
const capacity, spanBytes = 10e6, spanWeight

// costs is parts of a core at the capacity. They add up to 1 for whole traces, and to 0.57 for counted ones.
type costs struct{ intake, read, fit, merge, count, mergeCounted float64 }

var usual = costs{intake: 0.45, read: 0.06, fit: 0.32, merge: 0.17, count: 0.05, mergeCounted: 0.01}

const idle, window, grace, savings = 10, 60, 20, 4 // seconds

// region is one edge of one core under its own pace, a second at a time. Intake goes first, then the merge, and then the shard.
// A byte is fitted or counted idle seconds after it is read, and merged once its window is sealed.
type region struct {
	costs
	core    float64 // that the machine gives it
	cores   int     // that it has, and each has a worker
	fits    float64 // times the capacity; see Node
	retry   bool    // senders keep what is refused
	stuck   bool    // the shard does nothing
	awaits  bool    // as it waits for a silent node
	perPull float64 // the seconds that the shard waits for each log position, past what is usual
	trails  uint64  // the log positions that are still on their way to it, as from many writers
	share   float64 // of the partitions. Its costs are for all of the log, so each item is that much dearer
	others  []Report

	snap   *position.Snapshot
	meter  *Meter
	report Report
	busy   float64
	next   uint64
	queue  []float64 // at the senders, by the second in which it was due
	saved  float64   // of the limit, by the edge's rate limiter; negative without a limit
	// Seconds of the core: left from the last second, to be merged, and to be merged at the next seal.
	credit, merging, toMerge float64
	sealed, committed        int // log positions

	// Since the last reset.
	taken          []float64 // times the capacity, by second
	refused, lossy int       // seconds
	whole          float64   // the mean share
	age            int       // from a window's start to its commit, at worst
	lagged         int       // the shard's lag, at worst
}

func newRegion() *region {
	r := &region{costs: usual, core: 1, cores: 1, share: 1, next: 1, snap: &position.Snapshot{}, meter: NewMeter(time.Unix(0, 0))}
	r.publish(0, 0)
	return r
}

// size is the part of their bytes that spans have now. Slim ones cost no less here, which is the worst case.
func (r *region) size() float64 {
	if last := r.snap.Last(); last != nil && last.Slim {
		return 0.5
	}
	return 1
}

func (r *region) uncommitted() *position.Snapshot {
	return &position.Snapshot{Positions: r.snap.Positions[min(r.committed, int(r.next)-1):]}
}

func (r *region) publish(bytes float64, refused int64) {
	seq := r.snap.Seq() + 1
	c := &position.Position{Seq: seq, Since: int64(seq-1) * 1e9, Time: int64(seq) * 1e9, Refused: refused, Taken: int64(bytes / spanBytes),
		Surcharge: int64(bytes * (1 - r.size())), Ranges: []position.Range{{To: int64(bytes * r.size())}}}
	Next(c, r.uncommitted(), append([]Report{r.report}, r.others...), 1)
	r.snap.Positions = append(r.snap.Positions, c)
}

// run offers a multiple of the capacity for some seconds, after a reset.
func (r *region) run(seconds int, offered float64) *region {
	r.taken, r.refused, r.lossy, r.whole, r.age, r.lagged = nil, 0, 0, 0, 0, 0
	for range seconds {
		r.second(offered)
		r.lagged = max(r.lagged, r.lag())
		r.whole += r.snap.Last().WholeShare() / float64(seconds)
	}
	return r
}

func (r *region) second(offered float64) {
	if !r.retry {
		r.queue = nil
	}
	r.queue = append(r.queue, offered)
	limit := cmp.Or(float64(r.snap.Last().Limit)/capacity, math.Inf(1))
	if math.IsInf(limit, 1) {
		r.saved = -1
	} else if r.saved < 0 {
		r.saved = savings * limit * float64(min(r.snap.Last().Flood, 1))
	}
	r.saved = min(r.saved, savings*limit)
	limit += r.saved
	room, late, taken := min(limit, 0.9*r.core/r.intake), len(r.queue)-1, 0.0
	for ; len(r.queue) > 0 && taken < room; r.queue = r.queue[1:] {
		n := min(r.queue[0], room-taken)
		if taken, r.queue[0] = taken+n, r.queue[0]-n; r.queue[0] > 1e-9 {
			break
		}
	}
	if r.saved >= 0 {
		r.saved = limit - taken
	}
	var refused int64
	if len(r.queue) > 0 && room == limit {
		refused, r.refused = 1, r.refused+1
	}
	if r.publish(taken*capacity, refused); r.snap.Last().CountedOnly > 0 {
		r.lossy++
	}
	r.taken = append(r.taken, taken)

	left := r.core - r.intake*taken
	onCore := r.work(left)
	used := background.Usage{Held: seconds(onCore / left * float64(r.cores)), OnCore: seconds(onCore), Process: seconds(onCore + r.intake*taken)}
	r.report, r.busy = r.meter.Report(Node{
		Snap: r.uncommitted(), Next: r.next, Share: r.share, Workers: r.cores, Cores: r.cores, Used: used, Awaits: r.awaits, Lateness: time.Duration(late) * time.Second,
		Fits: r.fits * capacity / spanBytes, Window: window * time.Second, Stuck: 35 * time.Second,
	}, time.Unix(0, r.snap.Last().Time))
}

// work spends what intake has left of a second, and returns how much of that it used.
func (r *region) work(left float64) (onCore float64) {
	load := func(seq uint64) float64 {
		if c := r.snap.Position(seq); c != nil {
			return float64(c.Taken) * spanBytes / capacity
		}
		return 0
	}
	for r.credit += left; r.credit > 0 && !r.stuck && (r.merging > 0 || r.snap.Position(r.next+r.trails) != nil); {
		if merged := min(r.merging, r.credit); merged > 0 {
			r.merging, r.credit, onCore = r.merging-merged, r.credit-merged, onCore+merged
			r.age = max(r.age, int(r.snap.Seq())-r.sealed+window+grace)
			continue
		}
		read, share := load(r.next), r.snap.Position(r.next).WholeShare()
		whole, counted := load(r.next-idle)*share, load(r.next-idle)*(1-share)
		cpu := read*r.read + whole*r.fit + counted*r.count
		spans := r.share * capacity / spanBytes
		r.meter.Add(Step{
			Read: seconds(read * r.read), Whole: seconds(whole * r.fit), Counted: seconds(counted * r.count), Waited: seconds(r.perPull), Worked: seconds(cpu / left * float64(r.cores)),
			Items: read * spans, Spans: read * spans, WholeSpans: whole * spans, CountedSpans: counted * spans,
		})
		r.credit, onCore, r.toMerge = r.credit-cpu-r.perPull*left, onCore+cpu, r.toMerge+whole*r.merge+counted*r.mergeCounted
		if r.next%window == grace {
			r.merging, r.toMerge, r.sealed = r.toMerge, 0, int(r.next)
		}
		r.next++
	}
	if r.credit = min(r.credit, 0); r.merging == 0 {
		r.committed = max(r.sealed-grace, 0)
	}
	return onCore
}

// minutes returns the mean of what each whole minute took.
func (r *region) minutes() (means []float64) {
	for minute := range slices.Chunk(r.taken[:len(r.taken)/60*60], 60) {
		var sum float64
		for _, n := range minute {
			sum += n
		}
		means = append(means, math.Round(sum/60*100)/100)
	}
	return means
}

func (r *region) lag() int { return int(r.snap.Seq() + 1 - r.next) }

// warm returns a region that has carried half its capacity for two minutes and so many seconds.
func warm(more int) *region { return newRegion().run(120+more, 0.5) }

// D14+.
func TestEveryMinuteOfAFloodTakesHalfAsMuchAgainAsTheCapacity(t *testing.T) {
	for _, times := range []float64{2, 4, 10} {
		for _, retry := range []bool{false, true} {
			for phase := 0; phase < window; phase += 10 {
				r := warm(phase)
				r.retry = retry
				minutes := r.run(900, times).minutes()
				if slices.Min(minutes) < 1.5 || slices.Min(minutes[2:]) < 1.65 || slices.Min(r.taken) < 1 || r.age > 140 {
					t.Errorf("%v times from second %d, with retries %t: the minutes took %v, a second %.2f, and data was %d s old", times, phase, retry, minutes, slices.Min(r.taken), r.age)
				}
				r.queue = nil
				if r.run(10, 0.5); r.run(120, 0.5).lossy+r.refused > 0 || r.snap.Last().Limit != 0 {
					t.Errorf("after %v times, %d s lost detail, %d s refused, and the limit is %d", times, r.lossy, r.refused, r.snap.Last().Limit)
				}
			}
		}
	}
}

func TestAFloodLeavesTheShardAShortLag(t *testing.T) {
	for most, costs := range map[int]costs{20: {read: 0.5, fit: 0.5, count: 0.1}, 25: usual} { // without merges, and with them
		for _, times := range []int{2, 4, 10} {
			r := newRegion()
			r.costs = costs
			if r.run(120, 0.5).run(500, float64(times)); slices.Min(r.taken) < 0.8 || r.lag() > most {
				t.Errorf("at %d times with %+v, a second took %.2f at first, and the shard then lagged by %d s", times, costs, slices.Min(r.taken), r.lag())
			}
			if r.run(4800, float64(times)); slices.Min(r.taken) < 0.95 || r.lagged > most {
				t.Errorf("at %d times with %+v, a second took %.2f, and the shard lagged by %d s", times, costs, slices.Min(r.taken), r.lagged)
			}
		}
	}
}

func TestAFloodThatCountingCanCarryIsNotRefusedAndKeepsAllTheTracesThatFit(t *testing.T) {
	for _, times := range []float64{1.15, 1.3, 1.45} {
		r := warm(0)
		r.run(240, times)
		refused, best := r.refused, (1/times-0.57)/0.43
		if r.run(600, times); refused+r.refused > 0 || r.whole < best-0.06 || r.age > 140 {
			t.Errorf("at %v times, %d s refused, %.2f of the traces were whole where %.2f fit, and data was %d s old", times, refused+r.refused, r.whole, best, r.age)
		}
	}
}

// The costs that a node does not measure, and a machine that gives it less than it says.
func TestAFloodIsSteadyThoughTheEstimatesAreWrong(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*region)
		can    float64
	}{
		"a dear merge":     {func(r *region) { r.mergeCounted = 0.1 }, 1 / 0.66},
		"a cheap merge":    {func(r *region) { r.merge, r.mergeCounted = 0.02, 0 }, 1 / 0.56},
		"two cores":        {func(r *region) { r.core, r.cores = 2, 2 }, 2 / 0.57},
		"1.8 of two":       {func(r *region) { r.core, r.cores = 1.8, 2 }, 1.8 / 0.57},
		"two thirds of it": {func(r *region) { r.core = 0.66 }, 0.66 / 0.57},
	} {
		r := newRegion()
		c.change(r)
		r.run(120, 0.3)
		if minutes := r.run(5000, 6).minutes(); slices.Min(minutes[2:]) < 0.9*c.can || r.age > 150 {
			t.Errorf("with %s, the minutes took %v of %.2f, and data was %d s old", name, minutes, c.can, r.age)
		}
	}
}

// Counting does not shorten these merges, so the shard stands still for half of each minute.
func TestLongMergesDoNotMakeTheLimitSwing(t *testing.T) {
	r := newRegion()
	r.costs = costs{intake: 0.1, read: 0.2, fit: 0.3, merge: 0.5, count: 0.2, mergeCounted: 0.5}
	if r.run(120, 0.3).run(240, 4); r.age > 180 { // in which it learns what they cost
		t.Errorf("at first, data was %d s old", r.age)
	}
	if minutes := r.run(5000, 4).minutes(); slices.Min(minutes) < 0.9 || slices.Min(r.taken) < 0.5 || slices.Max(r.taken) > 1.4 || r.age > 150 {
		t.Errorf("the minutes took from %v, the seconds %.2f to %.2f, and data was %d s old", slices.Min(minutes), slices.Min(r.taken), slices.Max(r.taken), r.age)
	}
}

// A small region with many services, on machines whose network takes a part of the core. Its merges took a minute beside intake.
func TestADearMergeLeavesDataFreshInARegionAtItsCapacity(t *testing.T) {
	for _, load := range []float64{0.9, 1.05, 1.2} {
		r := newRegion()
		r.costs, r.core, r.retry = costs{intake: 0.42, read: 0.03, fit: 0.08, merge: 0.17, count: 0.02, mergeCounted: 0.02}, 0.7, true
		if minutes := r.run(1200, load).minutes(); r.age > 150 || slices.Min(minutes) < 0.75 {
			t.Errorf("at a load of %v, data was %d s old, and the minutes took %v", load, r.age, minutes)
		}
	}
}

func TestALoadThatACoreCanCarryLosesNothing(t *testing.T) {
	for name, offer := range map[string]func(int) float64{
		"a step to 90%": func(second int) float64 { return 0.05 + 0.85*float64(min(second/130, 1)) },
		"bursts":        func(second int) float64 { return 0.4 + 1.6*float64(second%70/60) },
	} {
		r := newRegion()
		for second := range 900 {
			r.second(offer(second))
		}
		if r.refused+r.lossy > 0 {
			t.Errorf("with %s, %d s refused and %d s lost detail", name, r.refused, r.lossy)
		}
	}
}

func TestTheSendersBacklogLosesNoDetailUnlessItIsLong(t *testing.T) {
	for outage, lossy := range map[int]bool{20: false, 45: false, 300: true} {
		r := newRegion().run(600, 0.7)
		r.retry, r.queue = true, slices.Repeat([]float64{0.7}, outage)
		if r.run(600, 0.7); r.lossy > 0 != lossy || len(r.queue) > 0 || r.age > 150 {
			t.Errorf("after %d s, %d s lost detail and %d s refused; %d s are still queued, and data was %d s old", outage, r.lossy, r.refused, len(r.queue), r.age)
		}
	}
}

func TestOneSlowNodeCostsNoDetailForAWhile(t *testing.T) {
	r := warm(0)
	r.core, r.others = 0.33, slices.Repeat([]Report{r.report}, 5)
	if r.run(int(patience.Seconds()), 0.5); r.lossy > 0 || r.refused == 0 {
		t.Errorf("%d s lost detail, and %d s refused", r.lossy, r.refused)
	}
	if r.run(300, 0.5); r.run(300, 0.5).lossy == 0 || r.refused > 0 {
		t.Errorf("later, %d s lost detail, and %d s refused", r.lossy, r.refused)
	}
}

// replay has the shard read some seconds again.
func (r *region) replay(seconds int) *region {
	r.next -= uint64(seconds)
	return r
}

func TestAReplayLosesNoDetailAndLimitsIntakeOnlyIfItDoesNotGain(t *testing.T) {
	for load, limited := range map[float64]bool{0.5: false, 0.95: true} {
		r := newRegion().run(200, load).replay(100)
		if r.run(140, load); r.lossy > 0 || r.refused > 0 != limited {
			t.Errorf("at a load of %v, %d s lost detail and %d s refused", load, r.lossy, r.refused)
		}
	}
}

// D1513. A flood keeps the shard behind, so its replay never ends by catching up.
func TestAReplayDoesNotExcuseALagForTheRestOfAFlood(t *testing.T) {
	r := warm(0).replay(10).run(30, 4)
	if r.core = 0.4; r.run(40, 4).lag() < 36 || r.report.Lag < longLag {
		t.Errorf("the shard lags by %d s, and reports %v", r.lag(), r.report.Lag)
	}
}

// As after a long outage, or a commit that was slow.
func TestALongBacklogIsShortAgainWithinThreeMinutes(t *testing.T) {
	r := newRegion().run(400, 0.5).replay(300)
	if r.run(180, 0.95); r.report.Backlog > 100*time.Second || slices.Min(r.taken) < 0.25 {
		t.Errorf("%v of work are left, and a second took only %.2f", r.report.Backlog, slices.Min(r.taken))
	}
}

// D105. In a large region a log position takes long to pull, however few bytes it has.
func TestAFixedCostForEachPositionDoesNotLowerTheLimitForGood(t *testing.T) {
	r := newRegion().run(400, 0.7).replay(300)
	r.perPull = 0.2
	if minutes := r.run(900, 0.7).minutes(); slices.Min(minutes) < 0.3 || r.run(120, 0.7).refused+r.lossy > 0 {
		t.Errorf("the minutes took %v, and then %d s refused and %d s lost detail", minutes, r.refused, r.lossy)
	}
}

func TestAStuckShardStopsIntakeUntilItMoves(t *testing.T) {
	r := warm(0)
	if r.stuck = true; r.run(20, 0.5).refused > 0 {
		t.Error("a pause of 20 s was pushed back")
	}
	if r.run(20, 0.5); slices.Max(r.run(300, 0.5).taken)*capacity > 1 {
		t.Errorf("%.0f bytes a second were taken with nothing read", slices.Max(r.taken)*capacity)
	}
	r.stuck = false
	if r.run(2, 0.5); r.run(18, 0.5).refused+r.lossy > 0 || r.snap.Last().Limit != 0 {
		t.Errorf("then %d s refused and %d s lost detail, and the limit is %d", r.refused, r.lossy, r.snap.Last().Limit)
	}
}

func TestWaitingForAnAbsentNodeLimitsNothing(t *testing.T) {
	r := warm(0)
	r.stuck, r.awaits = true, true
	before := r.run(27, 0.5).refused + r.lossy
	if r.stuck, r.awaits = false, false; before+r.run(120, 0.5).refused+r.lossy > 0 {
		t.Errorf("%d s refused or lost detail", before+r.refused+r.lossy)
	}
	if r.stuck, r.awaits = true, true; slices.Min(r.run(100, 0.5).taken) > 0.25 {
		t.Errorf("a wait without end let %.2f in each second", slices.Min(r.taken))
	}
}

func TestLoadIsKnownBeforeAnyLag(t *testing.T) {
	r := newRegion()
	r.costs = costs{read: 0.2, fit: 0.8}
	if r.run(300, 0.9); r.snap.Last().Limit != 0 || r.lag() > 1 || math.Abs(r.busy-0.9) > 0.03 {
		t.Errorf("a load of %.2f, a lag of %d and a limit of %d", r.busy, r.lag(), r.snap.Last().Limit)
	}
}

func TestANodeThatOnlyCountsIsAtItsLimit(t *testing.T) {
	r := newRegion()
	r.costs = costs{read: 0.1, fit: 0.9, count: 0.1}
	if r.run(120, 0.5).run(25, 3); r.lossy == 0 || r.busy < 1 {
		t.Errorf("%d s lost detail, at a load of %.2f", r.lossy, r.busy)
	}
}

func TestAShardWithCPUToSpareKeepsWholeWhatFitsItsMemory(t *testing.T) {
	const fits = 0.2
	r := newRegion()
	r.fits = fits
	if r.run(60, fits/2).run(8, 2*fits); r.refused+r.lossy > 0 {
		t.Errorf("in a short burst, %d s refused and %d s lost detail", r.refused, r.lossy)
	}
	r.run(60, fits/2)
	for minute := range 10 {
		if whole := r.run(60, 4*fits).whole * 4; whole > 1.3 || whole < 0.95 || r.refused > 0 {
			t.Errorf("minute %d kept whole %.2f times what fits, and refused for %d s", minute, whole, r.refused)
		}
	}
	if r.run(10, fits/2); r.run(30, fits/2).lossy > 0 || r.snap.Last().Limit != 0 {
		t.Errorf("after the load fell, %d s lost detail, and the limit is %d", r.lossy, r.snap.Last().Limit)
	}
}

func TestTheLimitIsDividedAmongTheNodesThatSendersUse(t *testing.T) {
	for want, ranges := range map[int64][]position.Range{
		300: {{Writer: "a", To: 300}, {Writer: "b", To: 300}, {Writer: "c", To: 300}},
		900: {{Writer: "a", To: 900}},
	} {
		var c position.Position
		Next(&c, &position.Snapshot{Positions: []*position.Position{{Time: 1e9, Ranges: ranges}}}, []Report{{Limit: 900}, {Limit: 5000}}, 3)
		if c.Limit != want {
			t.Errorf("with %v, each may take %d", ranges, c.Limit)
		}
	}
}

func TestASlowerNodeTakesFewerRequestsOnceSomeAreRefused(t *testing.T) {
	taken := []position.Range{{Writer: "a", To: 300}, {Writer: "b", To: 300}, {Writer: "c", To: 300}}
	for _, c := range []struct {
		refused int64
		can     [3]float64 // bytes a second
		want    [3]int64
	}{
		{0, [3]float64{900, 5000, 5000}, [3]int64{300, 300, 300}},
		{1, [3]float64{900, 5000, 5000}, [3]int64{180, 360, 360}},
		{1, [3]float64{900, 1350, 5000}, [3]int64{200, 300, 400}},
		{1, [3]float64{900, 1000, 1000}, [3]int64{279, 310, 310}},
		{1, [3]float64{900, 900, 900}, [3]int64{300, 300, 300}},
		{1, [3]float64{1800, 5000, 5000}, [3]int64{600, 600, 600}}, // or the slow node's own refusals would keep it slow
	} {
		var reports []Report
		for i, can := range c.can {
			reports = append(reports, Report{Whole: spanBytes / can, Counted: spanBytes / can, Backlog: keep, Behind: true}.Of(taken[i].Writer))
		}
		next := position.Position{Time: 2e9}
		Next(&next, &position.Snapshot{Positions: []*position.Position{{Time: 1e9, Limit: 1, Refused: c.refused, Ranges: taken}}}, reports, 3)
		for i, want := range c.want {
			if got := next.LimitOf(taken[i].Writer); got < want-1 || got > want {
				t.Errorf("%+v: %s may take %d", c, taken[i].Writer, got)
			}
		}
	}
}

func TestABurstThatIsCheapToTakeLeavesDataFresh(t *testing.T) {
	testenv.KnownBug(t, "D501", `data was \d+ s old`)
	r := newRegion()
	r.costs = costs{intake: 0.005, read: 0.4, fit: 0.4, merge: 0.2, count: 0.05}
	if r.run(120, 0.5).run(600, 100); r.age > 150 {
		t.Errorf("data was %d s old", r.age)
	}
}
