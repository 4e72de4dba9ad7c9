package link

import (
	"bytes"
	"encoding/binary"

	"tracefold/internal/node/pki"
)

const routeWithdrawn = "withdrawn"

func withdrawnSum(creds *pki.Credentials) []byte {
	return binary.BigEndian.AppendUint32(nil, creds.WithdrawnSum())
}

// learnWithdrawals takes the center's signed lists of withdrawn certificates.
func (s *session) learnWithdrawals() error {
	lists, err := s.exchange(frame{kind: kindCall, name: routeWithdrawn, body: withdrawnSum(s.creds)}, 1024, maxPatience)
	s.creds.Learn(lists)
	return err
}

// withdrawn returns the center's lists, unless the region's have the same sum.
func (s *Server) withdrawn(sum []byte) (lists []byte) {
	if !bytes.Equal(sum, withdrawnSum(s.creds)) {
		lists, _ = s.creds.WithdrawnList()
	}
	return lists
}
