package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tracefold/internal/base/vfs"
)

// ManifestFile describes a running local cluster, in its directory.
const ManifestFile = "cluster.json"

// RoleLink is the role of a region's link shaper.
const RoleLink = "link"

// Manifest is the content of ManifestFile.
type Manifest struct {
	Nodes []Process `json:"nodes"`
}

// Process is one node of a local cluster. Running Command starts it again.
type Process struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	Region   string   `json:"region"`
	PID      int      `json:"pid"`
	DataDir  string   `json:"data_dir"`
	Command  []string `json:"command"`
	OTLPGRPC string   `json:"otlp_grpc"`
	HTTP     string   `json:"http"` // a link's takes POST /cut and POST /heal
	Log      string   `json:"log"`
}

// ReadManifest reads a ManifestFile, given its path or its directory's.
func ReadManifest(path string) (Manifest, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, ManifestFile)
	}
	var m Manifest
	text, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Select returns the nodes of a role, in one region unless region is "".
func (m Manifest) Select(role, region string) []Process {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(p Process) bool {
		return p.Role != role || region != "" && p.Region != region
	})
}

func (m Manifest) save(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(vfs.OS(dir), ManifestFile, text, []byte("\n"))
}
