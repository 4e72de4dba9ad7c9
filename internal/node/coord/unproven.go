package coord

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A start of the group by fewer than all its disks proves nothing about the rest. This
// file keeps account of such bootstraps, so that what they may have lost is never hidden.

// RestoredKey is rewritten when the group starts from copies of its voters' directories,
// and so may have lost whatever it did after they were made. It holds the time, as text.
const RestoredKey = "restored"

// CopiedKey is written with RestoredKey, but was not by releases up to c298602d.
const CopiedKey = "copied"

// KeptDir is the folder of a node that has a directory for each time that its files were the last of something.
const KeptDir = "kept"

const (
	bootstrapPrefix = ownPrefix + "opening/" // by number: a bootstrapRecord
	unprovenPrefix  = ownPrefix + "unproven/"
	unheardPrefix   = unprovenPrefix + "unheard/" // by voter: a Stretch with no end
	lostPrefix      = unprovenPrefix + "lost/"    // by bootstrap: a Stretch
)

// Stretch is a time from which the group may lack what it committed.
type Stretch struct {
	Reason string
	Since  time.Time
	// Until is zero while a voter that may have those commits is away. The stretch then
	// goes once that voter answers or is forgotten. Otherwise the loss is final.
	Until time.Time `json:",omitzero"`
	// Reported removes a final stretch. Commit it with whatever passes the stretch on.
	Reported Op `json:"-"`
}

// Unproven returns the stretches for which the voters cannot vouch.
func Unproven(ctx context.Context, kv KV) (list []Stretch, err error) {
	entries, err := kv.List(ctx, unprovenPrefix)
	for _, e := range entries {
		s := decode[Stretch](e)
		if name, ok := strings.CutPrefix(e.Key, unheardPrefix); ok {
			s.Reason = fmt.Sprintf("the voters started again without %s, which may know of more data", name)
		} else {
			s.Reported = Delete(e.Key)
		}
		list = append(list, s)
	}
	return list, err
}

// bootstrapRecord lets any node find out later whether a bootstrap lost what it saw committed.
type bootstrapRecord struct {
	Number int64
	From   position  // the end of the log that it started from
	Since  time.Time // when that log was last current
	Marked bool      // it was reported as a loss at once
}

// passedOver reports whether the bootstrap lacks something that was seen committed before it.
func (o bootstrapRecord) passedOver(saw position) bool {
	return saw.Bootstrap < o.Number && saw.compare(o.From) > 0
}

func (o bootstrapRecord) loss(reason string) (key string, value []byte) {
	return fmt.Sprint(lostPrefix, o.Number), encode(Stretch{Reason: reason, Since: o.Since, Until: time.Now()})
}

// account returns the epoch of a bootstrap, and the keys that it must write before anyone joins.
func (n *node) account(a action) (epoch int64, keys map[string][]byte) {
	best, unheard := a.with.best(), n.voter.unheard(a.with)
	// No log has a list that the operator made without a quorum. Those that it left out may have more.
	forced := best.List.Bootstrap > best.Log.Bootstrap
	for _, f := range best.List.Former {
		if forced && f.ID == "" {
			unheard = append(unheard, f.Name)
		}
	}
	if best.Trust == useless {
		return a.number, nil
	}
	keys = map[string][]byte{}
	maps.Copy(keys, n.disk.get().Unwritten) // from a bootstrap that a crash cut short
	epoch = best.Epoch
	if forced || len(a.with.where(report.sound)) < n.voter.majority() {
		slog.Warn("too few voters have sound data, so the group starts a new epoch from the best log, which is this node's", "node", n.Name)
		epoch = a.number
	} else if len(unheard) == 0 && best.Log.compare(a.with.saw()) >= 0 {
		return epoch, keys
	}
	o := bootstrapRecord{Number: a.number, From: best.Log, Since: n.disk.get().Current}
	if o.Since.IsZero() {
		o.Since = time.Now()
	}
	usable := a.with.where(report.usable)
	whole := usable.where(func(r report) bool { return !r.Old })
	if !usable.any(func(r report) bool { return !r.Copied }) {
		slog.Warn("the group starts from copies of its voters' directories, which may be out of date")
		o.Marked, keys[RestoredKey] = true, []byte(time.Now().UTC().Format(time.RFC3339Nano))
		keys[CopiedKey] = keys[RestoredKey]
	} else if forced || len(whole) < n.voter.majority() {
		key, value := o.loss("most voters' disks were absent, empty, damaged or old when they started again, so acknowledged data may be lost")
		o.Marked, keys[key] = true, value
	}
	for _, name := range unheard {
		slog.Warn("the group starts without a voter, whose disk counts as unread until it answers or is forgotten", "voter", name)
		if keys[unheardPrefix+name] == nil {
			keys[unheardPrefix+name] = encode(Stretch{Since: o.Since})
		}
	}
	keys[fmt.Sprint(bootstrapPrefix, o.Number)] = encode(o)
	return epoch, keys
}

// writeAccount puts the keys of account into the log of a voter that leads alone.
func (s *server) writeAccount(ctx context.Context, keys map[string][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	version := func(key string, result pb.Compare_CompareResult) *pb.Compare {
		return &pb.Compare{Key: []byte(key), Target: pb.Compare_VERSION, Result: result, TargetUnion: &pb.Compare_Version{}}
	}
	for key, value := range keys {
		txn := &pb.TxnRequest{Success: []*pb.RequestOp{request(Put(key, value))}}
		if name, ok := strings.CutPrefix(key, unheardPrefix); ok { // unless it is unheard already, or forgotten
			txn.Compare = []*pb.Compare{version(key, pb.Compare_EQUAL), version(knownPrefix+name, pb.Compare_GREATER)}
		}
		if _, err := s.etcd.Server.Txn(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

func decodeBootstraps(entries []Entry) (list []bootstrapRecord) {
	for _, e := range entries {
		list = append(list, decode[bootstrapRecord](e))
	}
	return list
}

// keepIfPassedOver returns the bootstraps that lost something which this node saw committed.
// Its files may then be the last of that, so it first links them where nothing deletes them.
func (n *node) keepIfPassedOver(bootstraps []bootstrapRecord) (lossy []bootstrapRecord, err error) {
	for _, o := range bootstraps {
		if o.passedOver(n.disk.get().Saw) {
			lossy = append(lossy, o)
		}
	}
	if len(lossy) == 0 {
		return nil, nil
	}
	to := filepath.Join(n.Dir, KeptDir, fmt.Sprint(lossy[0].Number))
	if exists(to) {
		return lossy, nil
	}
	slog.Error("the group started again without some of what this node saw committed; its files are kept", "node", n.Name, "in", to)
	dirs := n.Keep
	if n.running() == nil { // otherwise the log is the group's present one
		dirs = append([]string{"coord/etcd"}, dirs...)
	}
	return lossy, linkAll(n.Dir, dirs, to)
}

// testify tells the group, and the caller, whether a bootstrap lost anything that this node saw committed.
func (n *node) testify(ctx context.Context) (lost bool, err error) {
	n.mu.Lock()
	bootstrap := n.bootstrap
	n.mu.Unlock()
	entries, err := n.cluster.List(ctx, bootstrapPrefix)
	if err != nil {
		return false, err
	}
	lossy, err := n.keepIfPassedOver(decodeBootstraps(entries))
	if err != nil {
		return false, err
	}
	ops := []Op{Delete(unheardPrefix + n.Name)}
	for _, o := range lossy {
		if !o.Marked {
			ops = append(ops, Put(o.loss("the voters started again from an old disk, so acknowledged data may be lost")))
		}
	}
	if second := n.disk.get().Abandoned; second != 0 {
		o := bootstrapRecord{Number: second, Since: time.UnixMilli(second)}
		ops = append(ops, Put(o.loss("former voters ran on their own for a while, so acknowledged data may be lost")))
	}
	if _, err = n.cluster.Txn(ctx, nil, ops...); err == nil {
		err = n.disk.update(func(s *state) { s.Saw, s.Abandoned = later(s.Saw, position{Bootstrap: bootstrap}), 0 })
	}
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		if len(lossy) == 0 || n.testified == 0 { // otherwise this run is about to end
			n.testified = bootstrap
		}
	}
	return len(lossy) > 0, err
}
