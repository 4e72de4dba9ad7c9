package names

import (
	"fmt"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
)

// Without returns the rows with numbered placeholders for the values of the dimensions that pass a test, or nil if there are none.
func (s *Stored) Without(drops func(dimension string) bool) (*Stored, error) {
	values, err := text.Decode(s.Values)
	key, dropping, dropped := "", false, 0
	for i, value := range values {
		if key == "" || !strings.HasPrefix(value, key) {
			key, dropping = value, drops(codec.NewReader([]byte(value)).Text())
		} else if dropping {
			dropped++
			values[i] = fmt.Sprintf("%s[tracefold: dropped %07d]", key, dropped)
		}
	}
	if err != nil || dropped == 0 {
		return nil, err
	}
	without := *s
	without.Values = text.Append(nil, values)
	return &without, nil
}
