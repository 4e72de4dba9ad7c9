package shard

const (
	chunkBytes = 252
	slabChunks = 4096
)

type chunk struct {
	next int32
	data [chunkBytes]byte
}

// arena holds many growing byte strings in linked chunks. It has no pointers
// for the collector to follow, and growth copies nothing.
type arena struct {
	slabs []*[slabChunks]chunk
	made  int32 // chunks ever handed out; chunk 0 stands for none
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
		a.free = a.at(i).next
		return i
	}
	if a.made++; int(a.made) >= len(a.slabs)*slabChunks {
		a.slabs = append(a.slabs, new([slabChunks]chunk))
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
				a.at(c.tail).next = i
			}
			c.tail = i
		}
		n := copy(a.at(c.tail).data[at:], b)
		c.size, b = c.size+n, b[n:]
	}
}

// read appends c's content to dst.
func (a *arena) read(dst []byte, c chain) []byte {
	for i, left := c.head, c.size; left > 0; left -= chunkBytes {
		ch := a.at(i)
		dst, i = append(dst, ch.data[:min(left, chunkBytes)]...), ch.next
	}
	return dst
}

// release frees a chain that is not empty.
func (a *arena) release(c chain) {
	a.at(c.tail).next, a.free = a.free, c.head
	a.used -= (c.size + chunkBytes - 1) / chunkBytes
}
