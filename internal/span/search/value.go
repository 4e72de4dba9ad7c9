package search

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// wanted is the right side of a comparison.
type wanted struct {
	passes  func(record.Scalar) bool
	negated bool  // the comparison wants no value to pass
	value   Value // if the comparison is Equal or NotEqual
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
	}
	if accepts == nil {
		return w, fmt.Errorf("there is no comparison %.40q", cond.Op)
	}
	value := valueOf(cond.Value, cond.Type)
	if len(value.readings) == 0 {
		return w, fmt.Errorf("%.40q is not a value of the type %.40q", cond.Value, cond.Type)
	}
	if cond.Op == Equal || cond.Op == NotEqual {
		w.value, w.passes = value, value.isScalar
		return w, nil
	}
	bound := value.readings[len(value.readings)-1] // "9" is less than 10
	w.passes = func(s record.Scalar) bool {
		order, ok := bound.orderOf(s)
		return ok && accepts(order)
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
	if w.value.readings == nil || w.negated {
		return Plan{}
	}
	return w.value.plan(key)
}
