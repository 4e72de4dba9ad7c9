package search

import (
	"slices"
	"time"

	"tracefold/internal/span/record"
)

// Plan is a condition on a request's record.Contents. A request that does not meet it has no span that is sought.
// Every request meets the zero value.
type Plan struct {
	Op      PlanOp
	Parts   []Plan
	Term    record.Term
	AnyKey  bool // the record.KeyBits of Term do not count
	Longest time.Duration

	// classes holds record.OfFailed or record.OfSlow, if every span that is sought is of that class.
	classes []record.Term
	// classed is set if Term is that of a class, or has one in it.
	classed bool
}

// PlanOp says which fields of a Plan count.
type PlanOp uint8

// The kinds of plans.
const (
	PlanAll     PlanOp = iota // the request meets all Parts
	PlanAny                   // it meets one of them
	PlanTerm                  // it has Term
	PlanLongest               // its longest span took at least Longest
)

func classPlan(class record.Term) Plan {
	return Plan{Op: PlanTerm, Term: class, classes: []record.Term{class}, classed: true}
}

func anyOf(parts ...Plan) Plan { return Plan{Op: PlanAny, Parts: parts} }

// allOf joins the plans of conditions on one span. If one of them says that the span failed or was slow, the others look for their terms among such spans.
func allOf(parts ...Plan) Plan {
	all := Plan{Parts: parts}
	for _, p := range parts {
		for _, class := range p.classes {
			if !slices.Contains(all.classes, class) {
				all.classes = append(all.classes, class)
			}
		}
	}
	if len(all.classes) > 0 {
		all.narrow(all.classes)
	}
	return all
}

func (p *Plan) narrow(classes []record.Term) {
	for i := range p.Parts {
		p.Parts[i].narrow(classes)
	}
	if p.Op == PlanTerm && !p.classed {
		var each []Plan
		for _, class := range classes {
			each = append(each, Plan{Op: PlanTerm, Term: p.Term ^ class, AnyKey: p.AnyKey, classed: true})
		}
		*p = Plan{Parts: each}
	}
}
