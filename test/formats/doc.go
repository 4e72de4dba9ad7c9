// Package formats fails any change to what nodes store or send that skips the group version.
// docs/internals/formats/README.md says how to use it, and what it cannot see.
package formats
