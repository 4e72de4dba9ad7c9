package config

import (
	"errors"
	"os"
	"regexp"
)

var variable = regexp.MustCompile(`\$\{\w+\}`)

// expand replaces each ${VARIABLE} in the keys that differ from node to node, so that one file can serve a whole group.
func (n *Node) expand() error {
	var p problems
	for _, value := range []*string{&n.Name, &n.Zone, &n.DataDir, &n.Peer, &n.Listen, &n.Raft, &n.HTTP, &n.OTLPGRPC, &n.Link} {
		*value = variable.ReplaceAllStringFunc(*value, func(reference string) string {
			text, set := os.LookupEnv(reference[2 : len(reference)-1])
			p.need(set, "it uses %s, which is not in the environment", reference)
			return text
		})
	}
	return errors.Join(p...)
}
