package edge

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
)

// slowedRegion is three edges with their real pace and rate limiters, whose shards are slowed as by shard_rate.
// Its sizes are those of the tests in test/overload_test.go.
type slowedRegion struct {
	rate     int64 // as shard_rate
	snap     position.Snapshot
	meter    *pace.Meter // all three shards read the same log at the same speed
	report   pace.Report
	limiters [3]rateLimiter

	next             uint64    // the log position that the shards are reading
	began            time.Time // to read it, or zero if they are idle
	bytes, surcharge int64     // since the last log position
	requests         int

	refused int
	lag     time.Duration // at worst
}

const requestSize, fullSpanBytes, slimSpanBytes = 512, 80, 38

// offer sends one request, to the next edge in turn.
func (r *slowedRegion) offer() {
	r.requests++
	q, last, ticket := &r.limiters[r.requests%len(r.limiters)], r.snap.Last(), &intake.Ticket{From: "10.0.0.1:1"}
	if !q.admit(ticket, last.Limit, last.Overload) {
		r.refused++
		return
	}
	size := requestSize * fullSpanBytes
	if last.Slim {
		size = requestSize * slimSpanBytes
	}
	weight := pace.Weight(size, requestSize, nil)
	q.settle(ticket, 0, weight)
	r.bytes, r.surcharge = r.bytes+int64(size), r.surcharge+int64(weight-size)
}

// read lets the shards go on until now.
func (r *slowedRegion) read() {
	for c := r.snap.Position(r.next); c != nil; c = r.snap.Position(r.next) {
		if r.began.IsZero() {
			r.began = time.Now()
		}
		delay := pace.Delay(c, r.rate)
		if time.Since(r.began) < delay {
			return
		}
		r.meter.Add(pace.Step{Items: pace.Items(c) / 3, Worked: delay})
		r.next, r.began = r.next+1, r.began.Add(delay)
	}
	r.began = time.Time{}
}

// publish makes the next log position. The leader hears of a surcharge and of a report up to a second after the bytes.
func (r *slowedRegion) publish(surcharge, refused int64) {
	last := r.snap.Last()
	c := &position.Position{Seq: last.Seq + 1, Since: last.Time, Time: time.Now().UnixNano(), Refused: refused}
	pace.Next(c, &r.snap, []pace.Report{r.report, r.report, r.report}, len(r.limiters))
	c.Ranges, c.Surcharge, r.bytes = []position.Range{{Writer: "a", To: r.bytes / 3}, {Writer: "b", To: r.bytes / 3}, {Writer: "c", To: r.bytes / 3}}, surcharge, 0
	r.snap.Positions = append(r.snap.Positions, c)
	r.report, _ = r.meter.Report(pace.Node{
		Snap: &r.snap, Next: r.next, Share: 1.0 / 3, Workers: 1, Cores: 2, Window: 5 * time.Second, Rate: r.rate, Stuck: time.Minute,
	}, time.Now())
	r.lag = max(r.lag, r.report.Lag)
}

// floodSlowedRegion offers an idle region some spans a second for 80 s, in requests that come at random.
func floodSlowedRegion(seed uint64, rate int64, spans float64) *slowedRegion {
	const steps = 50 // in a second
	r, random, now := &slowedRegion{rate: rate, meter: pace.NewMeter(time.Now()), next: 1}, rand.New(rand.NewPCG(seed, 1)), time.Now().UnixNano()
	r.snap.Positions = []*position.Position{{Seq: 1, Since: now - 1e9, Time: now}}
	var surcharge int64
	due := 3 + 5*random.Float64()
	for second, end := 0.0, due+80; second < end; second++ {
		refused := r.refused
		for step := range steps {
			time.Sleep(time.Second / steps)
			for ; due < second+float64(step)/steps; due += (0.5 + 0.5*random.ExpFloat64()) * requestSize / spans {
				r.offer()
			}
			r.read()
		}
		r.publish(surcharge, int64(r.refused-refused))
		surcharge, r.surcharge = r.surcharge, 0
	}
	return r
}

// D600. These shards can count 8,500 slim spans a second, and 4,000 full ones. The test on real processes offers 5,000.
func TestAFloodThatCanBeCountedIsNotRefusedAsItBegins(t *testing.T) {
	for _, spans := range []float64{4000, 5000, 6500} {
		synctest.Test(t, func(t *testing.T) {
			for seed := range uint64(30) {
				if r := floodSlowedRegion(seed, 130_000, spans); r.refused > 0 || r.lag.Seconds() > spans/200 {
					t.Errorf("at %v spans a second with seed %d, %d requests were refused, and the shards lagged by %v", spans, seed, r.refused, r.lag)
				}
			}
		})
	}
}

// D600. A log position of this flood takes the shards 9 s, and they tell of their work only after each.
func TestAFloodIsLimitedBeforeTheShardsHaveReadItsFirstSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(30) {
			if r := floodSlowedRegion(seed, 44_000, 5000); r.refused == 0 || r.lag > 60*time.Second {
				t.Errorf("with seed %d, %d requests were refused, and the shards lagged by %v", seed, r.refused, r.lag)
			}
		}
	})
}
