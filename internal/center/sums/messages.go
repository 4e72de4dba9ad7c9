package sums

import (
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// pairMessages counts each message once whose receive span is a consumer too, and in another piece. As in a
// shard, the receive span is no request. If it failed, it stays one, in place of one of its messages.
func (s *settling) pairMessages(all []*fragment) {
	replaced := map[groupID]*end{}
	for _, f := range all {
		if f.parent == nil || f.top == nil || !f.parent.Span.Brings(&f.top.Span) {
			continue
		}
		switch receive, own := f.parent, s.fragments[f.parent.id()]; {
		case receive.row.Status == span.StatusError:
			if last := replaced[receive.id()]; receive.Span.Apart && (last == nil || !last.Failed) {
				replaced[receive.id()] = f.top
			}
		case receive.target.name != "":
			s.correct(correction{what: polled, span: receive, failed: receive.Failed})
		case own == nil || own.top == nil || own.top.Span != receive.Span: // its model has judged it
		case own.parent != nil && call.Counts(&own.parent.Span, &own.top.Span):
			m := s.making(own.parent)
			s.correct(correction{polled, own.top, m.Caller(own.parent), m.Failed})
		default:
			s.correct(correction{what: nested, span: own.top})
			s.correct(correction{what: adopted, span: own.top})
		}
	}
	for _, message := range replaced {
		s.correct(correction{what: nested, span: message})
	}
}

// addPoll makes a receive span no request, and its call one that also counts as from its topic.
func (j *Joins) addPoll(c correction, undo Marks) {
	own := *c.span.side
	e, from, more := &end{side: &own, bucket: c.span.bucket}, own.target, own.sampling
	if own.Failed = false; c.other != nil {
		from, more = c.other.node, more.With(CallerRegion, c.other.party.Region)
	}
	j.addCall(e, from, more, c.failed, false, undo^Withdrawn)
	j.addSpan(e, false, undo^Withdrawn, new(e.value(e.bucket)))
	own.Span.Target = call.Polls
	j.addCall(e, from, more, c.failed, false, undo)
	j.addSpan(e, true, undo, new(e.value(e.bucket)))
}
