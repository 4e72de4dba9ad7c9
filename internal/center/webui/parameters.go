package webui

import (
	_ "embed"
	"encoding/json"
	"strings"
)

// parametersFile lists the parameters that each route takes. The pages import the same file, and send a route only those.
//
//go:embed parameters.json
var parametersFile []byte

func parametersOf(route string) []string {
	var parameters map[string]string
	if err := json.Unmarshal(parametersFile, &parameters); err != nil {
		panic(err)
	}
	return strings.Fields(parameters[route])
}
