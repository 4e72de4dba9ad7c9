package regen

import (
	"fmt"
	"math/bits"
	"strconv"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// OpenTelemetry's samplers keep a span if its trace's randomness, a number of 56 bits, is at least a threshold. They take that number
// from "rv" in the trace state, or else from the end of the trace's id. A regenerated id says where its trace is stored,
// so its end is not random. Every regenerated span therefore states an "rv".

const randomnessDigits = 14

// thresholdOf returns the threshold that a span was sampled at, as it was written and as a number. The text is empty if it has none.
func thresholdOf(s *Span) (text string, threshold uint64) {
	if s.Row == nil {
		return "", 0
	}
	text = s.Row.Value(span.DimSampling)
	if text == "" || len(text) > randomnessDigits {
		return "", 0
	}
	threshold, err := strconv.ParseUint(text, 16, 64)
	if err != nil { // it came from an attribute, or its row was folded
		return "", 0
	}
	return text, threshold << (4 * (randomnessDigits - len(text)))
}

// highestThreshold returns that of the trace's spans, including any that were clipped.
func (t *Trace) highestThreshold() uint64 {
	highest := t.clippedThreshold
	for i := range t.Spans {
		_, threshold := thresholdOf(&t.Spans[i])
		highest = max(highest, threshold)
	}
	return highest
}

// randomness returns the trace state of its spans that have no threshold. The number is even over all that would have let its spans be sampled.
func (t *Trace) randomness() string {
	least := t.highestThreshold()
	above, _ := bits.Mul64(xxh3.Hash(t.ID[:]), 1<<(4*randomnessDigits)-least)
	return fmt.Sprintf("ot=rv:%014x", least+above)
}

// traceState returns a span's, given its trace's randomness.
func traceState(s *Span, randomness string) string {
	if text, _ := thresholdOf(s); text != "" {
		return "ot=th:" + text + ";" + randomness[len("ot="):]
	}
	return randomness
}
