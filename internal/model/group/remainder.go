package group

import (
	"math/bits"

	"tracefold/internal/base/reuse"
)

// remainder is the numbers that have not been taken yet, as a Fenwick tree. A span can have a million children.
type remainder []int32

// fill makes it the numbers below n.
func (r *remainder) fill(n int) {
	*r = reuse.Resize(*r, n)
	for i := 1; i <= n; i++ {
		(*r)[i-1] = int32(i & -i)
	}
}

// below returns how many are less than n.
func (r remainder) below(n int) (count int) {
	for ; n > 0; n &= n - 1 {
		count += int(r[n-1])
	}
	return count
}

// take removes and returns the number that has so many below it.
func (r remainder) take(below int) (n int) {
	for step := 1 << bits.Len(uint(len(r))) / 2; step > 0; step /= 2 {
		switch i := n + step - 1; {
		case i >= len(r):
		case int(r[i]) <= below:
			n, below = n+step, below-int(r[i])
		default:
			r[i]--
		}
	}
	return n
}
