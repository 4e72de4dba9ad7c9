package model

import "fmt"

// A model has tens of thousands of groups, and on a center of several nodes its file is often on another one.
// A read then costs a round trip, which takes as long as hundreds of kilobytes do. So groups that lie near each other are read together.
const (
	mostRunBytes = 1 << 20
	mostGapBytes = 128 << 10 // between two groups of a run
)

// Runs divides some groups, which are in order, into lists that storedGroups reads with one call each.
func (c *Catalog) Runs(numbers []int) (runs [][]int) {
	for len(numbers) > 0 {
		n, first := 1, c.Groups[numbers[0]].blob
		for end := first.offset + first.size; n < len(numbers); n++ {
			next := c.Groups[numbers[n]].blob
			if next.offset-end > mostGapBytes || next.offset+next.size-first.offset > mostRunBytes {
				break
			}
			end = next.offset + next.size
		}
		runs, numbers = append(runs, numbers[:n]), numbers[n:]
	}
	return runs
}

// storedGroups calls fn with each group of one of the Catalog's Runs, as the query index has it.
func (m *Model) storedGroups(run []int, fn func(number int, stored []byte) error) error {
	c, err := m.Catalog()
	if err != nil {
		return err
	}
	stored := func(g int) ([]byte, error) { return m.storedGroup(c, g) }
	if x := m.queryIndex.value; x.size > x.groupsAt() {
		first, last := c.Groups[run[0]].blob, c.Groups[run[len(run)-1]].blob
		size := last.offset + last.size - first.offset
		data, err := x.read(first.offset, size)
		if err != nil {
			return fmt.Errorf("read a model: %w", err)
		} else if int64(len(data)) != size {
			return corrupt("groups that are cut off")
		}
		stored = func(g int) ([]byte, error) {
			b := c.Groups[g].blob
			b.offset -= first.offset
			return inMemory(data).load(b)
		}
	}
	for _, number := range run {
		b, err := stored(number)
		if err == nil {
			err = fn(number, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
