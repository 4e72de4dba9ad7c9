package load

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

// ReadCluster returns the regions, and the URLs of the centers, that a cluster.json lists.
func ReadCluster(path string) (regions []Region, centers []string, err error) {
	manifest, err := cluster.ReadManifest(path)
	if err != nil {
		return nil, nil, err
	}
	for _, n := range manifest.Select(pki.Edge, "") {
		regions = addNode(regions, n.Region, Node{n.OTLPGRPC, n.HTTP})
	}
	for _, n := range manifest.Select(pki.Center, "") {
		centers = append(centers, "http://"+n.HTTP)
	}
	return numbered(regions), centers, nil
}

// ParseEdges groups edges by region. Each is REGION=HOST, for the standard OTLP
// ports, or REGION=GRPC_ADDRESS,HTTP_ADDRESS, where either may be empty.
func ParseEdges(edges []string) (regions []Region, err error) {
	for _, edge := range edges {
		region, addresses, _ := strings.Cut(edge, "=")
		var n Node
		var both bool
		n.GRPC, n.HTTP, both = strings.Cut(addresses, ",")
		if _, _, err := net.SplitHostPort(addresses); region == "" || addresses == "" || !both && err == nil {
			return nil, fmt.Errorf("edge %q is neither REGION=HOST nor REGION=HOST:GRPC_PORT,HOST:HTTP_PORT", edge)
		}
		if !both {
			n = Node{net.JoinHostPort(addresses, "4317"), net.JoinHostPort(addresses, "4318")}
		}
		regions = addNode(regions, region, n)
	}
	return numbered(regions), nil
}

func addNode(regions []Region, name string, n Node) []Region {
	i := slices.IndexFunc(regions, func(r Region) bool { return r.Name == name })
	if i < 0 {
		i = len(regions)
		regions = append(regions, Region{Name: name})
	}
	regions[i].Nodes = append(regions[i].Nodes, n)
	return regions
}

// numbered gives regions named r1, r2... those numbers, so that processes which
// know different regions agree. Otherwise it numbers them in order.
func numbered(regions []Region) []Region {
	numbers, named := make([]int, len(regions)), true
	for i, r := range regions {
		numbers[i], _ = strconv.Atoi(strings.TrimPrefix(r.Name, "r"))
		named = named && numbers[i] > 0 && r.Name == "r"+strconv.Itoa(numbers[i])
	}
	for i := range regions {
		regions[i].Number = i + 1
		if named {
			regions[i].Number = numbers[i]
		}
	}
	return regions
}
