package exact

import (
	"slices"

	"tracefold/internal/span/record"
)

// Cleaned returns a piece as an edge with this parser would have stored it: without dropped keys or credentials.
// It is for pieces that may be older than the setting or the release. It does not change p's bytes.
func (p Piece) Cleaned(parser *record.Parser) Piece {
	b, err := parser.Traces(slices.Clone(p.OTLP))
	if err != nil {
		p.OTLP, p.Marks = nil, p.Marks|Truncated
		return p
	}
	defer b.Release()
	b.Scrub()
	p.OTLP, _ = b.Request()
	return p
}
