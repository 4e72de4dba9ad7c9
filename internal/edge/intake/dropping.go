package intake

import (
	"slices"

	"tracefold/internal/span/record"
)

// dropping is the keys that a Server drops for now, and the parser that does so.
type dropping struct {
	dropKeys []string
	parser   *record.Parser
}

// DropAlso has the requests that begin from now on lose some keys besides Config.DropKeys. It replaces those of the last call.
func (s *Server) DropAlso(keys []string) {
	keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.cfg.DropKeys, keys))))
	if now := s.dropping.Load(); now == nil || !slices.Equal(keys, now.dropKeys) {
		s.dropping.Store(&dropping{keys, record.NewParser(keys, s.cfg.Dimensions...)})
	}
}
