package coord

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
)

const pageSize = 2000

var errGap = errors.New("the watch cannot resume")

// seal appends a checksum of the key and the value. etcd's database has none.
func seal(key string, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(value), checksum([]byte(key), value))
}

func checksum(key, value []byte) uint32 { return 3*codec.Checksum(key) + codec.Checksum(value) }

func entryOf(kv *mvccpb.KeyValue) (Entry, error) {
	end := len(kv.Value) - 4
	if end < 0 || binary.LittleEndian.Uint32(kv.Value[end:]) != checksum(kv.Key, kv.Value[:end]) {
		return Entry{}, fmt.Errorf("%w: the checksum of %q in etcd does not match", codec.ErrCorrupt, kv.Key)
	}
	return Entry{string(kv.Key), kv.Value[:end:end], kv.ModRevision}, nil
}

func (c *client) read(ctx context.Context, key string, prefix bool) ([]Entry, error) {
	entries, _, err := c.snapshot(ctx, key, prefix)
	return entries, err
}

type page struct {
	entries []Entry
	rev     int64
	more    bool
}

// snapshot reads a range in pages, all at the revision that it returns.
func (c *client) snapshot(ctx context.Context, key string, prefix bool) (entries []Entry, rev int64, err error) {
	from, end := keyRange(key, prefix)
	for {
		req := &pb.RangeRequest{Key: from, RangeEnd: end, Revision: rev, Limit: pageSize}
		p, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (page, error) { return readPage(ctx, conn, req) })
		if err != nil {
			return nil, 0, err
		}
		entries = append(entries, p.entries...)
		if rev == 0 {
			rev = p.rev
		}
		if !p.more {
			return entries, rev, nil
		}
		from = []byte(entries[len(entries)-1].Key + "\x00")
	}
}

func readPage(ctx context.Context, conn *grpc.ClientConn, req *pb.RangeRequest) (page, error) {
	resp, err := pb.NewKVClient(conn).Range(ctx, req)
	if err != nil {
		return page{}, err
	}
	return pageOf(resp)
}

func pageOf(resp *pb.RangeResponse) (p page, err error) {
	p = page{make([]Entry, len(resp.Kvs)), resp.Header.Revision, resp.More}
	for i, kv := range resp.Kvs {
		if p.entries[i], err = entryOf(kv); err != nil {
			return page{}, err
		}
	}
	return p, nil
}

// probe moves the client, and so its watches, off a voter that falls behind. Such a
// voter still passes on lease renewals, but is slow to answer a linearizable read.
func (c *client) probe(ctx context.Context) {
	for clock.Sleep(ctx, beatEvery) {
		_, _ = c.read(ctx, ownPrefix, false) // only who answers matters
	}
}

// watch follows the preferred voter.
func (c *client) watch(ctx context.Context, prefix string, fn func(bool, []Entry)) {
	var rev int64 // up to which fn is told; 0 if it needs the whole state
	for ctx.Err() == nil {
		if rev == 0 {
			entries, at, err := c.snapshot(ctx, prefix, true)
			if err != nil {
				clock.Sleep(ctx, retryEvery)
				continue
			}
			rev = at
			fn(true, entries)
		}
		routes, tenure, err := c.routes()
		if err != nil {
			clock.Sleep(ctx, retryEvery)
			continue
		}
		streamCtx, cancel := within(ctx, tenure)
		err = follow(streamCtx, routes[0].conn, prefix, &rev, fn)
		cancel()
		if errors.Is(err, errGap) || errors.Is(err, codec.ErrCorrupt) {
			rev = 0
		}
		slog.Debug("a watch is restarting", "prefix", prefix, "err", err)
		clock.Sleep(tenure, retryEvery/2)
	}
}

// follow passes on the changes after *rev, and advances it.
func follow(ctx context.Context, conn *grpc.ClientConn, prefix string, rev *int64, fn func(bool, []Entry)) error {
	stream, err := pb.NewWatchClient(conn).Watch(clientv3.WithRequireLeader(ctx))
	if err != nil {
		return err
	}
	from, end := keyRange(prefix, true)
	create := &pb.WatchCreateRequest{Key: from, RangeEnd: end, StartRevision: *rev + 1, ProgressNotify: true}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv has the error
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case resp.Canceled || resp.CompactRevision != 0:
			return errGap
		case len(resp.Events) == 0 && !resp.Created: // a notice of progress
			*rev = max(*rev, resp.Header.Revision)
		}
		if err := deliver(resp.Events, rev, fn); err != nil {
			return err
		}
	}
}

// deliver calls fn once for each revision.
func deliver(events []*mvccpb.Event, rev *int64, fn func(bool, []Entry)) (err error) {
	var batch []Entry
	for i, event := range events {
		e := Entry{Key: string(event.Kv.Key), Rev: event.Kv.ModRevision}
		if event.Type == mvccpb.Event_PUT {
			if e, err = entryOf(event.Kv); err != nil {
				return err
			}
		}
		batch = append(batch, e)
		if i == len(events)-1 || events[i+1].Kv.ModRevision != e.Rev {
			fn(false, batch)
			batch, *rev = nil, e.Rev
		}
	}
	return nil
}
