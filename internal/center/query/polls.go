package query

import (
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// A shard takes a receive span for a request until it has seen a consumer span of its service. The center may know better, and the model's sums have its verdict.

// serviceIn is a service in one model.
type serviceIn struct {
	*ledger.Record
	service string
}

// onlyPolls is a regen.Query's OnlyPolls, for the sources of withSources.
func onlyPolls(source regen.Source, row *span.Row, status span.Status) (bool, error) {
	s := source.ModelLookup.(*modelLookup)
	rec := s.records[source]
	in := serviceIn{rec.Record, row.Op.Service}
	if s.polls[in] == nil {
		found := sums.Polls{}
		scanner := &scanner{Engine: s.engine, region: rec.region.Name, table: sums.Rows, service: in.service}
		if err := scanner.scan(s.ctx, &ledger.Piece{Sums: rec.Sums}, func(string) func(*sums.Row) { return found.Add }); err != nil {
			return false, err
		}
		s.polls[in] = found
	}
	return s.polls[in].Has(row, status), nil
}
