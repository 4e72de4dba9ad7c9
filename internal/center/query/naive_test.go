package query_test

import (
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// This file counts a story's spans as docs/reference/promql.md and docs/reference/api.md say, one span at a time. It shares no code with the product's rules.

// tallies is how many of each thing there are, and under its name and " failed", how many of those failed.
type tallies map[string]int

func (ts tallies) add(n, failed int, what ...any) {
	for name, n := range map[string]int{fmt.Sprintf("%v", what): n, fmt.Sprintf("%v failed", what): failed} {
		if ts[name] += n; ts[name] == 0 {
			delete(ts, name)
		}
	}
}

func (ts tallies) one(failed bool, what ...any) { ts.add(1, map[bool]int{true: 1}[failed], what...) }

func (d *drawn) failed() bool { return d.Status == span.StatusError }

func (d *drawn) is(kinds ...span.Kind) bool { return slices.Contains(kinds, d.Op.Kind) }

func (d *drawn) crosses() bool { return d.parent != nil && d.parent.Op.Service != d.Op.Service }

// store is the database or topic that a span names, and what it does there.
func (d *drawn) store() string {
	return d.attrs[span.DimDatabase] + d.attrs[span.DimTopic] + d.attrs[span.DimMessaging]
}

// leadOf returns the span that leads the call which d is part of, or nil.
func leadOf(d *drawn) *drawn {
	var lead *drawn
	if d.parent != nil && !d.crosses() {
		lead = leadOf(d.parent)
	}
	peer := d.attrs[span.DimPeer]
	switch {
	case d.is(span.KindServer, span.KindConsumer):
		return nil
	case !d.is(span.KindClient, span.KindProducer):
		return lead
	case lead == nil:
		return d
	case peer == "" && d.store() == "":
		return lead
	case lead.store() != "":
		if d.parent.is(span.KindClient, span.KindProducer) && (d.store() == "" || d.store() == lead.store()) {
			return lead
		}
	case d.store() == "" && d.attrs[span.DimMethod] == "" && lead.attrs[span.DimPeer] == peer:
		return lead
	}
	return d
}

// hasAnswer reports whether a child of a lead's call, at or under d, is no part of it and passes a test.
func (d *drawn) hasAnswer(test func(*drawn) bool) bool {
	return slices.ContainsFunc(d.children, func(c *drawn) bool {
		if leadOf(c) == leadOf(d) {
			return c.hasAnswer(test)
		}
		return test(c)
	})
}

func (d *drawn) nested() bool {
	for above := d; above.parent != nil && !above.crosses() && !above.parent.is(span.KindClient, span.KindProducer); above = above.parent {
		if above.parent.is(d.Op.Kind) {
			return true
		}
	}
	return false
}

// count adds what a span amounts to, after story.history.
func (ts tallies) count(d *drawn) {
	service, topic := d.Op.Service, d.attrs[span.DimTopic]
	if d.parent != nil {
		ts.one(false, "under", d.parent.Op.Service, d.parent.Op.Name, service, d.Op.Name)
	}
	if d.is(span.KindServer, span.KindConsumer) {
		ts.one(d.failed(), map[bool]string{false: "served", true: "nested"}[d.nested()], d.region, service)
	}
	if d.crosses() {
		caller := d.parent
		for leadOf(caller) != nil && !caller.is(span.KindClient, span.KindProducer) {
			caller = caller.parent
		}
		failed := d.failed() || caller.failed() && caller.is(span.KindClient, span.KindProducer)
		ts.one(failed, "call", d.region, d.parent.Op.Service, service, sums.ToService)
	} else if d.is(span.KindConsumer) && !d.nested() {
		ts.one(d.failed(), "call", d.region, topic, service, sums.FromTopic)
	}
	if leadOf(d) != d {
		return
	}
	switch database, peer := d.attrs[span.DimDatabase], d.attrs[span.DimPeer]; {
	case database != "":
		if !d.hasAnswer(func(c *drawn) bool { return c.Op.Service == database }) {
			ts.one(d.failed(), "call", d.region, service, database, sums.ToDatabase)
		}
	case d.attrs[span.DimMessaging] == "receive":
		if topic != "jobs" && !d.hasAnswer(func(c *drawn) bool { return c.is(span.KindConsumer) }) {
			ts.one(d.failed(), "call", d.region, topic, service, sums.FromTopic)
		}
	case topic != "":
		ts.one(d.failed(), "call", d.region, service, topic, sums.ToTopic)
	case d.hasAnswer(func(*drawn) bool { return true }):
	case peer == "":
		ts.one(d.failed(), "call", d.region, service, sums.CalleeNotSeen, sums.ToHost)
	case strings.Contains(peer, "."):
		ts.one(d.failed(), "call", d.region, service, peer, sums.ToHost)
	default:
		ts.one(d.failed(), "call", d.region, service, peer, sums.ToService)
	}
}
