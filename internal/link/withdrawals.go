package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/pki"
)

const (
	routeWithdrawn = "withdrawn"

	withdrawalsEvery = time.Minute
)

func withdrawnSum(creds *pki.Credentials) []byte {
	return binary.BigEndian.AppendUint32(nil, creds.WithdrawnSum())
}

// learnWithdrawals takes the center's signed lists of withdrawn certificates, until ctx ends. It asks
// the center's nodes in turn, since the one that it ships to may be withdrawn, and need not say so.
func (s *Shipper) learnWithdrawals(ctx context.Context) {
	for n := 0; clock.Sleep(ctx, withdrawalsEvery); n++ {
		s.try(ctx, n, maxPatience, func(to *session) error {
			lists, err := to.exchange(frame{kind: kindCall, name: routeWithdrawn, body: withdrawnSum(s.creds)}, 1024, maxPatience)
			s.creds.Learn(lists)
			return err
		})
	}
}

// withdrawn returns the center's lists, unless the region's have the same sum.
func (s *Server) withdrawn(sum []byte) (lists []byte) {
	if !bytes.Equal(sum, withdrawnSum(s.creds)) {
		lists, _ = s.creds.WithdrawnList()
	}
	return lists
}
