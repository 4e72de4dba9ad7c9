package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

// A machine that is set up from an old directory has the tokens of that time. So each node tells its group
// which tokens have left its file, and a new disk refuses those, unless a running node still has them.

const (
	tokensPrefix = "node/tokens/" // by kind, and then by name
	mostRetired  = 256
	// recordsPatience is how long a new disk waits for the others' records. A node that no longer has a token file never renews its own.
	recordsPatience = 15 * time.Second
)

var tokensFormat = codec.Format{Name: "record of a node's tokens", Magic: "TFTK", Version: 1}

// tokenRecord has hashes of tokens.
type tokenRecord struct {
	Disk    string   // the node's Member.ID
	Held    []string // in its file, and admitted
	Stale   []string // in its file, but retired before this disk joined
	Retired []string // held once, the oldest first
	Seen    []string // the disks that had joined before the node looked at its tokens
}

func hashToken(token string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(token))) }

func without(list []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return slices.Contains(others, s) })
}

// with returns the record of a node whose file has some tokens.
func (r tokenRecord) with(tokens []string) tokenRecord {
	var all []string
	for _, token := range tokens {
		all = append(all, hashToken(token))
	}
	held := without(all, r.Stale...)
	retired := without(slices.Concat(r.Retired, r.Held), held...)
	return tokenRecord{r.Disk, held, without(all, held...), retired[max(len(retired)-mostRetired, 0):], r.Seen}
}

// readTokens returns this node's record among those under a prefix, or the one that a new disk begins with.
// That is premature while the record of a running node is older than the disk's joining.
func readTokens(c *coord.Cluster, prefix string) (own tokenRecord, premature bool, _ error) {
	entries, err := c.List(c.Context(), prefix)
	var retired, inUse, refused []string
	id, outdated := c.Self().ID, false
	for _, e := range entries {
		var r tokenRecord
		if err := tokensFormat.UnwrapJSON(e.Value, &r); err != nil {
			slog.Error("A record of retired tokens cannot be read", "key", e.Key, "err", err)
		}
		if retired = append(retired, r.Retired...); e.Key == prefix+c.Self().Name {
			own = r
		} else if slices.ContainsFunc(c.Live(), func(m coord.Member) bool { return m.ID == r.Disk }) {
			inUse, refused = append(inUse, r.Held...), append(refused, r.Retired...)
			outdated = outdated || !slices.Contains(r.Seen, id)
		}
	}
	if own.Disk != id {
		own, premature = tokenRecord{Disk: id, Stale: without(retired, inUse...), Retired: own.Retired}, outdated
	}
	own.Stale = without(own.Stale, without(inUse, refused...)...) // the group has taken those back
	return own, premature, err
}

// withoutRetired returns those of a file's tokens that the node admits, and keeps its record for as long as it is a member.
func withoutRetired(c *coord.Cluster, kind string, inFile func() []string) func() []string {
	if inFile == nil {
		return nil
	}
	ctx, prefix := c.Context(), tokensPrefix+kind+"/"
	first, premature, err := readTokens(c, prefix)
	for began := time.Now(); (err != nil || premature && time.Since(began) < recordsPatience) && clock.Sleep(ctx, time.Second/4); {
		first, premature, err = readTokens(c, prefix)
	}
	var record atomic.Pointer[tokenRecord]
	if record.Store(new(first.with(inFile()))); len(record.Load().Stale) > 0 {
		slog.Error("The token file has tokens that this node's group has retired, so they are refused. Copy the file from another node", "kind", kind)
	}
	go func() {
		var saved []byte
		for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = time.Second {
			r := *record.Load()
			if len(r.Stale) > 0 && saved != nil {
				if now, _, err := readTokens(c, prefix); err == nil { // a failure is tried again
					r.Stale = now.Stale
				}
			}
			r.Seen = nil
			for _, m := range c.Known() {
				r.Seen = append(r.Seen, m.ID)
			}
			record.Store(new(r.with(inFile())))
			if next := tokensFormat.WrapJSON(record.Load()); !slices.Equal(next, saved) {
				if ok, _ := c.Txn(ctx, nil, coord.Put(prefix+c.Self().Name, next)); ok { // a failure is tried again
					saved = next
				}
			}
		}
	}()
	return func() []string {
		tokens, stale := inFile(), record.Load().Stale
		if len(stale) == 0 {
			return tokens
		}
		return slices.DeleteFunc(slices.Clone(tokens), func(token string) bool { return slices.Contains(stale, hashToken(token)) })
	}
}
