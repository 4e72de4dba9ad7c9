package model

import (
	"cmp"

	"tracefold/internal/model/legacy/attrs"
	"tracefold/internal/span"
)

// peerKeys name a peer, by OpenTelemetry's conventions. The first that an operation has decides.
var peerKeys = []struct {
	key, dimension string
	several        string // the name, where an operation has several values
}{
	{"db.system.name", span.DimDatabase, "databases"}, {"db.system", span.DimDatabase, "databases"},
	{"messaging.system", span.DimTopic, "brokers"},
	{"service.peer.name", span.DimPeer, ""}, {"peer.service", span.DimPeer, ""},
}

// OldPeers returns what each client or producer operation of a model without dimensions calls, as the dimension that would name it.
func (m *Model) OldPeers() (map[*span.Row]*span.Pair, error) {
	if !m.old {
		return nil, nil
	}
	peers := map[*span.Row]*span.Pair{}
	for s, err := range m.services("") {
		if err == nil {
			err = s.addPeers(peers)
		}
		if err != nil {
			return nil, err
		}
	}
	return peers, nil
}

func (s *Service) addPeers(peers map[*span.Row]*span.Pair) error {
	rows, err := s.Rows()
	for i, row := range rows {
		if !row.Op.Kind.Calls() {
			continue
		}
		r, err := s.Values()
		table, _ := r.(*attrs.Table)
		if table == nil {
			return err
		}
		for _, k := range peerKeys {
			if value, has := table.Usual(i, k.key); has {
				peers[row] = span.NewPair(k.dimension, span.TypeString, cmp.Or(value, k.several))
				break
			}
		}
	}
	return err
}
