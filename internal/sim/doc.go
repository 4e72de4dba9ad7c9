// Package sim tests whole installations in virtual time. The real edge and center
// code runs on a simulated network, etcd and disks that drop unsynced writes,
// while a seed chooses the traffic and the faults. A naive oracle checks what the
// center's routes answer.
//
//	go test ./internal/sim -run 'TestRandomFaults/seed=17$' -logs
//
// runs one seed again with the nodes' logs, and -seeds sets how many run. A seed
// fixes the traffic, the faults and their times, but not the order of goroutines
// that wake at the same instant.
package sim
