// Package exact is what the two ends of the link share about real traces: why one
// was kept, and the messages that carry them. Package supply is a region's end,
// and package archive the center's. docs/reference/real-traces.md describes the whole.
//
// Real traces are never added to counts: the models already hold their spans.
package exact

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// Kinds is the set of reasons for which a trace was kept. In JSON it is a list of names.
type Kinds uint8

// The reasons.
const (
	Sample   Kinds = 1 << iota // its id is one that the uniform sample keeps
	Recalled                   // an operator asked for it
	Error                      // an exemplar: a span failed
	Slow                       // an exemplar: among the slowest of its entry operation
	Shape                      // an exemplar: its call tree was new

	Exemplar = Error | Slow | Shape
)

var kindNames = []string{"sample", "recalled", "error", "slow", "shape"}

// Names returns the name of each reason. Exemplars also have the name "exemplar".
func (k Kinds) Names() []string {
	names := []string{}
	for i, name := range kindNames {
		if k&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	if k&Exemplar != 0 {
		names = append(names, "exemplar")
	}
	return names
}

// ParseKinds reads names with commas between them. "exemplar" stands for all three of its reasons.
func ParseKinds(list string) (k Kinds, err error) {
	for name := range strings.SplitSeq(strings.ToLower(list), ",") {
		switch name = strings.TrimSpace(name); {
		case name == "exemplar":
			k |= Exemplar
		case slices.Contains(kindNames, name):
			k |= 1 << slices.Index(kindNames, name)
		case name != "":
			return 0, fmt.Errorf("%.40q is not a kind of real trace: use exemplar, %s", name, strings.Join(kindNames, ", "))
		}
	}
	return k, nil
}

// MarshalJSON writes Names.
func (k Kinds) MarshalJSON() ([]byte, error) { return json.Marshal(k.Names()) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (k *Kinds) UnmarshalJSON(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	if err == nil {
		*k, err = ParseKinds(strings.Join(slices.DeleteFunc(names, func(s string) bool { return s == "exemplar" }), ","))
	}
	return err
}

// ParseID reads a trace id as logs print it: up to 32 hex digits in either case,
// with or without leading zeros, or as a UUID, an X-Ray id or a traceparent header.
func ParseID(text string) (id span.TraceID, err error) {
	digits := strings.TrimPrefix(strings.ToLower(strings.Trim(text, " \t\r\n\"'\ufeff")), "0x")
	switch parts := strings.Split(digits, "-"); {
	case len(parts) == 4 && len(parts[1]) == 32: // traceparent
		digits = parts[1]
	case len(parts) == 3 && parts[0] == "1" && len(digits) == 35: // X-Ray
		digits = parts[1] + parts[2]
	case len(parts) == 5 && len(digits) == 36: // UUID
		digits = strings.Join(parts, "")
	}
	if n := len(digits); n > 0 && n <= 2*len(id) {
		if _, err = hex.Decode(id[:], []byte(strings.Repeat("0", 2*len(id)-n)+digits)); err == nil {
			return id, nil
		}
	}
	return span.TraceID{}, fmt.Errorf("%.60q is not a trace id: that is up to 32 hex digits", text)
}
