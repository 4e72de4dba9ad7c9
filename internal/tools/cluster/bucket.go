package cluster

import (
	"context"
	"fmt"
	"time"

	"tracefold/internal/node/access"
	"tracefold/internal/node/pki"
)

// bucketWithin is how long a center may fail to read its bucket, whose server may be starting too.
const bucketWithin = 20 * time.Second

// bucketFailure returns why a new center that is not ready has long been unable to read its bucket, or nil.
func bucketFailure(ctx context.Context, p Process) error {
	var answer struct {
		Bucket struct {
			Error        string
			FailingSince time.Time `json:"failing_since"`
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if p.Role != pki.Center || (access.Client{URL: "http://" + p.HTTP}).GetJSON(ctx, "/tracefold/v1/bucket", &answer) != nil {
		return nil
	}
	if b := answer.Bucket; b.Error != "" && time.Since(b.FailingSince) > bucketWithin {
		return fmt.Errorf("%s cannot use its bucket: %s", p.Name, b.Error)
	}
	return nil
}
