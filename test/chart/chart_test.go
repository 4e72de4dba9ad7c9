// Package chart checks what the Helm chart renders, and needs no cluster.
package chart

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// chartObject has the fields of the chart's objects that the tests below read.
type chartObject struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		ClusterIP string   `yaml:"clusterIP"`
		DNSNames  []string `yaml:"dnsNames"`
		Template  struct {
			Spec struct {
				Containers []struct {
					VolumeMounts []struct {
						Name string
						Path string `yaml:"mountPath"`
					} `yaml:"volumeMounts"`
				}
				Volumes []struct {
					Name      string
					ConfigMap any `yaml:"configMap"`
					Secret    any
				}
			}
		}
	}
}

// chartOfARegion returns the objects of a region named oslo in the namespace shop, by kind.
func chartOfARegion(t *testing.T) map[string][]chartObject {
	objects := map[string][]chartObject{}
	text, err := exec.Command(testenv.Program(t, "helm"), "template", "oslo", "../../deploy/chart", "--namespace", "shop",
		"--set", "image=i,centers={c:7403},certManager.issuerRef.name=ca").Output()
	if err != nil {
		t.Fatal(err)
	}
	for part := range strings.SplitSeq(string(text), "\n---\n") {
		var o chartObject
		if err := yaml.Unmarshal([]byte(part), &o); err != nil {
			t.Fatal(err)
		}
		objects[o.Kind] = append(objects[o.Kind], o)
	}
	return objects
}

func TestAPodCanWriteItsNoteOfTheVoters(t *testing.T) {
	testenv.KnownBug(t, "D1152", `which is read-only`)
	objects, root := chartOfARegion(t), t.TempDir()
	// The pod's files are put under root.
	file := filepath.Join(root, "etc/tracefold/config/node.yaml")
	text := strings.ReplaceAll(objects["ConfigMap"][0].Data["node.yaml"], "/etc/tracefold/", root+"/etc/tracefold/")
	for path, text := range map[string]string{
		file: text, root + "/etc/tracefold/secret/token": strings.Repeat("a", 32), root + "/etc/tracefold/secret/monitor.token": strings.Repeat("b", 32),
	} {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("POD_NAME", "oslo-0")
	node, err := config.Load(file, "edge")
	if err != nil {
		t.Fatal(err)
	}
	note, pod := strings.TrimPrefix(node.VotersNote, root), objects["StatefulSet"][0].Spec.Template.Spec
	holder, longest := "", 0
	for _, m := range pod.Containers[0].VolumeMounts {
		if strings.HasPrefix(note, m.Path+"/") && len(m.Path) > longest {
			holder, longest = m.Name, len(m.Path)
		}
	}
	if holder == "" {
		t.Errorf("%s is in the image, which is read-only", note)
	}
	for _, v := range pod.Volumes {
		if v.Name == holder && (v.ConfigMap != nil || v.Secret != nil) {
			t.Errorf("%s is in the volume %s, which is read-only", note, holder)
		}
	}
}

// The shipped Collector spreads its requests over the addresses of one name. Only a headless Service has an address for each pod.
func TestTheChartGivesCollectorsANameForAllEdges(t *testing.T) {
	testenv.KnownBug(t, "D1153", `none of which is a headless Service`)
	objects := chartOfARegion(t)
	names := objects["Certificate"][0].Spec.DNSNames
	if !slices.ContainsFunc(objects["Service"], func(s chartObject) bool {
		return s.Spec.ClusterIP == "None" && slices.Contains(names, s.Metadata.Name+".shop.svc")
	}) {
		t.Errorf("the certificate has the names %q, none of which is a headless Service", names)
	}
}

func TestTheChartTellsANodeItsZone(t *testing.T) {
	testenv.KnownBug(t, "D1154", `a pod has no zone`)
	var node config.Node
	if err := yaml.Unmarshal([]byte(chartOfARegion(t)["ConfigMap"][0].Data["node.yaml"]), &node); err != nil {
		t.Fatal(err)
	}
	if node.Zone == "" {
		t.Error("a pod has no zone, so its group places copies as if there were only one")
	}
}
