package codec

import (
	"encoding/json"
	"fmt"
)

// WrapJSON wraps v's JSON. It panics if v is of a type that has none.
func (f Format) WrapJSON(v any) []byte {
	body, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encode %s: %v", f.Name, err))
	}
	return f.Wrap(nil, body)
}

// UnwrapJSON decodes what WrapJSON made into v.
func (f Format) UnwrapJSON(b []byte, v any) error {
	body, err := f.Unwrap(b)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, v); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, f.Name, err)
	}
	return nil
}
