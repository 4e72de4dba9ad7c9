package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/node/store"
)

const (
	slotPrefix = "slot/" // in the store, of the files with a model's parts
	keysPrefix = "keys/" // and with a span index's

	// FileCost is what each slot's file counts for besides its bytes: about the size of its name and its line of the manifest, in etcd.
	FileCost = 256
)

// Target is the window for which owners stage their slots' parts. It can travel as JSON.
type Target struct {
	Region string
	Start  time.Time
	// Label lets a node tell whether a file that has no name may still be wanted. It is the part of the window's Entry that is known before the model.
	Label   []byte
	Dropped []string // see Item
}

// Target returns that of the next window.
func (s *Spool) Target(ctx context.Context, start time.Time, dropped ...string) (Target, error) {
	h, err := s.head(ctx)
	start = start.UTC()
	return Target{s.region, start, format.WrapJSON(Entry{Start: start, Length: s.window, First: cmp.Or(h.First, start), Sealer: s.sealer}), dropped}, err
}

// Stage stores some parts of a model, or else of a span index, as one file. It returns each part's Content once two nodes have synced the file.
func (t Target) Stage(ctx context.Context, files *store.Store, ofModel bool, parts [][]byte) ([]Content, error) {
	prefix, label := slotPrefix, t.Label
	if !ofModel {
		prefix, label = keysPrefix, nil
	}
	name := fmt.Sprintf("%s%s-%d-%s", prefix, t.Region, t.Start.Unix(), rand.Text()[:12])
	var data scratch.Content
	each := make([]Content, len(parts))
	for i, b := range parts {
		p := Part{File: name, Offset: data.Len(), Bytes: int64(len(b))}
		if ofModel {
			p.Hash = Hash(b)
		}
		each[i].Manifest, data = Manifest{p}, append(data, scratch.Of(b))
	}
	ref, err := files.StageContent(ctx, name, data, label)
	if err != nil {
		return nil, err
	}
	for i := range each {
		each[i].Staged = []store.Ref{ref}
	}
	return each, nil
}

// OpenStaged returns a Reader of what Target.Stage returned, which reads under ctx.
func (s *Spool) OpenStaged(ctx context.Context, c Content) *Reader {
	return NewReader(ctx, s.files, Location{Content: c})
}
