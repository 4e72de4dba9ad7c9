// Package search is the language in which real spans are searched for, and what the two ends of the link share about a search.
// docs/reference/search.md describes it for users.
//
// A Query is plain data, and crosses the link as JSON. Compile checks it and gives a Program, which is the only code that
// decides whether a span or a trace matches, at the edges and at the center alike. A Plan tells an index which requests it
// may skip. It may keep requests that do not match, but never skips one that does.
package search

// Query selects a set of spans in each trace. The trace matches if the set is not empty.
// It has either Spans, or Op with Left and Right.
type Query struct {
	Spans *Condition `json:"spans,omitempty"`

	Op    SetOp  `json:"op,omitempty"`
	Left  *Query `json:"left,omitempty"`
	Right *Query `json:"right,omitempty"`
}

// SetOp makes one set of spans of two. Each means what it does in TraceQL.
type SetOp string

// The operators.
const (
	Both       SetOp = "&&" // the spans of both sets, if neither is empty
	Either     SetOp = "||" // the spans of both sets
	Child      SetOp = ">"  // the spans of the right set whose parent is in the left one
	Descendant SetOp = ">>" // the spans of the right set that have an ancestor in the left one
	Parent     SetOp = "<"  // the spans of the right set that have a child in the left one
	Ancestor   SetOp = "<<" // the spans of the right set that have a descendant in the left one
	Sibling    SetOp = "~"  // the spans of the right set whose parent has another child in the left one
)

// Spans returns the query for the spans that meet all of some conditions.
func Spans(all ...Condition) *Query { return &Query{Spans: &Condition{All: all}} }

// Join returns the query "left op right".
func Join(left *Query, op SetOp, right *Query) *Query {
	return &Query{Op: op, Left: left, Right: right}
}

// Condition is a test of one span. It has one of All, Any and Not, or else it is a comparison. Every span meets the zero value.
type Condition struct {
	All []Condition `json:"all,omitempty"`
	Any []Condition `json:"any,omitempty"`
	Not *Condition  `json:"not,omitempty"`

	Field Field      `json:"field,omitempty"`
	Key   string     `json:"key,omitempty"` // of a dimension, or of an attribute, where none means any
	Op    Comparison `json:"op,omitempty"`  // Equal, if it is empty
	Type  Type       `json:"type,omitempty"`
	Value string     `json:"value,omitempty"`
}

// Is returns the condition that a field has a value.
func Is(field Field, value string) Condition { return Condition{Field: field, Value: value} }

// Has returns the condition that an attribute has a value, of any type and in any place. An empty key stands for any.
func Has(key, value string) Condition { return Condition{Field: Attribute, Key: key, Value: value} }

// Field is the part of a span that a condition compares.
type Field string

// The fields. Names, statuses and durations are those that the span is counted under.
const (
	Attribute Field = "attribute" // in any of the five places that follow
	OfSpan    Field = "span"
	OfProcess Field = "resource"
	OfLibrary Field = "instrumentation"
	OfEvent   Field = "event"
	OfLink    Field = "link"

	Dimension Field = "dimension" // it is empty if the span has none
	Service   Field = "service"
	Name      Field = "name"
	Kind      Field = "kind"      // one of KindNames
	Status    Field = "status"    // one of StatusNames
	Duration  Field = "duration"  // written like 250ms
	SpanID    Field = "span_id"   // 16 lower-case hex digits
	ParentID  Field = "parent_id" // likewise, and NoParent for a root
)

// NoParent is the ParentID of a root.
const NoParent = "0000000000000000"

// The values of Kind and Status, by span.Kind and span.Status.
var (
	KindNames   = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}
	StatusNames = []string{"unset", "ok", "error"}
)

// Comparison is how a field is compared with a value. An attribute may have several values, as an array has. One of them
// must then pass, but for NotEqual and NotMatches, which all must pass. An attribute that a span lacks passes none.
type Comparison string

// The comparisons.
const (
	Equal      Comparison = "="
	NotEqual   Comparison = "!="
	Less       Comparison = "<"
	AtMost     Comparison = "<="
	Greater    Comparison = ">"
	AtLeast    Comparison = ">="
	Matches    Comparison = "=~" // a regular expression of RE2, which must match the whole of a string
	NotMatches Comparison = "!~"
	Contains   Comparison = "contains" // the value is part of a string
	Exists     Comparison = "exists"   // it takes no value
)

// Type is the type of the value that an attribute is compared with.
type Type string

// The types.
const (
	AsTyped Type = "" // text from a person, which also stands for the number or the boolean that is written so
	String  Type = "string"
	Number  Type = "number" // an integer or a double
	Bool    Type = "bool"
)
