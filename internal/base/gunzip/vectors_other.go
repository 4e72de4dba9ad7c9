//go:build !amd64 || purego

package gunzip

var useVectors = false

const noVectors = "this processor decodes by lanes"

func measure(*vectors, int)                      { panic(noVectors) }
func follow(*vectors, int, int, int) (int, int)  { panic(noVectors) }
func split(*vectors, int) int                    { panic(noVectors) }
func resolveMatches(*vectors, int)               { panic(noVectors) }
func copyMatches(*vectors, []byte, int, int) int { panic(noVectors) }
