package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span/cost"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

// weighTime is how long a region's nodes read their rings for a cost.Weighing. It may first wait as long for its turn.
const weighTime = 2 * time.Second

// RegionWeighed is one region's answer to a cost.Weighing.
type RegionWeighed struct {
	cost.Weighed
	Region string
	// Failure, if set, is why the region gave nothing.
	Failure string
	Gaps    []Gap // the times within the question's of which requests may be missing
}

// WeighRings asks some regions, or all if none is named, who sent the bytes in their rings. It sets w.Within.
// Its errors are those of package query: a region that does not answer is no error.
//
// The answer names keys that no model has, such as those of events, so it is only for those who may see real traces.
func (a *Archive) WeighRings(ctx context.Context, regions []string, w cost.Weighing) ([]RegionWeighed, error) {
	if err := a.allow(ctx, "weigh the requests in the regions"); err != nil {
		return nil, err
	}
	known := a.regions()
	if unknown := slices.IndexFunc(regions, func(name string) bool { return !slices.Contains(known, name) }); unknown >= 0 {
		return nil, fmt.Errorf("%w: there is no region %.80q", query.ErrInvalid, regions[unknown])
	}
	known = slices.DeleteFunc(known, func(name string) bool { return len(regions) > 0 && !slices.Contains(regions, name) })
	w.Within = weighTime
	task, _ := json.Marshal(search.Task{Weigh: &w}) // plain fields
	held, all := query.Hold(ctx), make([]RegionWeighed, len(known))
	defer held.Release()
	var calls sync.WaitGroup
	for i, region := range known {
		calls.Go(func() {
			all[i] = weighedOf(a.askRegion(ctx, askRequest{Region: region, Task: task, Within: countLimit}, held), w)
			all[i].Region = region
		})
	}
	calls.Wait()
	return all, cmp.Or(ctx.Err(), held.Err())
}

func weighedOf(r reply, w cost.Weighing) (answer RegionWeighed) {
	if answer.Failure = r.lack(); answer.Failure != "" {
		return answer
	}
	if err := json.Unmarshal(r.pieces[0].OTLP, &answer.Weighed); err != nil {
		return RegionWeighed{Failure: "its answer cannot be read: " + err.Error()}
	}
	for _, l := range slices.DeleteFunc(r.Gaps, func(l exact.Gap) bool { return l.To < w.From || l.From >= w.To }) {
		answer.Gaps = append(answer.Gaps, Gap{timeOf(max(l.From, w.From)), timeOf(min(l.To, w.To)), l.Why})
	}
	return answer
}
