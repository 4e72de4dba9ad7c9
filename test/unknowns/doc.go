// Package unknowns tests that no answer of the center shows what is unknown as zero, none or complete.
//
// Three regions and a center of three nodes each run in simulated time. A seed draws their traffic and what goes wrong.
// Every interface is then asked over HTTP, and compared with a naive count of what was sent.
//
//	go test ./test/unknowns -first 100 -seeds 30 -v
package unknowns
