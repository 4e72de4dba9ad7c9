// Package sent is the record of what a load generator sent and what it was
// answered. docs/internals/formats/load-record.md describes the file.
package sent

import (
	"math"
	"time"

	"tracefold/internal/base/codec"
)

var format = codec.Format{Name: "load record", Magic: "TFLR", Version: 2, Oldest: 1}

const (
	blockBytes = 1 << 20   // at which a block is written
	maxBlock   = 256 << 20 // past which a reader refuses one
	maxNames   = 1 << 20   // at which the dictionary starts again
)

// The entries of a block.
const (
	entryRequest = iota
	entryReset
	entryEnd
)

// Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	Acknowledged Outcome = iota
	Unanswered           // its sender gave up, so it may or may not have been taken
	Rejected             // it got a final error
	outcomes
)

// Request is one batch of spans or one profile, over all the attempts to send it.
type Request struct {
	Region         string
	Sent, Answered time.Time     // the start of the first attempt and the end of the last, to the microsecond
	Behind         time.Duration // how long after it was due it was sent, to the microsecond
	Attempts       int
	Outcome        Outcome
	// ShutOut lists the Unix seconds in which it had just failed on every node in turn.
	ShutOut  []int64
	Spans    []Span
	Profiles []Profile
}

// Span is what counts and percentiles depend on.
type Span struct {
	Service, Name string
	End           int64 // Unix seconds
	Duration      Duration
	Error         bool
	// Identity is equal for a span and its duplicates. It is 0 for a span known to have none.
	Identity uint64
	Caller   Caller
	Row      Row
}

// Row is a span's values of three of its dimensions, each empty if it has none.
type Row struct{ Environment, Version, HTTPStatus string }

// Never is the Lag of a caller whose span is lost. Its call happened, so it may count, but need not.
const Never = 1 << 30

// Caller is a span's parent. It is zero unless the parent is of another service.
type Caller struct {
	Service string
	Region  string // empty for the span's own
	Lag     int64  // about how many seconds after the span it was to be sent; may be negative
}

// Profile is a profile's totals. Each is -1 if the profile does not state it.
type Profile struct {
	Service        string
	End            int64 // Unix seconds
	Samples, Nanos int64
}

// Duration is a duration rounded to one of 65,536 steps, each 0.067% wide. Its
// order is that of the durations.
type Duration uint16

const stepsPerE = 1500

// DurationOf rounds nanoseconds. A negative number counts as zero, and zero is exact.
func DurationOf(ns int64) Duration {
	if ns <= 0 {
		return 0
	}
	return Duration(1 + math.Log(float64(ns))*stepsPerE)
}

// Bounds returns the range of nanoseconds that d stands for.
func (d Duration) Bounds() (lo, hi float64) {
	if d == 0 {
		return 0, 0
	}
	return math.Exp(float64(d-1) / stepsPerE), math.Exp(float64(d) / stepsPerE)
}
