// Package legacy reads the parts of models that only earlier releases wrote. What a release stored must open in every
// later one, so this code stays, but nothing new should call it.
//
// The package itself converts what version 4 kept after each group of trees. Its subpackage attrs reads the attribute
// values of version 2.
//
// The other readers of old formats are methods on their packages' private types, or share their decoders. They could
// move here only if those packages exported their insides, and since the packages call them, the imports would form
// cycles. So each stays beside its format, in a file named old*.go:
//
//	model, model/stitch         span indexes, and the ends and claims of split traces
//	model/entropy, model/group  the earlier entropy coder, and its histograms
//	model/stacks, edge/shard    fingerprints of profiles, and of spans without ids
//	span/record, edge/position  the log's records, and a region's records in etcd
//	center/sums, center/query   stored ends and claims, and marks for what old models did not flag
package legacy
