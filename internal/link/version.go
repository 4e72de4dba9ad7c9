package link

import (
	"context"
	"fmt"
	"strconv"

	"tracefold/internal/base/version"
)

// Until a center has finished its upgrade, any of its nodes may go back to the older build. So a region's
// version must never be above the center's: it rises only after the center's, and a center refuses a region that is ahead.

const (
	routeVersion = "version"
	// askVersionFor leaves time to tell the operator's command why it failed.
	askVersionFor = 3 * minPatience
)

// checkVersion refuses a region that may send what this center cannot read. That takes a new region, or a center that was restored.
func (s *Server) checkVersion(region version.Number) error {
	if own := s.Version(); region > own {
		return fmt.Errorf("the region is at version %d and the center at %d, so its windows wait; upgrade the center, and run `tracefold upgrade finish` there", region, own)
	}
	return nil
}

// CenterHas returns nil if the center's group version has reached n. Any edge may call it.
func (s *Shipper) CenterHas(ctx context.Context, n version.Number) (err error) {
	ctx, cancel := context.WithTimeout(ctx, askVersionFor)
	defer cancel()
	for i := range s.cfg.Centers {
		var at int
		answered := s.try(ctx, s.centers.anyAt(i), minPatience, func(to *session) error {
			var text []byte
			if text, err = to.exchange(frame{kind: kindCall, name: routeVersion}, 16, minPatience); err == nil {
				at, err = strconv.Atoi(string(text))
			}
			return err
		})
		if answered && version.Number(at) < n {
			return fmt.Errorf("the center must go first, and is at version %d: upgrade it, and run `tracefold upgrade finish` there", at)
		} else if answered {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("the center must have reached version %d first, and cannot be asked: %w", n, err)
	}
	return nil // no center is configured
}
