package store

import (
	"context"
	"strings"

	"tracefold/internal/node/coord"
)

// Holdings lists the named files from etcd.
func Holdings(ctx context.Context, kv coord.KV) (list []coord.Holding, _ error) {
	entries, err := kv.List(ctx, filePrefix)
	for _, e := range entries {
		if r, err := decodeRecord(e); err == nil { // a running store reports any other
			list = append(list, coord.Holding{File: path(r.ID), Holders: r.holders, Needs: 1, Name: strings.TrimPrefix(e.Key, filePrefix)})
		}
	}
	return list, err
}
