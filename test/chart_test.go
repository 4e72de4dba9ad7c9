package test

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// A node sees neither its pod's requests nor its volume's claim.
func TestTheChartTellsANodeWhatItsPodHas(t *testing.T) {
	helm := testenv.Program(t, "helm")
	for values, want := range map[string]string{
		"role=center": "2 8Gi 214748364800",
		"centers={c:7403},resources.requests.cpu=8,resources.requests.memory=32Gi,storage.size=1.5Ti": "8 32Gi 1649267441664",
		"role=center,resources.limits.cpu=4,storage.size=500G,config.disk_bytes=1GiB":                 "4 8Gi 1073741824",
	} {
		var limits map[string]string
		var node config.Node
		for object := range strings.SplitSeq(output(t, exec.Command(helm, "template", "a", "../deploy/chart", "--set", "image=i,"+values)), "\n---\n") {
			var o struct {
				Data map[string]string
				Spec struct {
					Template struct {
						Spec struct {
							Containers []struct {
								Resources struct{ Limits map[string]string }
							}
						}
					}
				}
			}
			if err := cmp.Or(yaml.Unmarshal([]byte(object), &o), yaml.Unmarshal([]byte(o.Data["node.yaml"]), &node)); err != nil {
				t.Fatal(err)
			}
			for _, c := range o.Spec.Template.Spec.Containers {
				limits = c.Resources.Limits
			}
		}
		if got := fmt.Sprintf("%s %s %d", limits["cpu"], limits["memory"], node.DiskBytes); got != want {
			t.Errorf("%s gives the cores, memory and disk %s, want %s", values, got, want)
		}
	}
}
