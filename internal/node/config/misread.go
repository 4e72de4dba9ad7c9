package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"tracefold/internal/model"
)

// settle deals with the keys of a file that YAML's decoder misreads, or refuses without naming them.
// A zero in a Node stands for the default, so one that was typed must not reach it.
func (n *Node) settle(text []byte) error {
	var keys map[string]yaml.Node
	_ = yaml.Unmarshal(text, &keys) // the caller reports the syntax
	for key, value := range keys {
		var alone Node
		pair := yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: key}, &value}}
		if err := pair.Decode(&alone); err != nil {
			return fmt.Errorf("%s: %w%s", key, err, hints[key])
		}
		decimal, _ := strconv.Atoi(strings.ReplaceAll(value.Value, "_", ""))
		switch typed := value.ShortTag() != "!!null"; {
		case !typed:
		case key == "sample_one_in" && decimal != 0: // the decoder takes a leading zero for octal
			n.SampleOneIn = decimal
		case key == "stop_delay" && alone.StopDelay == 0:
			n.StopDelay = -time.Second
		case key == "recall_bytes" && alone.RecallBytes == 0:
			n.RecallBytes = 1
		case key == "max_error" && alone.MaxError == 0,
			key == "sample_one_in" && (alone.SampleOneIn == 0 || value.ShortTag() != "!!int"),
			strings.HasPrefix(key, "retain_") && alone.ages()[key] == 0:
			return fmt.Errorf("%s is %s%s", key, value.Value, hints[key])
		}
	}
	return nil
}

const durationHint = "; write a time like 90s, 10m or 48h"

var hints = map[string]string{
	"window": durationHint, "grace": durationHint, "stop_delay": durationHint, "retain_models": durationHint, "retain_sums": durationHint,
	"max_error":     fmt.Sprintf("; write a share from %v, such as 0.05", model.MinError),
	"sample_one_in": "; write 100, without quotes, for one trace in 100, or -1 for none",
}
