package edge

import (
	"testing"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/span"
)

func TestARequestIsLookedForInTwoDaysOfLateRequests(t *testing.T) {
	_, file := dedup.EncodeDigests("digests", dedup.Digests{}.Add(dedup.SpanKey(7, span.Fingerprint{Hash: 1})))
	var old []*position.Digests
	for minute := range int64(2 * 24 * 60) {
		old = append(old, &position.Digests{Window: minute, File: file})
	}
	if files := newDigests(nil, nil).mayHold(old, 7); len(files) != len(old) {
		t.Errorf("it is looked for in %d of %d files", len(files), len(old))
	}
}
