// Package shared keeps the values that a span shares with its parent, such as a tenant or a pod, once for all the spans that share them.
//
// A tree lists where each such value changes on the way down from its top. A resource is always shared, and a
// shard learns which keys are. A span has the value that holds at its place, if it has the key at all.
//
// In the order of a value's way, the files are:
//
//	learner, finder  a shard finds the changes of each piece
//	guesses          and guesses more of them where a trace is cut
//	log              it sends them to the slot's owner
//	survey           the owner finds which keys decide others, for package group to code
//	scope            the center and regeneration find what holds for each span
//
// Values are named by hashes, as their text is in their services' tables. Nothing here is stored by itself.
package shared

// Key is the low bits of a key's hash, or Resources.
type Key uint32

// Resources is the Key whose values are whole resources.
const Resources Key = 0

// KeyOf returns the Key of an attribute, given the hash of its name.
func KeyOf(hash uint64) Key { return Key(max(uint32(hash), 1)) }

// MaxKeys is the most keys, with Resources, that the trees of one chunk keep.
const MaxKeys = 64

// Value is a hash of a pair or of a whole resource. It is never 0.
type Value uint32

// ValueOf returns the Value of a pair, given its hash.
func ValueOf(hash uint64) Value { return Value(max(uint32(hash), 1)) }

// ResourceBits is the size of a resource's Value. It only has to tell apart those of one service, and every chunk names thousands.
const ResourceBits = 20

// ResourceOf returns the Value of a resource, given the sum of its pairs' hashes.
func ResourceOf(sum uint64) Value { return ValueOf(sum)%(1<<ResourceBits-1) + 1 }

// Change says that a span and those under it have a value, as far as they have its key and no Change of their own.
type Change struct {
	Place uint32 // in preorder
	Key   Key
	Value Value
	// Guessed means that the key is not known to go with the trace. A model does not store that.
	Guessed bool
}
