package shard

const (
	chunkBytes = 256
	slabChunks = 4096
)

type chunk [chunkBytes]byte

// arena holds many growing byte strings in linked chunks. It has no pointers
// for the collector to follow, and growth copies nothing.
type arena struct {
	slabs []*[slabChunks]chunk
	next  []int32 // by chunk; apart from the chunks, so that following a chain waits for none of them
	made  int32   // chunks ever handed out; chunk 0 stands for none
	free  int32
	used  int
}

// chain is one string in an arena. The zero value is empty.
type chain struct {
	head, tail int32
	size       int
}

func (a *arena) at(i int32) *chunk { return &a.slabs[i/slabChunks][i%slabChunks] }

// bytes is the memory that chains hold.
func (a *arena) bytes() int { return a.used * (chunkBytes + 4) }

func (a *arena) alloc() int32 {
	a.used++
	if i := a.free; i != 0 {
		a.free = a.next[i]
		return i
	}
	if a.made++; int(a.made) >= len(a.slabs)*slabChunks {
		a.slabs, a.next = append(a.slabs, new([slabChunks]chunk)), append(a.next, make([]int32, slabChunks)...)
	}
	return a.made
}

func (a *arena) append(c *chain, b []byte) {
	for len(b) > 0 {
		at := c.size % chunkBytes
		if at == 0 {
			i := a.alloc()
			if c.size == 0 {
				c.head = i
			} else {
				a.next[c.tail] = i
			}
			c.tail = i
		}
		n := copy(a.at(c.tail)[at:], b)
		c.size, b = c.size+n, b[n:]
	}
}

// read appends c's content to dst.
func (a *arena) read(dst []byte, c chain) []byte {
	for i, left := c.head, c.size; left > 0; left -= chunkBytes {
		dst, i = append(dst, a.at(i)[:min(left, chunkBytes)]...), a.next[i]
	}
	return dst
}

// release frees a chain that is not empty.
func (a *arena) release(c chain) {
	a.next[c.tail], a.free = a.free, c.head
	a.used -= (c.size + chunkBytes - 1) / chunkBytes
}
