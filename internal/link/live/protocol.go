package live

import (
	"encoding/binary"
	"time"

	"tracefold/internal/base/codec"
)

// Route is the name of the lane's route that takes a Message, and answers with the JSON of Held.
const Route = "live"

// MendWithin is how old a tick may be for a shipper to report it, if the center lacks it or some of its writers.
// That covers the death of the shipper or of a center node. After a longer cut, the earlier ticks stay unknown.
const MendWithin = 30 * time.Second

// Held says, for each recent tick of which a center node has a region's report, how many writers that lacks.
type Held map[int64]int

// The names of the series.
const (
	RequestsName  = "tracefold_live_requests_total"
	DurationsName = "tracefold_live_request_seconds"
	CompleteName  = "tracefold_live_complete"
)

// What the series are, in their metadata.
const (
	RequestsHelp  = "Requests served, counted as their spans are acknowledged. Provisional: a span that is sent again counts again."
	DurationsHelp = "Durations of the requests served, in seconds. Provisional: a span that is sent again counts again."
	CompleteHelp  = "1 if the region's live counts are current, and lack no writer, refused request or service's name. Otherwise 0."
)

// Message returns an encoded report as it crosses the link: after the region's time, in Unix nanoseconds.
func Message(now int64, report []byte) []byte {
	return append(binary.AppendVarint(nil, now), report...)
}

// ReadMessage undoes Message, and decodes the report.
func ReadMessage(b []byte) (now int64, _ *Report, _ error) {
	in := codec.NewReader(b)
	now = in.Varint()
	r, err := Decode(in.Take(in.Len()))
	return now, r, err
}
