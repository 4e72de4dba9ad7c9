// Package coord is how the nodes of one group (a region, or the center) agree: a
// transactional key-value space, the list of members, and roles held by one node at
// a time. Start runs it on etcd, which the group's voters embed. Mem is its twin
// for tests.
//
// A transaction that has returned success is on the disks of a majority of the voters, and survives the crash of all of
// them. After an error it may or may not have been applied. A node can lose a role without knowing it yet, so each write
// that depends on the role must carry the role's fence as a condition.
package coord

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// The limits of one transaction.
const (
	MaxOps      = 2048    // operations, and conditions
	MaxTxnBytes = 4 << 20 // keys and values together
)

// ErrInvalid marks a transaction that was refused for its form. It had no effect.
var ErrInvalid = errors.New("invalid transaction")

// Entry is a key with its value, which is shared and must not be changed.
type Entry struct {
	Key   string
	Value []byte // nil only if the key is absent or deleted
	Rev   int64  // the transaction that last changed it
}

// KV is the group's key-value space. Keys under "coord/" belong to this package.
// Without a quorum, a call fails after a few seconds.
type KV interface {
	// Get is linearizable. An absent key has Rev 0.
	Get(ctx context.Context, key string) (Entry, error)
	// List is linearizable, and sorted by key.
	List(ctx context.Context, prefix string) ([]Entry, error)
	// Txn applies all of ops if all of conds hold, and reports whether they did.
	// No key may be changed twice. After an error the transaction may have been
	// applied, or may yet be: make it conditional, and read before going on.
	Txn(ctx context.Context, conds []Cond, ops ...Op) (bool, error)
	// Watch calls fn with the changes under prefix, in order and never with part of
	// a transaction, until ctx ends. The first call, and any after a gap, has all
	// set and holds the whole state. No call goes back in time.
	Watch(ctx context.Context, prefix string, fn func(all bool, changed []Entry))
}

// Op is one change in a transaction.
type Op struct {
	key   string
	end   string // of a range to delete
	value []byte // nil deletes
	lease leaseID
	guard []Cond
}

// If returns op with one more condition, which its whole transaction takes on.
func (op Op) If(cond Cond) Op {
	op.guard = append(slices.Clip(op.guard), cond)
	return op
}

// Put sets a key.
func Put(key string, value []byte) Op { return Op{key: key, value: append([]byte{}, value...)} }

// Delete removes a key, if it exists.
func Delete(key string) Op { return Op{key: key} }

// DeleteRange removes the keys from one up to another, which stays. It is one operation, however many they are.
func DeleteRange(from, end string) Op { return Op{key: from, end: end} }

// covers reports whether op changes key.
func (op Op) covers(key string) bool { return key == op.key || key > op.key && key < op.end }

// Cond is a condition of a transaction.
type Cond struct {
	key string
	rev int64
}

// Unchanged holds if key was last changed at rev, or is absent and rev is 0.
func Unchanged(key string, rev int64) Cond { return Cond{key, rev} }

// validate applies etcd's rules, so that Mem refuses the same transactions.
func validate(conds []Cond, ops []Op) error {
	puts := make([]string, 0, len(ops))
	for _, op := range ops {
		if op.key == "" {
			return fmt.Errorf("%w: empty key", ErrInvalid)
		}
		if op.value != nil {
			puts = append(puts, op.key)
		}
	}
	if slices.ContainsFunc(conds, func(c Cond) bool { return c.key == "" }) {
		return fmt.Errorf("%w: empty key in a condition", ErrInvalid)
	}
	if count, size := max(len(ops), len(conds)), sizeOf(ops); count > MaxOps || size > MaxTxnBytes {
		return fmt.Errorf("%w: %d operations and %d bytes; the limits are %d and %d", ErrInvalid, count, size, MaxOps, MaxTxnBytes)
	}
	slices.Sort(puts)
	for _, op := range ops {
		i, _ := slices.BinarySearch(puts, op.key)
		if op.value != nil {
			i++ // the put itself
		}
		if i < len(puts) && op.covers(puts[i]) {
			return fmt.Errorf("%w: it changes %q twice", ErrInvalid, puts[i])
		}
	}
	return nil
}

type leaseID int64

var errLeaseLost = errors.New("the lease has expired")

// backend is what etcd and Mem provide. Every call but watch ends within seconds.
type backend interface {
	// read returns the entries at key, or under it.
	read(ctx context.Context, key string, prefix bool) ([]Entry, error)
	// txn returns the revision after the transaction, or 0 if a condition failed.
	txn(ctx context.Context, conds []Cond, ops []Op) (rev int64, err error)
	watch(ctx context.Context, prefix string, fn func(all bool, changed []Entry))
	grant(ctx context.Context) (leaseID, error)
	// renew returns errLeaseLost once the lease and its keys are gone.
	renew(ctx context.Context, lease leaseID) error
	revoke(ctx context.Context, lease leaseID) error
}

// Get implements KV.
func (c *Cluster) Get(ctx context.Context, key string) (Entry, error) {
	entries, err := c.backend.read(ctx, key, false)
	if len(entries) == 0 {
		return Entry{Key: key}, err
	}
	return entries[0], err
}

// List implements KV.
func (c *Cluster) List(ctx context.Context, prefix string) ([]Entry, error) {
	return c.backend.read(ctx, prefix, true)
}

// Txn implements KV.
func (c *Cluster) Txn(ctx context.Context, conds []Cond, ops ...Op) (bool, error) {
	for _, op := range ops {
		for _, cond := range op.guard {
			if !slices.Contains(conds, cond) {
				conds = append(slices.Clip(conds), cond)
			}
		}
	}
	if err := validate(conds, ops); err != nil {
		return false, err
	}
	rev, err := c.backend.txn(ctx, conds, ops)
	return rev != 0, err
}

// Watch implements KV. It also returns when the node leaves the group.
func (c *Cluster) Watch(ctx context.Context, prefix string, fn func(all bool, changed []Entry)) {
	ctx, cancel := within(ctx, c.life)
	defer cancel()
	c.backend.watch(ctx, prefix, fn)
}
