package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// A model with more full polls than consumer spans cannot show whether the missing consumer spans are still to come. So it stores
// both counts in rows that are no calls, and a query counts the difference if no consumer span has come since. See F33 in journal/bugs.

// Balance is what such a row in Calls and Callers counts. It is stored as the dimension keyBalance, and the row has both the marks Polled and Uncounted.
type Balance string

// The balances.
const (
	Consumed     Balance = "consumed" // consumer spans
	FullPolls    Balance = "polls"    // receive spans that brought messages, but for those that count in rows with a date
	SurplusPolls Balance = "surplus"  // the same, in a model that has fewer consumer spans, but some
)

const keyBalance = "balance"

// BalanceOf returns that of a row in Calls or Callers, or "" if the row has calls.
func BalanceOf(k Key) Balance {
	if k.Marks&Polled == 0 {
		return ""
	}
	return Balance(k.Dimensions.Value(keyBalance))
}

// balances reports whether the service's polls can be held against its consumer spans, once all sums are in.
// Folding may have moved some of either to another topic or version, and sampling may have dropped some.
func (g *graph) balances() bool {
	return !slices.ContainsFunc(g.messages, func(s model.Sum) bool { return s.Row.Unknown || g.node(s.Row).sampling != "" })
}

// addBalances adds the rows of the consumers that have receive spans, once those have been judged.
func (g *graph) addBalances() {
	if !g.balances() {
		return
	}
	for i := range g.messages {
		s := &g.messages[i]
		c, kind, v := g.consumerOf(s.Row), FullPolls, valueOf("", s.Count, s.Status == span.StatusError)
		v.Durations, v.Error = s.Durations, s.Error
		switch {
		case !slices.Contains(g.receivers, c) && g.known.reading(consumer{g.region, c}).received.IsZero(), slices.Contains(g.dated, c):
			continue
		case !s.Row.Has(span.FullPollPair):
			kind, v = Consumed, Value{Count: s.Count}
		case g.unmatched[c] > 0 && g.hasConsumers(s.Row):
			kind = SurplusPolls
		}
		from, to := storeOf(c.Topic, ToTopic, s.Row.Value(span.DimPeer)), node{name: c.Service, where: c.where}
		if c.Topic != "" {
			g.calls.add(edge{s.Window.UnixMilli(), from, to, Dimensions("").With(keyBalance, string(kind)), Polled | Uncounted}, g.flag(&v, s.Row))
		}
	}
}
