package segment

import (
	"context"

	"tracefold/internal/node/coord"
)

// Holdings lists the registered segments from etcd.
func Holdings(ctx context.Context, kv coord.KV) (list []coord.Holding, _ error) {
	records, err := listRecords(ctx, kv)
	for _, r := range records {
		h := coord.Holding{File: pathOf(r.id()), Holders: r.Holders, Needs: 1}
		if r.Ruined || r.Spent {
			h.Needs = 0
		} else if !r.Closed { // any quorum may have acknowledged a frame
			h.Holders, h.Needs = r.Started, len(r.Started)-r.quorum()+1
		}
		if !r.Closed && r.Since != 0 { // nobody knows yet whose copy is the longest
			h.Holders, h.Needs = r.Holders, len(r.Holders)
		}
		list = append(list, h)
	}
	return list, err
}

func listRecords(ctx context.Context, kv coord.KV) (records []record, _ error) {
	entries, err := kv.List(ctx, keyPrefix)
	for _, e := range entries {
		if r, err := parseRecord(e); err == nil { // the Keeper reports any other
			records = append(records, r)
		}
	}
	return records, err
}
