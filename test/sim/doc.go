// Package sim tests whole installations in virtual time. The real edge and center
// code runs on a simulated network, etcd and disks that drop unsynced writes,
// while a seed chooses the traffic and the faults. A naive oracle checks the counts,
// percentiles and profiles that the center's routes answer.
//
//	go test ./test/sim -run 'TestRandomFaults/seed=17$' -cpu 1 -count 20 -failfast -logs
//
// runs one seed again with the nodes' logs, and -seeds and -first-seed choose which run.
//
// A seed fixes every span and profile and when it is first sent, and every fault,
// its target and its times, whatever the system does. It does not fix the order of
// goroutines that wake at the same instant, nor the system's own random draws. So
// a role may be held by another node, and a failure that needs one interleaving may
// take several runs to show again. TestASeedFixesTrafficAndFaults holds this contract.
package sim
