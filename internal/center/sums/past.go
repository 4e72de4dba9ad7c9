package sums

import "time"

// Memory is what other sums say, for those of a new model. The zero value knows nothing.
type Memory struct {
	*Known
	// Calls, if set, calls fn with a service's rows of the table Calls in the region's last few windows that have any. It is safe for concurrent use.
	Calls func(service string, fn func(*Row))
}

// past is a service's latest calls, as their callers saw them, by window and callee.
type past map[time.Time]map[node]pastCalls

type pastCalls struct{ all, open struct{ good, failed int64 } }

func (m Memory) past(service string) past {
	p := past{}
	if m.Calls == nil {
		return p
	}
	m.Calls(service, func(r *Row) {
		if r.Kind != ToHost && (r.Kind != ToService || r.Marks&(CallerSide|Open) == 0) {
			return
		}
		if p[r.Window] == nil {
			p[r.Window] = map[node]pastCalls{}
		}
		to := node{name: string(r.Name), kind: r.Kind}
		calls := p[r.Window][to]
		v, counts, sign := r.Value(false), &calls.open, int64(1)
		if r.Marks&CallerSide != 0 {
			counts = &calls.all
		}
		if r.Marks&Withdrawn != 0 {
			sign = -1
		}
		counts.good, counts.failed = counts.good+sign*(int64(v.Count)-int64(v.Errors)), counts.failed+sign*int64(v.Errors)
		p[r.Window][to] = calls
	})
	return p
}

func (c pastCalls) answered() int64 { return c.all.good + c.all.failed - c.open.good - c.open.failed }

// answeredBy returns how many of the calls a service answered.
func (p past) answeredBy(service string) (n int64) {
	for _, calls := range p {
		n += calls[node{name: service}].answered()
	}
	return n
}

// hidesMore reports whether something that sends no spans is behind a peer, beside a service. Then good calls to the peer stay
// open in every window in which the service answers. Spans that are late, or that a crash took, leave them open only in the last.
// Once it has not answered for a while, failures stay where they have so far.
func (p past) hidesMore(peer, service string) bool {
	const manyOneIn, someOneIn = 4, 20
	var windows int
	many, some, kept, given := true, true, false, false
	for _, calls := range p {
		host, own := calls[node{name: peer, kind: ToHost}], calls[node{name: service}]
		if n, untraced := own.answered(), host.open.good; n > 0 {
			windows, many, some = windows+1, many && untraced*manyOneIn >= n+untraced, some && untraced*someOneIn >= n+untraced
		} else if untraced <= 0 {
			kept, given = kept || host.open.failed > 0, given || own.open.failed > 0
		}
	}
	switch {
	case windows > 1:
		return some
	case kept || given:
		return !given
	}
	return windows == 1 && many
}
