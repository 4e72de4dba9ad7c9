package link

import (
	"context"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

// The center keeps a copy of each file of request digests, for a region whose disks are small or lost.
// A file has a name, which is never used again, and a heading that only the region understands.
const (
	routeListDigests = "digests/list"
	routeKeepDigests = "digests/keep"
	routeDigestFile  = "digests/file"
)

// DigestKeeper is the center's side. Any node can serve any call, and a repeat does no harm.
type DigestKeeper interface {
	// Headings returns those of a region's files, by name.
	Headings(ctx context.Context, region string) (map[string][]byte, error)
	Keep(ctx context.Context, region, name string, heading, file []byte) error
	// File returns nothing for a file that the center does not have.
	File(ctx context.Context, region, name string) ([]byte, error)
}

// HandleDigests serves a DigestKeeper. Call it before Serve.
func (s *Server) HandleDigests(k DigestKeeper) {
	handleQuestion(s, routeListDigests, func(ctx context.Context, region string, known []string) (map[string][]byte, error) {
		headings, err := k.Headings(ctx, region)
		for _, name := range known {
			if _, kept := headings[name]; kept {
				headings[name] = nil
			}
		}
		return headings, err
	})
	s.HandleLane(routeKeepDigests, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		in := codec.NewReader(body)
		name, heading := in.Bytes(), in.Bytes()
		if in.Err() != nil {
			return nil, in.Err()
		}
		return nil, k.Keep(ctx, region, string(name), heading, in.Take(in.Len()))
	})
	s.handleFetch(routeDigestFile, func(ctx context.Context, region string, name []byte) ([]byte, error) {
		return k.File(ctx, region, string(name))
	})
}

// ListDigests returns the headings of the region's files that the center has, by name. Those of some known files are nil.
func (l *Lane) ListDigests(known []string) (map[string][]byte, error) {
	return askQuestion[map[string][]byte](l, routeListDigests, known)
}

// KeepDigests gives the center a copy of a file, when the link has room.
func (l *Lane) KeepDigests(name string, heading, file []byte) error {
	_, err := l.Bulk(routeKeepDigests, append(codec.AppendBytes(codec.AppendBytes(nil, name), heading), file...))
	return err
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
