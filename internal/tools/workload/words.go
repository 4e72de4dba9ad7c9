package workload

import "strings"

// The vocabulary from which services, operations and functions are named.
var (
	nouns = strings.Fields(`shipment parcel route carrier depot driver vehicle manifest invoice tariff quote order
		customer address label pallet dock warehouse inventory customs claim payment refund contract schedule
		tracking scan delivery pickup return fleet fuel toll zone rate account session document signature
		notification forecast capacity booking container berth trailer permit incident audit ledger`)
	roles = strings.Fields(`api planner pricing search store sync gateway worker matcher validator ranker index
		registry router tracker billing policy reports events lookup optimizer dispatch estimator importer exporter
		scheduler resolver catalog history limits rules geocoder allocator monitor archive admin feed broker scorer
		renderer auditor settlement`)
	verbs = strings.Fields(`Get List Create Update Delete Search Resolve Validate Estimate Assign Cancel Confirm
		Reserve Release Compute Lookup Merge Publish Refresh Verify`)
	facets    = strings.Fields(`Details Status History Summary Options Limits Events Window Batch Draft Totals Links`)
	languages = []string{"go", "java", "java", "nodejs", "python", "go"}
)

// pickWord returns the word that h selects.
func pickWord(words []string, h uint64) string { return words[h%uint64(len(words))] }

func title(word string) string { return strings.ToUpper(word[:1]) + word[1:] }
