package node

// custody decides whether a member may go.
type custody struct{}
