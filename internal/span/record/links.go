package record

import "tracefold/internal/span"

// linksInTrace reports whether a span, which has been checked, links to a span of its own trace other than its parent.
func (w *walk) linksInTrace(s *parsedSpan) bool {
	for pos, end := int(s.raw.from), int(s.raw.to); pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgSpan, pos, end); num != 13 {
			continue
		}
		var trace span.TraceID
		var id uint64
		for at := from; at < pos && w.err == nil; {
			switch num, from, at = w.next(msgLink, at, pos); num {
			case 1:
				trace = w.traceID(from, at)
			case 2:
				id = w.spanID(from, at)
			}
		}
		if trace == s.trace && id != s.parent {
			return true
		}
	}
	return false
}
