package node

import (
	"slices"

	"tracefold/internal/node/coord"
)

// withFormerViewers adds to the viewers' tokens those of the investigators' file that any node of the group has had as a viewer's.
// Viewers may still hold such a token, so removing it from their file must not raise its role. Either function may be nil.
func withFormerViewers(c *coord.Cluster, viewers, investigators func() []string) func() []string {
	if investigators == nil {
		return viewers
	}
	records := coord.Follow(c.Context(), c, tokensPrefix+"viewer/")
	return func() (tokens []string) {
		if viewers != nil {
			tokens = slices.Clone(viewers())
		}
		all := records()
		if all == nil { // the node left its group before it could tell
			return append(tokens, investigators()...)
		}
		for _, value := range all {
			var r tokenRecord
			_ = tokensFormat.UnwrapJSON(value, &r) // readTokens logs a record that cannot be read
			known := slices.Concat(r.Held, r.Stale, r.Retired)
			for _, token := range investigators() {
				if slices.Contains(known, hashToken(token)) {
					tokens = append(tokens, token)
				}
			}
		}
		return tokens
	}
}
