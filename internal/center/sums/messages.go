package sums

import (
	"time"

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
		receive, own := f.parent, s.fragments[f.parent.id()]
		if f.isTask() {
			s.placeTask(f)
			continue
		}
		failed := receive.row.Status == span.StatusError
		if last := replaced[receive.id()]; failed && receive.Span.Apart && (last == nil || !last.Failed) {
			replaced[receive.id()] = f.top
		}
		switch {
		case failed && !receive.Span.Apart: // it is nested itself
		case receive.idle:
			s.correct(correction{what: brought, span: receive})
		case receive.message:
			s.correct(correction{what: nested, span: receive})
		case receive.target.name != "":
			s.correct(correction{what: polled, span: receive, failed: receive.Failed})
		case own == nil || own.top == nil || own.top.Span != receive.Span: // its model has judged it
		case own.parent != nil && call.Counts(&own.parent.Span, &own.top.Span):
			m := s.making(own.parent)
			s.correct(correction{what: polled, span: own.top, other: m.Caller(own.parent), failed: m.Failed})
		case !failed:
			s.correct(correction{what: nested, span: own.top})
			s.correct(correction{what: adopted, span: own.top})
		}
	}
	for _, message := range replaced {
		s.correct(correction{what: nested, span: message})
	}
}

// placeTask leaves a receive span its message. The task is part of the work on that, unless it began later.
func (s *settling) placeTask(f *fragment) {
	if f.parent.idle {
		s.correct(correction{what: brought, span: f.parent})
	}
	if lag, _ := f.top.exactlySince(f.parent); lag < time.Millisecond {
		s.correct(correction{what: nested, span: f.top})
	}
}

// addBrought makes a failed request of a receive span that was taken for a poll.
func (j *Joins) addBrought(receive *end, undo Marks) {
	own := *receive.side
	own.Failed = true
	v := own.value(receive.bucket)
	j.calls.add(edge{own.window, own.source(), own.node, own.sampling, undo}, &v)
	j.addSpan(receive, true, undo^Withdrawn, &v)
	j.addSpan(receive, false, undo, &v)
}

// addPoll makes a receive span's call one that also counts as from its topic. It counts so itself if it failed, and is otherwise no request.
func (j *Joins) addPoll(c correction, undo Marks) {
	own := *c.span.side
	e, from, more := &end{side: &own, bucket: c.span.bucket}, own.target, own.sampling
	if own.Failed = own.row.Status == span.StatusError; c.other != nil {
		from, more = c.other.node, more.With(CallerRegion, c.other.party.Region)
	}
	v := e.value(e.bucket)
	if j.addCall(e, from, more, c.failed, false, undo^Withdrawn); own.Failed {
		j.calls.add(edge{e.window, e.source(), e.node, e.sampling, undo}, &v)
	} else {
		j.addSpan(e, false, undo^Withdrawn, &v)
		j.addSpan(e, true, undo, &v)
	}
	own.Span.Target = call.Polls
	j.addCall(e, from, more, c.failed, false, undo)
}
