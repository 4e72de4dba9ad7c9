// Package history has a center live through months of simulated time, and then asks it through every interface, with the clients that users have.
package history
