package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span/cost"
)

// Weigh adds the bytes of the batch's request to a tally. Each service gets its ResourceSpans, and each key its attributes in them.
// Call it after Scrub, which leaves the bytes of dropped attributes to their service, and before Detach.
func (b *Batch) Weigh(t *cost.Tally) {
	attributes := func(message []byte, num protowire.Number) {
		for pair := range fields(message, num) {
			key, _ := splitPair(pair)
			t.AddKey(key, fieldBytes(len(pair)))
		}
	}
	var resource extent
	groups := b.groups
	for _, s := range b.scopes {
		for groups[0].spans.to <= s.spans.from {
			groups = groups[1:]
		}
		if s.resource != resource {
			resource = s.resource
			t.Add(b.serviceOf(&groups[0]), fieldBytes(resource.len()))
			for head := range fields(b.bytes(resource), 1) {
				attributes(head, resourceAttributes)
			}
		}
		for head := range fields(b.bytes(s.scope), 1) {
			attributes(head, scopeAttributes)
		}
		for _, sp := range b.spans[s.spans.from:s.spans.to] {
			for rest := b.bytes(sp.raw); len(rest) > 0; {
				var num protowire.Number
				var part []byte
				switch num, part, rest = nextField(rest); num {
				case spanAttributes:
					key, _ := splitPair(part)
					t.AddKey(key, fieldBytes(len(part)))
				case spanEvents:
					attributes(part, eventAttributes)
				case spanLinks:
					attributes(part, linkAttributes)
				}
			}
		}
	}
}

// fieldBytes returns what a message takes with its tag and its length.
func fieldBytes(message int) float64 { return float64(1 + protowire.SizeBytes(message)) }
