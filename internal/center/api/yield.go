package api

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"tracefold/internal/center/ledger"
)

// Queries and the models that a node applies share its cores as equals. So enough requests at once would leave the models too little,
// and every answer would grow old. A node that is behind therefore lets in only a few at a time. See journal/center-under-load.md.

const (
	// placeLength is the longest that a request keeps others out. One that takes longer mostly waits: for its turns, a region or its client.
	placeLength = 2 * time.Second
	// placeWait is how long a request waits for a place before it is refused.
	placeWait = 3 * time.Second
	// One request can use many cores. So its place then stays empty, for as long again for each restStep by which the node is behind, up to mostRests.
	// That is at most longestRest, so that a client who asks alone is never refused.
	restStep, mostRests, longestRest = 3 * time.Second, 8, 2 * time.Second
)

var errBehind = fmt.Errorf("%w: it is behind with the regions' data, and has too many queries; ask again, or ask another node", ledger.ErrUnavailable)

// Yielding returns h, with so many places for requests while the node is behind.
func Yielding(behind func() time.Duration, places int, h http.Handler) http.Handler {
	taken := make(chan struct{}, max(places, 1))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if behind() > 0 {
			select {
			case taken <- struct{}{}:
				began := time.Now()
				leave := sync.OnceFunc(func() {
					time.AfterFunc(min(time.Since(began)*min(behind()/restStep, mostRests), longestRest), func() { <-taken })
				})
				defer leave()
				defer time.AfterFunc(placeLength, leave).Stop()
			case <-time.After(placeWait):
				if behind() > 0 {
					SetHeaders(w)
					writeError(w, errBehind)
					return
				}
			case <-r.Context().Done():
				return
			}
		}
		h.ServeHTTP(w, r)
	})
}
