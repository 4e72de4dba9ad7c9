package supply

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

const (
	// The shares of the link's rate. Each may be saved up for a few rounds.
	sampleShare, exemplarShare = 0.02, 0.01
	savedRounds                = 4

	// Finding an exemplar means inflating and walking every request that it has a
	// span in. That may come to walkShare of the spans received, or to walkFloor a second.
	walkShare, walkFloor = 0.03, 8000
	// exemplarRate is the most exemplars that a region chooses in a second.
	exemplarRate = 8
	// traceBytes is the most of one sampled trace or exemplar, before compression.
	traceBytes = 2 << 20

	// A round takes a quarter of a window, up to longestPeriod, unless the link is slow.
	longestPeriod = 15 * time.Second
	// longestBacklog is the most time of a cut link that earns bytes.
	longestBacklog = 10 * time.Minute
	// maxPlans is the most calls that one round spends on other regions' exemplars.
	maxPlans = 8
)

var bundleBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tracefold_real_sent_bytes_total", Help: "Bytes of sampled traces and exemplars sent to the center."})

// uploader is the shipping node's state. Once a round it collects the nodes'
// samples, fetches exemplars, and sends them to the center as one bundle.
type uploader struct {
	*Node
	period time.Duration
	reach  atomic.Int64 // the shortest ring's, while this node ships

	last      time.Time         // of the last round
	delivered map[string]uint64 // by Member.ID: the token of its last sample that the center has
	level     exact.Level       // what the nodes were last told
	resumed   bool              // another node may have told them since
	want      exact.Level
	usage     struct{ bytes, seconds float64 } // of the sample, at level

	sample, exemplars, walks allowance
	chooser                  *chooser
	picked                   []pick
	walksEach, bytesEach     float64 // what an exemplar has cost lately
}

// allowance is a token bucket, which may be in debt.
type allowance struct{ left float64 }

// earn adds what came in over so many rounds. While data of more rounds waits, as after
// a cut link, all that their time earned is kept for it, however many tries it takes.
func (a *allowance) earn(amount, rounds, waiting float64) {
	a.left = min(a.left+amount, max(savedRounds, rounds, waiting)*amount/rounds)
}

func newUploader(n *Node) *uploader {
	// On a slow link the calls themselves must stay a small part.
	calls := 2 * link.MaxLaneReply * 8 / (sampleShare * float64(max(n.cfg.BitsPerSecond, config.MinLinkRate)))
	return &uploader{
		Node: n, period: max(min(n.cfg.Window/4, longestPeriod), time.Second, time.Duration(calls*float64(time.Second))),
		level: n.least, want: n.least, delivered: map[string]uint64{}, chooser: newChooser(), walksEach: 2000, bytesEach: 4000,
	}
}

func (c *uploader) run(ctx context.Context, lane Caller) {
	defer c.reach.Store(0)
	if c.last.IsZero() {
		c.last = time.Now().Add(-savedRounds * c.period)
	}
	c.resumed = true
	for clock.Sleep(ctx, max(c.period-time.Since(c.last), time.Second/4)) {
		if c.cfg.Spooled() {
			continue
		}
		if err := c.round(ctx, lane); err != nil && ctx.Err() == nil {
			slog.Warn("Real traces were not delivered", "error", err)
			clock.Sleep(ctx, c.period)
		}
	}
}

func (c *uploader) round(ctx context.Context, lane Caller) error {
	plan, follow, err := askPlan(lane)
	if err != nil {
		return err
	}
	elapsed := min(max(time.Since(c.last), c.period), max(longestBacklog, c.period))
	c.last = time.Now()
	rounds, bytes := elapsed.Seconds()/c.period.Seconds(), elapsed.Seconds()*float64(c.cfg.BitsPerSecond)/8
	c.exemplars.earn(exemplarShare*bytes, rounds, 0)

	if c.resumed {
		c.level, c.resumed = max(plan.Level, c.least), false
		c.want = c.level
	}
	previous := c.level
	c.level = max(plan.Level, c.want)
	got := c.collect(ctx)
	covered := c.last.Sub(time.Unix(0, got.from))
	c.sample.earn(sampleShare*bytes, rounds, min(covered, longestBacklog).Seconds()/c.period.Seconds())
	c.walks.earn(max(walkShare*float64(got.spans), walkFloor*elapsed.Seconds()), rounds, 0)
	bundle := exact.Bundle{From: got.from, To: c.last.UnixNano(), Completed: plan.Cursor, Gaps: got.gaps, Hashed: true, Following: true}
	sample := c.fit(got.pool)
	if covered < 3*c.period { // a backlog says little about now
		c.adapt(previous, got.pool.level, len(sample), elapsed)
	}
	bundle.Level, bundle.Want = got.pool.level, c.want
	if c.least == exact.None {
		bundle.Want = 0 // which does not stop the other regions
	}
	later := c.packLater(got.later)
	exemplars, gaps := c.fetch(ctx, got.candidates, follow)
	bundle.Gaps = append(fewer(bundle.Gaps), gaps...)

	body := exact.Join(bundle, sample, exemplars, later)
	if _, err := lane.Bulk(exact.RouteBundle, body); err != nil {
		return err
	}
	bundleBytes.Add(float64(len(body)))
	maps.Copy(c.delivered, got.tokens)
	return nil
}

// askPlan returns the center's plan, and all the exemplars that it names.
func askPlan(lane Caller) (plan exact.Plan, follow []exact.Piece, err error) {
	for i := 0; i == 0 || plan.More && i < maxPlans; i++ {
		pieces, err := call(lane, exact.RoutePlan, exact.PackPlain(exact.PlanRequest{Cursor: plan.Cursor}, nil), &plan)
		if err != nil {
			return plan, nil, err
		}
		follow = append(follow, pieces...)
	}
	return plan, follow, nil
}

// collected is what the nodes had in one round.
type collected struct {
	pool       *pool
	later      []exact.Piece
	from       int64
	spans      int64
	candidates []candidate
	gaps       []exact.Gap
	tokens     map[string]uint64
}

func (c *uploader) collect(ctx context.Context) collected {
	now := c.last.UnixNano()
	got := collected{pool: newPool(0, regionBytes/2), from: now, tokens: map[string]uint64{}}
	// What a node held when it died came at most this long before that was noticed.
	held := int64(2*c.period + 15*time.Second)
	reach := int64(math.MaxInt64)
	for _, r := range gather[report](ctx, c.Node, collectPath, func(m coord.Member, bytes int) any {
		return collection{Level: c.level, Bytes: bytes, Delivered: c.delivered[m.ID]}
	}) {
		id, h := r.member.ID, &r.header
		if r.err != nil {
			l := c.roll.silent(r.member)
			l.From = now - held
			got.gaps = append(got.gaps, l)
			continue
		}
		if h.First {
			got.gaps = append(got.gaps, exact.Gap{From: h.From - held, To: h.From, Why: "node " + r.member.Name + " started"})
		}
		got.pool.raise(h.Level)
		for _, p := range c.withoutDropped(r.pieces) {
			if p.Marks&exact.Follows != 0 {
				got.later = append(got.later, p)
			} else {
				got.pool.add(p)
			}
		}
		got.from = min(got.from, h.From)
		got.spans += h.Spans
		got.tokens[id] = h.Token
		got.candidates = append(got.candidates, h.Candidates...)
		reach = min(reach, now-h.RingSince)
	}
	// While the link was cut nobody looked, so a node may have been lost at any time since.
	for i := range got.gaps {
		got.gaps[i].From = min(got.gaps[i].From, got.from)
	}
	got.gaps = slices.DeleteFunc(append(got.gaps, c.roll.departed(got.from)...), func(l exact.Gap) bool { return l.To < l.From })
	c.reach.Store(max(reach, 1))
	return got
}

// withoutDropped removes the region's dropped keys from pieces that are older than a key, or are from an edge that keeps it.
func (n *Node) withoutDropped(pieces []exact.Piece) []exact.Piece {
	keys := link.RegionDrops(n.cluster, n.cfg.Ring.DropKeys)
	if len(keys) == 0 {
		return pieces
	}
	parser := record.NewParser(keys)
	pieces = slices.Clone(pieces)
	for i := range pieces {
		pieces[i] = pieces[i].Cleaned(parser)
	}
	return pieces
}

// fit raises a pool's level until it takes at most half of what the sample has
// saved up, and returns its pieces, compressed.
func (c *uploader) fit(p *pool) []byte {
	for {
		packed := exact.Compress(p.pieces)
		over := float64(len(packed)) / max(c.sample.left/2, 1)
		if over <= 1 || len(p.pieces) == 0 {
			c.sample.left -= float64(len(packed))
			return packed
		}
		for target := float64(p.bytes) / over; float64(p.bytes) > target; {
			p.raise(p.level + 1)
		}
	}
}

// adapt sets the level that the region asks for, given a round that was taken at
// one level and delivered at another. It goes up at once, and down slowly, as each
// change splits the traces that are under way.
func (c *uploader) adapt(taken, delivered exact.Level, bytes int, elapsed time.Duration) {
	u := &c.usage
	u.bytes += float64(bytes)
	u.seconds += elapsed.Seconds()
	used := u.bytes / u.seconds / (sampleShare * float64(c.cfg.BitsPerSecond) / 8)
	switch {
	case delivered > taken:
		c.want = taken + (delivered-taken+1)/2
	case u.seconds < savedRounds*c.period.Seconds():
		return
	case used > 0.8:
		c.want = taken + 1
	case used < 0.05 && taken > 4:
		c.want = taken - 3
	case used < 0.3 && taken > 0:
		c.want = taken - 1
	default:
		c.want = taken
	}
	c.want = min(max(c.want, c.least), exact.None)
	u.bytes, u.seconds = 0, 0
}
