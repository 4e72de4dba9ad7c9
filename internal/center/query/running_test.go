package query_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

var standingQueries = []query.SumsQuery{
	{By: query.ByService | query.ByServed, Estimated: true, Quantiles: []float64{0.5, 0.99}},
	{By: query.ByRegion | query.ByService | query.ByName | query.ByNested},
	{By: query.ByStatus, Step: query.PerWindow, Estimated: true},
	{By: query.ByService, ByDimensions: []string{span.DimVersion}, Step: 10 * time.Minute, CountsOnly: true},
	{Table: sums.Calls, By: query.ByService | query.ByName, CountsOnly: true},
	{Table: sums.Calls, By: query.ByService | query.ByName | query.ByKind, Peers: true, AsPeer: true, CalleeSide: true, Quantiles: []float64{0.5, 0.99}},
	{Table: sums.Callers, By: query.ByName, ByDimensions: []string{sums.CallerRegion}, CallerSide: true},
	{Table: sums.Calls, By: query.ByService | query.ByName | query.ByStatus | query.ByNested, Peers: true, Exact: []span.Status{sums.Sent, sums.Received}, Estimated: true},
	{By: query.ByRoot, Step: query.PerWindow, CountsOnly: true},
}

// drawMinutes returns what three regions get in each of some minutes. Spans are late, early or sampled, and versions come and go.
func drawMinutes(seed uint64, minutes int) [][3][]querytest.Trace {
	s, parts := &story{Rand: rand.New(rand.NewPCG(seed, 7))}, make([][3][]querytest.Trace, minutes)
	for n := range 12 * minutes {
		minute := n / 12
		root := s.span(nil, "s0", span.KindServer, span.DimVersion, fmt.Sprint(minute/2), span.DimSampling, pick(s, "0", "5", "c"))
		root.region = s.IntN(3)
		s.serve(root)
		var id span.TraceID
		binary.BigEndian.PutUint64(id[8:], uint64(n+1))
		spans := map[[2]int][]span.Span{}
		for _, d := range s.spans {
			d.Start, d.End = d.Start+int64(minute-1)*60e9, d.End+int64(minute-1)*60e9
			where := [2]int{min(max(minute+pick(s, 0, 0, 0, 0, -1, 1, 2, 13), 0), minutes-1), d.region}
			spans[where] = append(spans[where], d.Span)
		}
		for where, own := range spans {
			parts[where[0]][where[1]] = append(parts[where[0]][where[1]], querytest.Trace{ID: id, Spans: own})
		}
		s.spans = nil
	}
	return parts
}

// linesOf returns an answer as text. With quantiles, it has only those of each histogram.
func linesOf(t *testing.T, e *query.Engine, q query.SumsQuery, quantiles []float64) (lines []string) {
	answer, err := e.Sums(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range answer.Series {
		for _, p := range s.Points {
			estimate := p.Estimate()
			var read []any
			for _, v := range []*sums.Value{&p.Value, &estimate.Value} {
				for _, q := range quantiles {
					read = append(read, v.Durations.Quantile(q), v.Durations.Count())
				}
				if quantiles != nil {
					v.Durations = nil
				}
			}
			lines = append(lines, fmt.Sprint(s.Labels, p.Start, p.Value, estimate, read))
		}
	}
	for _, m := range answer.Incomplete {
		lines = append(lines, fmt.Sprint(m))
	}
	if q.Table == sums.Calls && q.CountsOnly {
		doubts, err := e.Doubts(t.Context(), q)
		lines = append(lines, fmt.Sprint(doubts, err))
	}
	return lines
}

func linesBut(lines, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), "\n")
}

// joinAgain has the center make a record's joins again, as if it had lost their file.
func joinAgain(t *testing.T, c *querytest.Center, region string, window time.Time) {
	if rec := c.Ledger.Cached().Region(region).Record(window); rec != nil && rec.Joins != nil {
		if err := c.Ledger.Repair(t.Context(), region, rec.Joins.Sums.Name); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
	}
}

func TestRunningSumsEqualWhatTheFilesAddUpTo(t *testing.T) {
	testenv.Long(t)
	for seed := *firstCutSeed; seed < *firstCutSeed+*cutSeeds; seed++ {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(at(0)))
			c, random := querytest.New(t, ledger.Config{}), rand.New(rand.NewPCG(seed, 8))
			var compared int
			compare := func(minute int) {
				for _, q := range standingQueries {
					if random.IntN(3) == 0 { // so that a sum is sometimes several changes behind
						continue
					}
					q.To = at(minute + 2 - random.IntN(3))
					q.From, q.Unshared = q.To.Add(-14*time.Minute), true
					afresh := q // a function without a key shares no work
					afresh.MatchService, afresh.Quantiles = func(string) bool { return true }, nil
					got, want := linesOf(t, c.Engine, q, q.Quantiles), linesOf(t, c.Engine, afresh, q.Quantiles)
					if compared++; !slices.Equal(got, want) {
						t.Fatalf("seed %d, minute %d, %+v:\n%s\nwant\n%s", seed, minute, q, linesBut(got, want), linesBut(want, got))
					}
				}
			}
			for minute, traces := range drawMinutes(seed, 28) {
				time.Sleep(time.Until(at(minute + 1)))
				for _, region := range random.Perm(3) {
					deliver := c.Deliver
					if random.IntN(30) == 0 {
						deliver = c.Lose
					}
					for i := range uint64(20 * (minute % 2)) { // a file of many services is read in another way
						call := querytest.Call(1<<40+uint64(minute)<<8+i, "GET", at(minute).Add(time.Second), time.Duration(1+random.IntN(1e8)), span.StatusUnset)
						call.Spans[0].Op = span.NewOp(fmt.Sprint("other", i), "GET", span.KindServer)
						traces[region] = append(traces[region], call)
					}
					deliver(fmt.Sprint("r", region), spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces[region]...)})
					time.Sleep(time.Duration(random.IntN(2)) * 5 * time.Second) // for the joins
					synctest.Wait()
					if random.IntN(8) == 0 {
						joinAgain(t, c, fmt.Sprint("r", region), at(minute-random.IntN(5)))
					}
					compare(minute)
				}
			}
			if n, _ := c.RunningSums(); n < len(standingQueries) || n > compared/4 {
				t.Errorf("%d answers came from %d running sums", compared, n)
			}
		})
	}
}

func TestARunningSumForgetsTheNamesThatHaveLeftItsRange(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	var most [2]int64 // in each half
	for minute := range 80 {
		var traces []querytest.Trace
		for i := range 30 {
			traces = append(traces, querytest.Call(uint64(1+minute*30+i), fmt.Sprintf("%c%c", 'A'+minute, 'a'+i), at(minute).Add(time.Second), time.Millisecond, span.StatusUnset))
		}
		c.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
		linesOf(t, c.Engine, query.SumsQuery{Filter: query.Filter{From: at(minute - 7), To: at(minute + 1)}, By: query.ByName}, nil)
		_, bytes := c.RunningSums()
		most[minute/40] = max(most[minute/40], bytes)
	}
	if most[0] == 0 || most[1] > most[0]*5/4 {
		t.Errorf("it took at most %d bytes at first, and then %d", most[0], most[1])
	}
}

// The host bank turns out to be a service, so that the calls which a running sum has added count for another edge from then on.
func TestARunningSumOfCallsIsMadeAgainOnlyIfItsOwnPeersGetOtherNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(0)))
		c := querytest.New(t, ledger.Config{})
		var totals []any
		for minute := range 16 {
			one := func(service string, kind span.Kind, attrs ...span.Attr) querytest.Trace {
				start := at(minute).Add(time.Second).UnixNano()
				s := span.Span{ID: 1, Start: start, End: start + 1e6, Op: span.NewOp(service, "GET", kind), Resource: span.NewResource(nil), Attrs: attrs}
				s.Derive()
				return querytest.Trace{ID: span.TraceID{byte(minute), byte(kind), service[0]}, Spans: []span.Span{s}}
			}
			traces := []querytest.Trace{
				one("shop", span.KindClient, span.Attr{Pair: span.NewPair("server.address", span.TypeString, "bank")}), one(fmt.Sprint("new", minute), span.KindServer),
			}
			if minute >= 10 {
				traces = append(traces, one("bank", span.KindServer))
			}
			time.Sleep(time.Until(at(minute + 1)))
			c.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
			synctest.Wait()
			q := query.SumsQuery{Filter: query.Filter{From: at(minute - 4), To: at(minute + 1)}, Table: sums.Calls, By: query.ByName | query.ByKind, Peers: true, Unshared: true}
			afresh := q
			afresh.MatchService = func(string) bool { return true }
			if got, want := linesOf(t, c.Engine, q, nil), linesOf(t, c.Engine, afresh, nil); !slices.Equal(got, want) || len(got) == 0 {
				t.Fatalf("minute %d:\n%s\nwant\n%s", minute, linesBut(got, want), linesBut(want, got))
			}
			totals = slices.Compact(append(totals, c.RunningTotals(sums.Calls)...))
		}
		if len(totals) != 2 {
			t.Errorf("the answers came from %d totals, want one until bank was known and one after", len(totals))
		}
	})
}

// D563: on an overloaded node, each request that ran out of time threw its sum away, and the next began it again.
func TestARunningSumOutlastsARequestThatEndsWhileItMoves(t *testing.T) {
	const read = 1500 * time.Millisecond
	for name, endsAt := range map[string]int32{"reading the index": 1, "reading the rows": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(10)))
				disk := vfs.NewMem()
				c := querytest.OnDisk(t, disk, ledger.Config{})
				q := query.SumsQuery{Filter: query.Filter{From: at(0), To: at(6)}, By: query.ByService, Unshared: true, Unmarked: true}
				var before []any
				for minute := range 6 {
					if minute == 5 {
						linesOf(t, c.Engine, q, nil)
						before = c.RunningTotals(sums.Brief)
					}
					call := querytest.Call(uint64(1+minute), "GET", at(minute).Add(time.Second), time.Millisecond, span.StatusUnset)
					c.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, call)})
				}
				time.Sleep(time.Minute) // for the joins
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var reads atomic.Int32
				disk.SetFault(func(op vfs.Op, _ string) error {
					if op == vfs.OpOpen && reads.Add(1) >= endsAt {
						cancel()
						time.Sleep(read)
					}
					return nil
				})
				if _, _ = c.Sums(ctx, q); ctx.Err() == nil {
					t.Fatal("the request did not end early")
				}
				disk.SetFault(nil)
				time.Sleep(2 * read)
				afresh := q
				afresh.MatchService = func(string) bool { return true }
				if got, want := linesOf(t, c.Engine, q, nil), linesOf(t, c.Engine, afresh, nil); !slices.Equal(got, want) || len(got) == 0 {
					t.Errorf("%s\nwant\n%s", got, want)
				}
				if after := c.RunningTotals(sums.Brief); len(before) != 1 || !slices.Equal(after, before) {
					t.Errorf("of %d sums before and %d after, some were made again", len(before), len(after))
				}
			})
		})
	}
}
