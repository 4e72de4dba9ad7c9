// Package costs serves each service's bytes in a region's models and at its intake. docs/reference/costs.md describes the routes.
// Nothing is counted or stored for them: the center takes a model apart, and the edges read a sample of their rings.
package costs

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/span/cost"
)

// The routes.
const (
	ModelPath  = "/tracefold/v1/costs/model"
	IntakePath = "/tracefold/v1/costs/intake"
)

const (
	// The default and the largest number of services that an answer lists for a region.
	usualServices, mostServices = 20, 100
	// The bytes at intake are those of the end of a range: by default a minute, and ten at most.
	usualTime, longestTime = time.Minute, 10 * time.Minute
)

// Models is the answer of ModelPath.
type Models struct {
	Regions []query.ModelCosts `json:"regions"`
	query.Coverage
}

// Intake is the answer of IntakePath.
type Intake struct {
	From    time.Time      `json:"from"`
	To      time.Time      `json:"to"`
	Regions []RegionIntake `json:"regions"`
}

// RegionIntake is who sent the requests that one region took.
type RegionIntake struct {
	Region string `json:"region"`
	cost.List
	// The bytes are estimates unless all Requests were read.
	Requests int64 `json:"requests"`
	Read     int64 `json:"requests_read"`
	// Gaps are the times of which requests may be missing.
	Gaps []archive.Gap `json:"gaps"`
	// Unknown, if set, is why there are no figures.
	Unknown string `json:"unknown,omitempty"`
}

// Mount adds the routes to mux.
func Mount(mux *http.ServeMux, e *query.Engine, a *archive.Archive) {
	mux.Handle("GET "+ModelPath, api.JSON(InModels(e)).Only("limit", "sort"))
	mux.Handle("GET "+IntakePath, api.Answering(e, api.JSON(AtIntake(a)).Only("limit")))
}

// InModels returns the route that answers with Models.
func InModels(e *query.Engine) func(*http.Request, query.Filter) (any, error) {
	return func(r *http.Request, f query.Filter) (any, error) {
		limit, err := limitOf(r)
		if err != nil {
			return nil, err
		}
		part := r.Form.Get("sort")
		if _, ok := new(cost.Parts).Of(part); !ok && part != "" {
			return nil, fmt.Errorf("%w: sort must be attributes, trees, names or profiles", query.ErrInvalid)
		}
		regions, coverage, err := e.Costs(r.Context(), f, cost.Choice{Service: f.Service, Limit: limit, Part: part})
		return Models{regions, coverage}, err
	}
}

// AtIntake returns the route that answers with Intake.
func AtIntake(a *archive.Archive) func(*http.Request, query.Filter) (any, error) {
	return func(r *http.Request, f query.Filter) (any, error) {
		limit, err := limitOf(r)
		if err != nil {
			return nil, err
		}
		now := time.Now().UTC()
		answer := Intake{To: clock.Earlier(cmp.Or(f.To, now), now), Regions: []RegionIntake{}}
		answer.From = clock.Later(cmp.Or(f.From, answer.To.Add(-usualTime)), answer.To.Add(-longestTime))
		if !answer.From.Before(answer.To) || answer.From.Unix() < 0 { // regions take Unix nanoseconds, which an early time overflows
			return nil, fmt.Errorf("%w: the range must begin before it ends, and between 1970 and now", query.ErrInvalid)
		}
		w := cost.Weighing{Choice: cost.Choice{Service: f.Service, Limit: limit}, From: answer.From.UnixNano(), To: answer.To.UnixNano()}
		regions, err := a.WeighRings(r.Context(), f.Regions, w)
		for _, weighed := range regions {
			if weighed.Failure != "" {
				weighed.List = w.List(nil)
			}
			answer.Regions = append(answer.Regions, RegionIntake{
				weighed.Region, weighed.List, weighed.Requests, weighed.Read, append([]archive.Gap{}, weighed.Gaps...), weighed.Failure,
			})
		}
		return answer, err
	}
}

func limitOf(r *http.Request) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(r.Form.Get("limit"), strconv.Itoa(usualServices)))
	if err != nil || limit < 1 || limit > mostServices {
		return 0, fmt.Errorf("%w: limit must be a number of services from 1 to %d", query.ErrInvalid, mostServices)
	}
	return limit, nil
}
