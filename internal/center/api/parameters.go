package api

import (
	"fmt"

	"tracefold/internal/center/query"
)

// CheckRange refuses a range that lacks an end, or is empty.
func CheckRange(f query.Filter) error {
	if f.From.IsZero() || !f.To.After(f.From) {
		return fmt.Errorf("%w: give a range, with from before to", query.ErrInvalid)
	}
	return nil
}
