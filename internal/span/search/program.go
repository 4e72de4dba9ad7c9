package search

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/patterns"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// The limits of a query. As JSON it must fit into one reply on the link's lane.
const (
	MaxSets       = 16
	MaxConditions = 128
	MaxQueryBytes = 6000
	// Every edge compiles a query's regular expressions, and their size also sets the time for each span. See patterns.Growth.
	MaxPatternGrowth = 20_000
)

// Sought is a query over a time. Only spans that are counted in that time are in its sets.
type Sought struct {
	Query    *Query
	From, To int64 // Unix nanoseconds; To is not included, and 0 is no bound
}

// Sets is some of a query's conditions on spans: bit i stands for the one that is ith from the left.
type Sets uint16

// AllSets has every set of any query.
const AllSets = ^Sets(0)

// Program is a compiled query. It is safe for concurrent use.
type Program struct {
	From, To int64
	// Dropped are the keys that the query names, and that are dropped.
	Dropped []string
	// DropKeys is all those that Compile was given. A search by value names no key, so spans lose them before they are matched.
	DropKeys []string

	sets []test
	root *node
}

// node is a compiled Query.
type node struct {
	set         Sets // if it is a condition on spans
	op          SetOp
	left, right *node
}

type compiler struct {
	*Program
	conditions int
	growth     patterns.Growth
}

// Compile checks a query. No span has an attribute with one of dropKeys, and no Plan asks about one.
func Compile(s Sought, dropKeys []string) (*Program, error) {
	if text, _ := json.Marshal(s.Query); len(text) > MaxQueryBytes { // plain fields
		return nil, fmt.Errorf("the query takes %d bytes as JSON, and may take %d", len(text), MaxQueryBytes)
	}
	c := compiler{Program: &Program{DropKeys: dropKeys, From: cmp.Or(s.From, math.MinInt64), To: cmp.Or(s.To, math.MaxInt64)}}
	var err error
	c.root, err = c.query(s.Query)
	return c.Program, err
}

func (c *compiler) query(q *Query) (*node, error) {
	switch {
	case q == nil, q.Spans != nil && *q != Query{Spans: q.Spans}:
		return nil, errors.New("a query has either spans, or op with left and right")
	case q.Spans == nil && !slices.Contains([]SetOp{Both, Either, Child, Descendant, Parent, Ancestor, Sibling}, q.Op):
		return nil, errors.New("a query has spans, or one of the operators &&, ||, >, >>, <, << and ~")
	case q.Spans == nil:
		left, err := c.query(q.Left)
		right, other := c.query(q.Right)
		return &node{op: q.Op, left: left, right: right}, cmp.Or(err, other)
	case len(c.sets) == MaxSets:
		return nil, fmt.Errorf("a query may have %d sets of spans", MaxSets)
	}
	t, err := c.condition(q.Spans)
	c.sets = append(c.sets, t)
	return &node{set: 1 << (len(c.sets) - 1)}, err
}

func (p *Program) drops(key string) bool {
	dropped := key != "" && key != keyService && slices.Contains(p.DropKeys, key)
	if dropped && !slices.Contains(p.Dropped, key) {
		p.Dropped = append(p.Dropped, key)
	}
	return dropped
}

// Sets returns how many conditions on spans the query has.
func (p *Program) Sets() int { return len(p.sets) }

// Plan returns the plan for the spans that are in one of some sets.
func (p *Program) Plan(among Sets) Plan {
	var parts []Plan
	for i := range p.sets {
		if among&(1<<i) != 0 {
			parts = append(parts, p.sets[i].plan)
		}
	}
	return anyOf(parts...)
}

// Match returns those of some sets that a span is in, given when it arrived.
func (p *Program) Match(v *record.View, arrived int64, among Sets) (in Sets) {
	if counted := countedAt(v, arrived); counted < p.From || counted >= p.To || v.Trace == (span.TraceID{}) {
		return 0
	}
	for i := range p.sets {
		if among&(1<<i) != 0 && p.sets[i].passes(v) {
			in |= 1 << i
		}
	}
	return in
}

// countedAt returns the time under which a span is counted.
func countedAt(v *record.View, arrived int64) int64 {
	if v.End > arrived+int64(span.MaxEarly) || v.End < arrived-int64(span.MaxLate) {
		return arrived
	}
	return v.End
}

// Decisive returns the sets of which one span makes its trace match, whatever else that has.
func (p *Program) Decisive() Sets { return p.root.decisive() }

func (n *node) decisive() Sets {
	if n.op == Either {
		return n.left.decisive() | n.right.decisive()
	}
	return n.set
}

// MayMatch reports whether a trace can match if it has spans only in some sets.
func (p *Program) MayMatch(has Sets) bool { return p.root.mayMatch(has) }

func (n *node) mayMatch(has Sets) bool {
	switch n.op {
	case "":
		return has&n.set != 0
	case Either:
		return n.left.mayMatch(has) || n.right.mayMatch(has)
	}
	return n.left.mayMatch(has) && n.right.mayMatch(has)
}

// Lowest returns the sets for whose spans it depends only on their ancestors whether they make their trace match.
// A region that has all of those can decide by itself.
func (p *Program) Lowest() Sets { return p.root.lowest() }

func (n *node) lowest() Sets {
	switch n.op {
	case Either:
		return n.left.lowest() | n.right.lowest()
	case Child, Descendant:
		if n.left.looksOnlyUp() {
			return n.right.lowest()
		}
	}
	return n.set
}

// looksOnlyUp reports whether a span and its ancestors alone decide if it is in the node's set.
func (n *node) looksOnlyUp() bool {
	return n.op == "" || (n.op == Either || n.op == Child || n.op == Descendant) && n.left.looksOnlyUp() && n.right.looksOnlyUp()
}

// linkCost is how many traces a region can check for the price of sending one to the center.
const linkCost = 8

// Leads returns the sets whose spans are best looked for, given how common each set is. Every trace that matches has a span in one of them.
func (p *Program) Leads(common []int64) Sets {
	local := p.Lowest()
	var choose func(*node) (Sets, int64)
	choose = func(n *node) (Sets, int64) {
		if n.op == "" {
			cost := common[bits.TrailingZeros16(uint16(n.set))] + 1
			if n.set&local == 0 {
				cost *= linkCost
			}
			return n.set, cost
		}
		left, leftCost := choose(n.left)
		right, rightCost := choose(n.right)
		switch {
		case n.op == Either:
			return left | right, leftCost + rightCost
		case leftCost < rightCost:
			return left, leftCost
		}
		return right, rightCost
	}
	leads, _ := choose(p.root)
	return leads
}
