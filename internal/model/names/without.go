package names

import (
	"fmt"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
	"tracefold/internal/span"
)

// Blank says why a dimension's values must go.
type Blank uint8

// The reasons.
const (
	Kept         Blank = iota
	Dropped            // they are those of a dropped key
	MayBeDropped       // any of them may have come from a dropped key, so their rows become Unknown
)

// unknownValue begins a stored value that is not known. No UTF-8 has it.
const unknownValue = "\xff"

// droppedValue begins the placeholder for a value of a dropped key.
const droppedValue = "[tracefold: dropped "

var placeholders = [...]string{Dropped: droppedValue + "%07d]", MayBeDropped: unknownValue + "%07d"}

func isUnknown(p *span.Pair) bool { return strings.HasPrefix(p.Value, unknownValue) }

// IsDropped reports whether a dimension has a placeholder for the value of a dropped key.
func IsDropped(p *span.Pair) bool { return strings.HasPrefix(p.Value, droppedValue) }

// Without returns the rows with numbered placeholders for some values of their dimensions, or nil if there are none.
func (s *Stored) Without(blanks func(dimension, value string) Blank) (*Stored, error) {
	values, err := text.Decode(s.Values)
	key, dimension, dropped := "", "", 0
	for i, value := range values {
		if key == "" || !strings.HasPrefix(value, key) {
			key, dimension = value, codec.NewReader([]byte(value)).Text()
		} else if blank := blanks(dimension, value[len(key):]); blank != Kept {
			dropped++
			values[i] = key + fmt.Sprintf(placeholders[blank], dropped)
		}
	}
	if err != nil || dropped == 0 {
		return nil, err
	}
	without := *s
	without.Values = text.Append(nil, values)
	return &without, nil
}
