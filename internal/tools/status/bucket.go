package status

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"tracefold/internal/center/ledger"
	"tracefold/internal/node/access"
)

// printBucket says how copying history to the bucket goes, if the center has one.
func printBucket(ctx context.Context, node access.Client, w io.Writer) error {
	var answer struct {
		Bucket *struct {
			URL string
			ledger.BucketStatus
		}
	}
	var refused *access.StatusError
	err := node.GetJSON(ctx, "/tracefold/v1/bucket", &answer)
	if errors.As(err, &refused) && refused.Code == http.StatusNotFound {
		return nil // a center of release 0ab53f81 or earlier
	}
	b := answer.Bucket
	if err != nil || b == nil {
		return err
	}
	fmt.Fprintln(w, "Bucket", b.URL)
	if b.CopiedAt.IsZero() {
		line(w, "copied", "nothing yet")
	} else {
		line(w, "copied", "all that the center had %s ago, by %s", since(b.CopiedAt), b.Node)
	}
	if b.OtherHistory != "" {
		line(w, "keeps", "another history, which this center did not start from: %s", b.OtherHistory)
	}
	switch {
	case !b.FailingSince.IsZero():
		line(w, "failing", "for %s, from %s: %s", since(b.FailingSince), b.Node, b.Error)
	case b.Error != "":
		line(w, "failing", "on %s: %s", b.Node, b.Error)
	case b.Late:
		line(w, "slow", "the next copy is overdue, and no file leaves the center's disks until it is done")
	}
	return nil
}
