package query

import (
	"context"
	"slices"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
)

// ServiceCall is a caller's service and its callee's.
type ServiceCall struct{ Caller, Callee string }

// JoinedCalls counts the calls whose two ends are in different models, of the callers that match. No model's call trees have those.
func (e *Engine) JoinedCalls(ctx context.Context, f Filter, match func(caller string) bool) (map[ServiceCall]uint64, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) (map[ServiceCall]uint64, error) {
		calls := map[ServiceCall]uint64{}
		count := func(caller string) func(*sums.Row) {
			return func(r *sums.Row) {
				if r.Marks&sums.Withdrawn == 0 {
					calls[ServiceCall{caller, string(r.Name)}] += r.Value(false).Count
				}
			}
		}
		for _, sc := range s.scopes {
			scanner := &scanner{Engine: e, region: sc.Name, table: sums.Calls, match: match}
			for _, p := range sc.joinsAlone() {
				if err := scanner.scan(ctx, &p, count); err != nil {
					return nil, err
				}
			}
		}
		return calls, nil
	})
}

// joinsAlone returns the pieces that joins have added to the models' own, as far as the windows still have their records.
func (sc scope) joinsAlone() []ledger.Piece {
	pieces, _ := sc.RecordPieces(clock.Later(sc.from, sc.Horizon.Folded), sc.to)
	return slices.DeleteFunc(pieces, func(p ledger.Piece) bool { return !p.OfJoins })
}
