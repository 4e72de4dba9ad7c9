package link

import (
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

// The center keeps a copy of each file of request digests, for a region whose disks are small or lost.
// A file has a name, which is never used again, and a heading that only the region understands.
const (
	routeDigestNames   = "digests/names"
	routeKeepDigests   = "digests/keep"
	routeDigestHeading = "digests/heading"
	routeDigestFile    = "digests/file"
)

// DigestKeeper is the center's side. Any node can serve any call, and a repeat does no harm.
type DigestKeeper interface {
	// Names returns those of a region's files, in order.
	Names(ctx context.Context, region string) ([]string, error)
	Keep(ctx context.Context, region, name string, heading, file []byte) error
	// Heading and File return nothing for a file that the center does not have.
	Heading(ctx context.Context, region, name string) ([]byte, error)
	File(ctx context.Context, region, name string) ([]byte, error)
}

// HandleDigests serves a DigestKeeper. Call it before Serve.
func (s *Server) HandleDigests(k DigestKeeper) {
	s.HandleLane(routeDigestNames, func(ctx context.Context, region string, after []byte) (page []byte, err error) {
		names, err := k.Names(ctx, region)
		for _, name := range names {
			if len(page)+len(name) >= MaxLaneReply {
				break
			}
			if name > string(after) {
				page = append(append(page, name...), ' ')
			}
		}
		return page, err
	})
	s.HandleLane(routeKeepDigests, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		in := codec.NewReader(body)
		name, heading := in.Bytes(), in.Bytes()
		if in.Err() != nil {
			return nil, in.Err()
		}
		return nil, k.Keep(ctx, region, string(name), heading, in.Take(in.Len()))
	})
	s.handleFetch(routeDigestHeading, func(ctx context.Context, region string, name []byte) ([]byte, error) {
		return k.Heading(ctx, region, string(name))
	})
	s.handleFetch(routeDigestFile, func(ctx context.Context, region string, name []byte) ([]byte, error) {
		return k.File(ctx, region, string(name))
	})
}

// DigestNames returns the names of the region's files of digests that the center has, in order.
func (l *Lane) DigestNames() (names []string, _ error) {
	for after := ""; ; after = names[len(names)-1] {
		page, err := l.Call(routeDigestNames, []byte(after))
		if len(page) == 0 || err != nil {
			return names, err
		}
		names = slices.AppendSeq(names, strings.FieldsSeq(string(page)))
	}
}

// KeepDigests gives the center a copy of a file, when the link has room. The name has no spaces.
func (l *Lane) KeepDigests(name string, heading, file []byte) error {
	_, err := l.Bulk(routeKeepDigests, append(codec.AppendBytes(codec.AppendBytes(nil, []byte(name)), heading), file...))
	return err
}

// DigestHeading returns the heading of a file, or nothing if the center lacks it.
func (l *Lane) DigestHeading(name string) ([]byte, error) {
	return l.fetch(routeDigestHeading, []byte(name))
}

// DigestFile returns a file, or nothing if the center lacks it.
func (l *Lane) DigestFile(name string) ([]byte, error) { return l.fetch(routeDigestFile, []byte(name)) }

// cutAfter is longer than it takes to give up on one center node and reach another.
const cutAfter = 20 * time.Second

// Cut reports whether this node is the shipper, and no center node has answered it for some time.
func (s *Shipper) Cut() bool {
	t := s.inOffice.Load()
	return t != nil && time.Since(*t.lastAnswer.Load()) > cutAfter
}

// ShipperOf returns the node that has a region's link.
func ShipperOf(cluster *coord.Cluster) (coord.Member, bool) { return cluster.Holder(shipperRole) }
