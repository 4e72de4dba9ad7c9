package sums

// Doubt is what the spans cannot tell of some open calls. It is stored as a dimension of their callee, so a join withdraws it with them.
type Doubt string

// The doubts.
const (
	// Guessed calls failed, and a gateway that fails for something else would make the same spans.
	Guessed Doubt = "callee"
	// MayCountTwice calls may have passed a proxy that sends no spans, and so count from CallerNotSeen too.
	MayCountTwice Doubt = "twice"
)

const byDoubt = "doubt"

func (n node) doubted(d Doubt) node {
	if n.where.Value(byDoubt) == "" {
		n.where = n.where.With(byDoubt, string(d))
	}
	return n
}

// Doubt returns that of a row of calls, if any.
func (k Key) Doubt() Doubt {
	if k.Marks&(Open|CallerSide) == 0 {
		return ""
	}
	return Doubt(k.Dimensions.Value(AtCallee + byDoubt))
}
