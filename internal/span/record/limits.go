package record

import (
	"errors"
	"unicode/utf8"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// A request past one of these limits is refused with ErrLimit. None may refuse a batch of deploy/collector.yaml, which has been confirmed:
// that has up to 960 spans, of a request of up to collectorBytes.
const (
	MaxSpans      = 250_000                   // in a request
	MaxAttributes = 2_000_000                 // that a request's spans and resources keep
	MaxDropped    = collectorBytes / minBlank // fields
	// MaxCredentials in a request bounds the memory for their places, and how much blanking can add. A text that is blanked whole counts as one.
	MaxCredentials = singleCredentials + collectorBytes/minBlank
	// MaxScopeBytes is for the names and attributes of a request's scopes. Each span has its scope's as its own, so they count once for each.
	MaxScopeBytes = wholeScopeBytes + 1024*MaxResourceBytes

	collectorBytes = 20 << 20
)

// Past these limits a span is still counted, and loses detail.
const (
	MaxNameBytes          = 1024             // a longer span name is shortened
	MaxKeyBytes           = span.MaxKeyBytes // a longer key, service name or scope name is shortened
	MaxValueBytes         = 64 << 10         // a longer value is opaque
	MaxNesting            = 32               // of arrays and maps; a deeper value is opaque, and loses its deeper part in real traces
	MaxSpanAttributes     = 1024             // the rest are left out, but for what rows read; also the most of a resource
	MaxEventNames         = 32               // distinct ones in a span; the rest are left out
	MaxResourceBytes      = 16 << 10
	maxInlineResourceSize = 1 << 10
	wholeScopeBytes       = 128 << 20 // of MaxScopeBytes; further spans have as much of a scope as of a resource
	singleCredentials     = 2_000_000 // in a request; a further text with several is blanked whole
)

// Placeholders for missing names.
const (
	UnknownService = "unknown_service" // service.name is absent, empty or not a string
	UnnamedSpan    = "unnamed"
)

// ErrLimit marks a request that is well formed but past a limit.
var ErrLimit = errors.New("past a limit")

// appendText appends s with its length, as span.Shorten returns it.
func appendText(dst, s []byte, limit int) []byte {
	if len(s) <= limit && utf8.Valid(s) {
		return codec.AppendBytes(dst, s)
	}
	return codec.AppendBytes(dst, span.Shorten(string(s), limit))
}

func appendKey(dst, key []byte) []byte { return appendText(dst, key, span.KeyLimit(key)) }

// appendName is appendText with a placeholder for the empty text.
func appendName(dst, s []byte, limit int, placeholder string) []byte {
	if len(s) == 0 {
		return codec.AppendBytes(dst, placeholder)
	}
	return appendText(dst, s, limit)
}

// ServiceName returns the name that a service is counted under, given the one it was sent with.
func ServiceName(sent string) string { return countedName(sent, MaxKeyBytes, UnknownService) }

// OperationName is ServiceName for the name of a span.
func OperationName(sent string) string { return countedName(sent, MaxNameBytes, UnnamedSpan) }

func countedName(sent string, limit int, placeholder string) string {
	return codec.NewReader(appendName(nil, []byte(sent), limit, placeholder)).Text()
}
