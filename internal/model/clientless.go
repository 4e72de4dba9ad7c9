package model

import "tracefold/internal/span"

// A service may pass on a trace's context and send no span for the call. Any of its spans may then be the caller of one
// in another region, or of one that comes after its shard is lost. So a service without client spans has a key for each span.

// clients is which services have sent a client span to this shard, in this window and in the last.
type clients struct{ now, before map[uint64]*bool }

// clientless reports whether a span's service has sent no client span lately, other than for databases.
func (f *Fitter) clientless(spans []span.Skeleton, i int32) bool {
	s, row := &spans[i], &f.rows[f.records[i].Row]
	if row.sendsClients == nil {
		if f.clients.now[s.Service] == nil {
			f.clients.now[s.Service] = new(bool)
		}
		row.sendsClients, row.sentClients = f.clients.now[s.Service], f.clients.before[s.Service] != nil && *f.clients.before[s.Service]
	}
	if s.Kind == span.KindClient && !s.Database {
		*row.sendsClients = true
	}
	return !*row.sendsClients && !row.sentClients && !s.Database
}
