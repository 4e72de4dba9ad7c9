package center

import (
	"net/http"

	"tracefold/internal/center/bucket"
	"tracefold/internal/center/digests"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/notify/alerts"
	"tracefold/internal/center/query"
)

// besideLedger is what a center that is rebuilt from its bucket needs besides the ledger.
// TestEveryKeyOfTheCenterIsInASnapshotOrNeedNotBe says why it needs nothing else.
var besideLedger = []ledger.Beside{{Prefix: digests.Prefix, Files: true}, {Prefix: alerts.IncidentsKey}}

// openBucket returns nil if the address is empty.
func openBucket(address string) (bucket.Bucket, error) {
	if address == "" {
		return nil, nil
	}
	keys, err := bucket.KeysFromEnvironment()
	if err != nil {
		return nil, err
	}
	return bucket.Open(address, keys)
}

func (c *center) bucketStatus(r *http.Request, _ query.Filter) (any, error) {
	type withURL struct {
		URL string `json:"url"`
		*ledger.BucketStatus
	}
	status, err := c.ledger.BucketStatus(r.Context())
	if status == nil {
		return map[string]any{"bucket": nil}, err
	}
	return map[string]any{"bucket": withURL{c.Config.Bucket, status}}, nil
}
