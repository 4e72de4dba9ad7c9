package group

// An arena is a slice from which small ones are cut. When it is full it starts
// afresh in new memory, so what was taken stays valid.

// room returns an empty slice with space for n at the arena's end.
func room[T any](arena *[]T, n int) []T {
	const most = 1 << 16
	if cap(*arena)-len(*arena) < n {
		*arena = make([]T, 0, n+min(2*cap(*arena), most))
	}
	return (*arena)[len(*arena):]
}

// take returns the n elements at the arena's end, as room's caller left them.
func take[T any](arena *[]T, n int) []T {
	s := room(arena, n)[:n:n]
	*arena = (*arena)[:len(*arena)+n]
	return s
}
