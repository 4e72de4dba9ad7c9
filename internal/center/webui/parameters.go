package webui

import (
	_ "embed"
	"encoding/json"
	"slices"
	"strings"
)

// parametersFile lists the parameters that have an effect on each route. The pages import the same file, and send a route only those.
//
//go:embed parameters.json
var parametersFile []byte

// ofAnyPage is what a page is about. Every route accepts these, so that one set of parameters can be sent to all of a page's routes.
const ofAnyPage = "from to region service where kind operation role base_from base_to "

func parametersOf(route string) []string {
	var parameters map[string]string
	if err := json.Unmarshal(parametersFile, &parameters); err != nil {
		panic(err)
	}
	return slices.Compact(slices.Sorted(slices.Values(strings.Fields(ofAnyPage + parameters[route]))))
}
