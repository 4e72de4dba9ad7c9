package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span/search"
)

const (
	// countTime is how long a region's nodes read their rings for a count, and countLimit how long the center waits for the sums of that.
	countTime, countLimit = 4 * time.Second, 9 * time.Second
	// cellCopies is about how much more memory a region's cells take on their way into an answer than as JSON.
	cellCopies = 6
)

// RegionCounts is one region's answer to a count. Its times are those at which spans arrived.
type RegionCounts struct {
	search.Counts
	Region string
	// Failure, if set, is why the region gave nothing.
	Failure     string
	HeldFrom    time.Time // how far back the shortest of its rings reaches
	Gaps        []Gap
	DroppedKeys []string // those that the count names
}

// CountRings has some regions count spans in their rings, each with its own form of one question. It sets the counts' Within.
// Its errors are those of package query: a region that does not answer is no error. It calls query.Show for what it returns.
//
// Only those who may see real traces may count. Conditions and groups are free, so a count can spell out any one span.
func (a *Archive) CountRings(ctx context.Context, counts map[string]search.Count) ([]RegionCounts, error) {
	if err := a.allow(ctx, "count spans in the regions"); err != nil {
		return nil, err
	}
	var all []RegionCounts
	for region, c := range counts {
		if _, err := c.Compile(nil); err != nil {
			return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
		}
		all = append(all, RegionCounts{Region: region})
	}
	slices.SortFunc(all, func(a, b RegionCounts) int { return cmp.Compare(a.Region, b.Region) })
	held, replies := query.Hold(ctx), make([]reply, len(all))
	defer held.Release()
	var calls sync.WaitGroup
	for i := range all {
		c := counts[all[i].Region]
		c.Within = countTime
		task, _ := json.Marshal(search.Task{Count: &c}) // plain fields
		calls.Go(func() {
			replies[i] = a.askRegion(ctx, askRequest{Region: all[i].Region, Task: task, Within: countLimit}, held)
		})
	}
	calls.Wait()
	err := cmp.Or(ctx.Err(), held.Err())
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].read(ctx, replies[i])
	}
	return all, err
}

// lack returns why the reply to a task that adds up a region's rings has no sums, or nothing if it has.
func (r reply) lack() string {
	switch {
	case errors.Is(r.err, errSilent): // a release without searches passes over every task
		return "it did not answer in time: its link is down or busy, or it runs an older version"
	case r.err != nil:
		return r.err.Error()
	case r.Failure != "" || len(r.pieces) != 1 || len(r.Gaps) == 0:
		return cmp.Or(r.Failure, "its answer has no counts")
	}
	return ""
}

func (c *RegionCounts) read(ctx context.Context, r reply) error {
	if c.Failure = r.lack(); c.Failure != "" {
		return nil
	}
	if err := query.Show(ctx, cellCopies*int64(len(r.pieces[0].OTLP))); err != nil {
		return err
	} else if err := json.Unmarshal(r.pieces[0].OTLP, &c.Counts); err != nil {
		return fmt.Errorf("the counts of %s: %w", c.Region, err)
	} else if c.TooMany {
		return fmt.Errorf("%w: %w; group by fewer values, or ask for a longer step", query.ErrLimit, search.ErrTooManyGroups)
	}
	c.HeldFrom, c.DroppedKeys = timeOf(r.Gaps[0].To), r.Dropped
	for _, l := range r.Gaps[1:] {
		c.Gaps = append(c.Gaps, Gap{timeOf(l.From), timeOf(l.To), l.Why})
	}
	return nil
}
