package search

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// wanted is the right side of a comparison.
type wanted struct {
	passes  func(record.Scalar) bool
	negated bool            // the comparison wants no value to pass
	equals  []record.Scalar // if the comparison is Equal
}

// orders says which results of cmp.Compare each comparison accepts.
var orders = map[Comparison]func(int) bool{
	Equal:    func(c int) bool { return c == 0 },
	NotEqual: func(c int) bool { return c != 0 },
	Less:     func(c int) bool { return c < 0 },
	AtMost:   func(c int) bool { return c <= 0 },
	Greater:  func(c int) bool { return c > 0 },
	AtLeast:  func(c int) bool { return c >= 0 },
}

func compare(cond Condition) (w wanted, _ error) {
	w.negated = cond.Op == NotEqual || cond.Op == NotMatches
	accepts := orders[cond.Op]
	switch cond.Op {
	case Exists:
		if w.passes = func(record.Scalar) bool { return true }; cond.Value != "" || cond.Type != AsTyped {
			return w, errors.New("exists takes no value or type")
		}
		return w, nil
	case Contains:
		w.passes = func(s record.Scalar) bool { return s.Type == span.TypeString && strings.Contains(s.Text, cond.Value) }
		return w, nil
	case Matches, NotMatches:
		re, err := regexp.Compile(cond.Value) // by itself first, or a stray parenthesis would undo the anchors
		if err == nil {
			re, err = regexp.Compile(`^(?s:` + re.String() + `)$`)
		}
		w.passes = func(s record.Scalar) bool { return s.Type == span.TypeString && re.MatchString(s.Text) }
		return w, err
	case NotEqual:
		accepts = orders[Equal]
	}
	if accepts == nil {
		return w, fmt.Errorf("there is no comparison %.40q", cond.Op)
	}
	values := readings(cond.Value, cond.Type)
	if len(values) == 0 {
		return w, fmt.Errorf("%.40q is not a value of the type %.40q", cond.Value, cond.Type)
	}
	if cond.Op == Equal {
		for _, value := range values {
			w.equals = append(w.equals, value.equals()...)
		}
	} else if cond.Op != NotEqual { // "9" is less than 10
		values = values[len(values)-1:]
	}
	w.passes = func(s record.Scalar) bool {
		return slices.ContainsFunc(values, func(value reading) bool {
			order, ok := value.orderOf(s)
			return ok && accepts(order)
		})
	}
	return w, nil
}

// reading is one value that a text stands for.
type reading interface {
	// orderOf compares an attribute's value with this one, as cmp.Compare does. It reports false if they have no order.
	orderOf(record.Scalar) (order int, ok bool)
	// equals returns a value for each term that an equal attribute may have.
	equals() []record.Scalar
}

// word is a string or a boolean.
type word record.Scalar

func (w word) orderOf(s record.Scalar) (int, bool) {
	return cmp.Compare(s.Text, w.Text), s.Type == w.Type
}
func (w word) equals() []record.Scalar { return []record.Scalar{record.Scalar(w)} }

// readings returns the values that a text stands for, a string first.
func readings(text string, typ Type) (values []reading) {
	if typ == AsTyped || typ == String {
		values = append(values, word{Type: span.TypeString, Text: text})
	}
	if (typ == AsTyped || typ == Bool) && (text == "true" || text == "false") {
		values = append(values, word{Type: span.TypeBool, Text: text})
	}
	if typ == Number || typ == AsTyped && !idLike.MatchString(text) {
		if n, ok := parseNumber(text); ok {
			values = append(values, n)
		}
	}
	return values
}

// plan returns what an index can tell of the comparison, for a value under a key, or if that is empty, under any.
func (w wanted) plan(key string) Plan {
	if w.equals == nil {
		return Plan{}
	}
	var terms []Plan
	for _, value := range w.equals {
		terms = append(terms, Plan{Op: PlanTerm, Term: record.TermOf(key, value), AnyKey: key == ""})
	}
	return anyOf(terms...)
}
