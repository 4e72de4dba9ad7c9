package linktest

import (
	"math/rand/v2"
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// Service is the one address of a center that is behind a load balancer. See WAN.Balance.
const Service = "service:link"

// Picking is how a balancer chooses each connection's node. It is also the name of the subtest that has such a balancer.
type Picking string

// The ways to pick.
const (
	AtRandom   Picking = "picking_at_random"
	InTurn     Picking = "picking_in_turn"
	TheSameOne Picking = "picking_the_same_one"
)

// BehindABalancer runs tests again, as subtests in which WAN.Centers puts a balancer in front of the center.
func BehindABalancer(t *testing.T, p Picking, tests ...func(*testing.T)) {
	for _, test := range tests {
		name := path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())
		t.Run(string(p)+"/"+name[1:], test)
	}
}

// Centers returns what a region behind w lists, for a center with these addresses. That is Service in a test of BehindABalancer.
// The balancer checks no node's health, so it goes on choosing nodes that are dead or cut off.
func (w *WAN) Centers(t testing.TB, addrs ...string) []string {
	random, n := rand.New(rand.NewPCG(1, 2)), 0
	for p, next := range map[Picking]func() int{
		AtRandom:   func() int { return random.IntN(len(addrs)) },
		InTurn:     func() int { n++; return n % len(addrs) },
		TheSameOne: func() int { return 0 },
	} {
		if strings.Contains(t.Name(), string(p)) {
			w.Balance = func() string { return addrs[next()] }
			return []string{Service}
		}
	}
	return addrs
}
