package query

import (
	"context"

	"tracefold/internal/center/ledger"
	"tracefold/internal/model"
)

// AnchorsForExport opens a record's anchors as an export does.
func (e *Engine) AnchorsForExport(ctx context.Context, region string, rec *ledger.Record) (*model.Answered, error) {
	a, _, err := e.openAnswered(ctx, region, rec, true)
	return a, err
}
