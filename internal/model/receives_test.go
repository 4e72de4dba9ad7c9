package model

import (
	"encoding/binary"
	"testing"

	"tracefold/internal/span"
)

func TestAPollsCountOfMessagesIsReadAsANumber(t *testing.T) {
	for count, want := range []*span.Pair{span.EmptyPollPair, span.FullPollPair} {
		p := span.NewPair("messaging.batch.message_count", span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, uint64(count))))
		if got := judgePoll(span.Span{Attrs: []span.Attr{{Pair: p}}}); got != want {
			t.Errorf("a poll of %d messages is %v", count, got)
		}
	}
}
